package apiserver

import (
	"bytes"
	"encoding/base64"
	"strings"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// Nearly all JSON is a request to sign, or its reply, in ASCII with no escapes.
// This file reads and writes just that, at a tenth of protojson's cost. It judges
// nothing: whatever it does not recognise is left to protojson.

// readPlain reports whether it has filled r as protojson would.
func readPlain(r *pb.SignRequest, text []byte) bool {
	in := plainText{rest: text, ok: true}
	var key, id, message, tags []byte
	for next := in.mark("{"); in.ok && next != '}'; next = in.mark(",}") {
		var field *[]byte
		switch string(in.quoted()) {
		case "key":
			field = &key
		case "request_id", "requestId":
			field = &id
		case "message":
			field = &message
		case "tags":
			field = &tags
		}
		if field == nil || *field != nil {
			return false
		}
		in.mark(":")
		*field = in.quoted()
	}
	if in.skipSpace(); !in.ok || len(in.rest) > 0 || message == nil {
		return false
	}
	message, messageErr := base64.StdEncoding.AppendDecode([]byte{}, message)
	tags, tagsErr := base64.StdEncoding.AppendDecode(nil, tags)
	if messageErr != nil || tagsErr != nil {
		return false
	}
	r.Key, r.RequestId, r.Message, r.Tags = string(key), string(id), message, tags
	return true
}

// plainText is JSON being read. Once ok is false it stays so.
type plainText struct {
	rest []byte
	ok   bool
}

func (t *plainText) skipSpace() {
	for len(t.rest) > 0 && (t.rest[0] == ' ' || t.rest[0] == '\n' || t.rest[0] == '\r' || t.rest[0] == '\t') {
		t.rest = t.rest[1:]
	}
}

// mark takes one of some characters.
func (t *plainText) mark(among string) (taken byte) {
	if t.skipSpace(); len(t.rest) == 0 || strings.IndexByte(among, t.rest[0]) < 0 {
		t.ok = false
		return 0
	}
	taken, t.rest = t.rest[0], t.rest[1:]
	return taken
}

// quoted takes a string. If all is well, the result is not nil.
func (t *plainText) quoted() (inside []byte) {
	t.mark(`"`)
	inside, rest, closed := bytes.Cut(t.rest, []byte{'"'})
	t.rest, t.ok = rest, t.ok && closed && isPlain(inside)
	return inside
}

// isPlain reports whether JSON spells some text as it stands.
func isPlain[Text string | []byte](text Text) bool {
	for i := range len(text) {
		if c := text[i]; unprintable(c) || c == '\\' || c == '"' {
			return false
		}
	}
	return true
}

// appendPlain reports whether it has written r as protojson would.
func appendPlain(b []byte, r *pb.SignResponse) ([]byte, bool) {
	if !isPlain(r.RequestId) || !isPlain(r.Stamp) {
		return b, false
	}
	b = append(append(b, `{"request_id":"`...), r.RequestId...)
	b = base64.StdEncoding.AppendEncode(append(b, `","signature":"`...), r.Signature)
	b = append(append(b, `","stamp":"`...), r.Stamp...)
	return append(b, `"}`...), true
}
