package transit

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// envelope is what Vault wraps every reply in.
type envelope[Data any] struct {
	RequestID     string    `json:"request_id"`
	LeaseID       string    `json:"lease_id"`
	Renewable     bool      `json:"renewable"`
	LeaseDuration int       `json:"lease_duration"`
	Data          Data      `json:"data"`
	WrapInfo      *struct{} `json:"wrap_info"`
	Warnings      []string  `json:"warnings"`
	Auth          *struct{} `json:"auth"`
	MountType     string    `json:"mount_type"`
}

func succeed[Data any](requestID string, data Data) (Reply, error) {
	return Reply{http.StatusOK, encode(envelope[Data]{RequestID: requestID, Data: data, MountType: "transit"})}, nil
}

func encode[T any](value T) []byte {
	text, _ := json.Marshal(value) // no type here can fail
	return append(text, '\n')
}

// option is a parameter that is taken only with certain values. The vault command
// sends every value as a string, so 1 and "1" are the same.
type option string

// UnmarshalJSON implements json.Unmarshaler.
func (o *option) UnmarshalJSON(text []byte) error {
	if string(text) != "null" {
		*o = option(text)
		_ = json.Unmarshal(text, (*string)(o)) // anything but a string stays as it is written
	}
	return nil
}

// only refuses the option unless it is absent or one of the values.
func (o option) only(name string, values ...option) error {
	if o == "" || slices.Contains(values, o) {
		return nil
	}
	return badRequest("%s=%.64s is not supported", name, o)
}

// off refuses a switch that is on.
func (o option) off(name string) error {
	return o.only(name, "false", "False", "FALSE", "f", "F", "0")
}

// ignored is a parameter that means nothing for an Ed25519 key, whatever its value.
type ignored struct{}

// UnmarshalJSON implements json.Unmarshaler.
func (*ignored) UnmarshalJSON([]byte) error { return nil }

// decode refuses the parameters that it does not know. Vault only warns of them, but
// the sender may count on one, and a later Vault may sign differently for it.
func decode[Parameters any](body []byte, into *Parameters) error {
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	if err := json.Unmarshal(body, new(ignored)); err != nil {
		return badRequest("malformed JSON: %.200v", err)
	}
	if err := checkShape(json.NewDecoder(bytes.NewReader(body)), new(maxValues)); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return badRequest("unsupported parameter or malformed JSON: %.200v", err)
	}
	return nil
}

// maxValues leaves room for a full batch whose items have every parameter.
const maxValues = 10 * MaxBatch

// checkShape reads one value that is well formed, and counts its parts off those that are left, since
// each takes far more to decode than to send. Package json takes a name in any case, and the last
// of several, so a proxy that checks "input" could be shown another than is signed.
func checkShape(decoder *json.Decoder, left *int) error {
	if *left--; *left < 0 {
		return badRequest("the body has over %d values; batch_input may have %d items", maxValues, MaxBatch)
	}
	opening, _ := decoder.Token()
	if opening != json.Delim('{') && opening != json.Delim('[') {
		return nil
	}
	for seen := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, _ := decoder.Token()
			name, _ := token.(string)
			if seen[name] || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" {
				return badRequest("unsupported or repeated parameter: %.64q", name)
			}
			seen[name] = true
		}
		if err := checkShape(decoder, left); err != nil {
			return err
		}
	}
	_, _ = decoder.Token()
	return nil
}
