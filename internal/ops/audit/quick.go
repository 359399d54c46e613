package audit

import (
	"bytes"
	"encoding/json"
)

// decodeLine is json.Unmarshal, made quick for the request lines that are nearly all of an export.
func decodeLine(text []byte, l *line) error {
	if r, ok := quickRequest(text); ok {
		l.Request = &r
		return nil
	}
	return json.Unmarshal(text, l)
}

// quickRequest reads a request line that is spelled as an export spells it, in
// ASCII with no escape. It reports false for any other line.
func quickRequest(text []byte) (r requestLine, ok bool) {
	ok = true
	next := func(before string) (value []byte) {
		rest, begins := bytes.CutPrefix(text, []byte(before))
		value, rest, ends := bytes.Cut(rest, []byte(`"`))
		text, ok = rest, ok && begins && ends
		return value
	}
	plain := func(before string) string {
		value := next(before)
		for _, b := range value {
			ok = ok && b >= ' ' && b <= '~' && b != '\\'
		}
		return string(value)
	}
	hex := func(before string, into []byte) {
		if decodeFixed(into, next(before)) != nil {
			ok = false
		}
	}
	if r.Share = plain(`{"request":{"share":"`); !ok {
		return r, false
	}
	hex(`,"client":"`, r.Client[:])
	r.RequestID = plain(`,"request_id":"`)
	hex(`,"key":"`, r.Key[:])
	hex(`,"message_hash":"`, r.MessageHash[:])
	r.Signers = plain(`,"signers":"`)
	r.Nonce = plain(`,"nonce":"`)
	if bytes.HasPrefix(text, []byte(`,"time":`)) {
		r.Time = plain(`,"time":"`)
	}
	r.Admitted = string(text) == `,"admitted":true}}`
	return r, ok && (r.Admitted || string(text) == `,"admitted":false}}`)
}
