package main

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// formsEvery is how many jobs there are for each that asks in another form.
const formsEvery = 5

// forms asks for a signature in one of the less plain ways. Later jobs repeat its ID in the plain one.
func (j *job) forms() {
	j.lag, j.family = j.cluster.rec.now()-j.due, "form-"
	c := j.fresh()
	switch j.random.IntN(9) {
	case 0:
		c.Path = j.path()
		j.first(c)
		j.do(call{Kind: childCall, Via: j.anyCoordinator(), Key: c.Key, Path: c.Path})
	case 1:
		c.Path, c.Via, c.Fresh = j.path(), sdk, false
		j.first(c)
	case 2: // an ID is bound to its path as well
		if c, ok := j.earlier(); ok {
			c.Path = "another"
			j.do(c)
		}
	case 3:
		c.Form = byHeader
		j.first(c)
		c.Via, c.Fresh, c.Due, c.Lag = j.anyCoordinator(), false, 0, 0
		j.do(c)
	case 4:
		c.Form = byLabel
		j.first(c)
	case 5:
		c.Form, c.Fresh, c.Earns, c.Label = byLabel, false, unknownKey, c.Label+" never made"
		j.do(c)
	case 6:
		j.batch(c, 5)
	case 7:
		j.transit(c, transit, 1)
	case 8:
		j.transit(c, transitBatch, 3)
	}
}

func (j *job) path() string {
	return []string{"a", "Zoë", strings.Repeat("p", maxName), fmt.Sprint("customers/", j.random.Uint32())}[j.random.IntN(4)]
}

// batch sends new requests, an old one and a malformed one in one call, and records each by itself.
func (j *job) batch(first call, size int) {
	var calls []call
	for i := range size {
		c := first
		stamp, _, _ := strings.Cut(c.ID, ".")
		c.ID, c.Message = fmt.Sprint(stamp, ".", j.cluster.name, "batch-", j.number, "-", i), message{j.random.Uint64(), 250}
		if i == 0 {
			c.Fresh, c.Earns, c.Flaw, c.Key = false, invalid, "key", c.Key[2:]
		} else {
			defer j.remember(c)
		}
		calls = append(calls, c)
	}
	if old, ok := j.earlier(); ok {
		calls = append(calls, old)
	}
	j.random.Shuffle(len(calls), func(a, b int) { calls[a], calls[b] = calls[b], calls[a] })
	var requests []signRequest
	for i := range calls {
		calls[i].Via, calls[i].Form = first.Via, inBatch
		requests = append(requests, calls[i].request())
	}
	var r struct {
		reply
		Results []struct {
			reply
			Refusal *reply
		}
	}
	j.together(calls, j.bearer(), "/v1/sign/batch", must(json.Marshal(map[string][]signRequest{"requests": requests})), &r, func(i int, c *call) {
		switch {
		case c.Status != http.StatusOK:
			c.takeRefusal(r.reply)
			if c.Code != retry {
				c.Misshapen = "the whole batch was refused"
			}
			c.Earns = ""
		case len(r.Results) != len(calls):
			c.Misshapen = fmt.Sprint(len(r.Results), " results")
		default:
			c.take(r.Results[i].reply)
			if c.Code = served; r.Results[i].Refusal != nil {
				c.takeRefusal(*r.Results[i].Refusal)
			}
		}
		c.Stamped = r.Stamp != ""
	})
}

// together sends one body for several calls, decodes the answer, and records each call once read has filled it in.
func (j *job) together(calls []call, header http.Header, path string, body []byte, into any, read func(int, *call)) {
	for i := range calls {
		j.begin(&calls[i])
	}
	response, text, err := j.exchange(calls[0].Via, header, path, body)
	ended := j.cluster.rec.now()
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	for i := range calls {
		c := &calls[i]
		if c.Time.To, c.Status = ended, response.StatusCode; err != nil {
			c.Code, c.Text = unanswered, err.Error()
		} else {
			read(i, c)
		}
		j.cluster.rec.add(c)
	}
}

const vaultPrefix = "vault:v1:"

type vaultInput struct {
	Input     []byte `json:"input"`
	Signature string `json:"signature,omitempty"`
}

type vaultResult struct {
	Signature, Error string
	Valid            bool
}

type vaultReply struct {
	ID     string `json:"request_id"`
	Errors []string
	Data   struct {
		vaultResult
		Results []vaultResult `json:"batch_results"`
	}
}

// transit signs as a Vault client would, and has the first signature verified, whole or with a bit flipped.
func (j *job) transit(c call, f form, count int) {
	calls, inputs := make([]call, count), make([]vaultInput, count)
	for i := range calls {
		c.Form, c.ID, c.Message = f, fmt.Sprint("transit.", j.number, "-", i), j.message()
		calls[i], inputs[i].Input = c, c.Message.bytes()
	}
	body := must(json.Marshal(inputs[0]))
	if f == transitBatch {
		body = must(json.Marshal(map[string][]vaultInput{"batch_input": inputs}))
	}
	var r vaultReply
	header := http.Header{"X-Vault-Token": {j.cluster.Token}}
	j.together(calls, header, "/v1/transit/sign/"+url.PathEscape(c.Label), body, &r, func(i int, c *call) {
		got := r.Data.vaultResult
		if f == transitBatch && len(r.Data.Results) == count {
			got = r.Data.Results[i]
		}
		if got.Error != "" {
			c.Code, c.Text = retry, got.Error
		} else if c.takeVault(r); c.Code == served {
			text, ok := strings.CutPrefix(got.Signature, vaultPrefix)
			c.Signature, _ = base64.StdEncoding.DecodeString(text) // a bad one does not verify
			if !ok {
				c.Misshapen = "the signature is " + got.Signature
			}
			if f == transit {
				c.ID = cmp.Or(r.ID, c.ID)
			}
			c.GotID = c.ID
		}
	})
	signed := calls[0]
	if !signed.signed() || len(signed.Signature) == 0 {
		return
	}
	if f == transit {
		j.remember(call{Kind: signCall, ID: signed.ID, Key: signed.Key, Message: signed.Message})
	}
	asked := call{Kind: verifyCall, Form: f, Via: j.anyCoordinator(), Key: c.Key, Message: signed.Message, Signature: append([]byte(nil), signed.Signature...)}
	asked.Signature[0] ^= byte(j.random.IntN(2))
	body, r = must(json.Marshal(vaultInput{inputs[0].Input, vaultPrefix + base64.StdEncoding.EncodeToString(asked.Signature)})), vaultReply{}
	j.together([]call{asked}, header, "/v1/transit/verify/"+url.PathEscape(c.Label), body, &r, func(_ int, c *call) {
		c.takeVault(r)
		c.Valid = r.Data.Valid
	})
}

// takeVault reads the outcome of a good request, whose only documented refusal is a 503.
func (c *call) takeVault(r vaultReply) {
	if c.Code = served; c.Status == http.StatusOK {
		return
	}
	if c.Code, c.Text = retry, strings.Join(r.Errors, "; "); c.Status != http.StatusServiceUnavailable || c.Text == "" {
		c.Misshapen = fmt.Sprint("status ", c.Status)
	}
}
