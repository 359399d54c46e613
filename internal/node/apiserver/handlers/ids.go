package handlers

import (
	"regexp"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

var (
	// quotedKey is a string as RFC 8941 writes it, but for any text.
	quotedKey = regexp.MustCompile(`^"((?:[^"\\]|\\["\\])*)"$`)
	unescape  = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// hasStrayStamp finds most of a stamp in text that is no ID. Such text is not a bare name to be stamped anew.
// Any stranger can have it read a whole body, for which a regular expression is hundreds of times too slow.
func hasStrayStamp(text string) bool {
	const beforeDot, alone = 36, 42
	run := 0
	for _, c := range []byte(text) {
		switch {
		case c == '.' && run >= beforeDot:
			return true
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '2' <= c && c <= '7':
			if run++; run == alone {
				return true
			}
		default:
			run = 0
		}
	}
	return false
}

// idOfHeader reads an Idempotency-Key. No ID begins with a quotation mark, so only a value that does is quoted.
// Any hop may join a repeated header's lines with a comma, and "K, K" must not be signed beside K.
func idOfHeader(value string) (string, *refusal.Refusal) {
	if !strings.HasPrefix(value, `"`) {
		if strings.Contains(value, ",") {
			return value, refusal.Invalid("request_id", "the Idempotency-Key header was sent more than once, or has a comma; send it once, in quotes if it has one")
		}
		return value, nil
	}
	match := quotedKey.FindStringSubmatch(value)
	if match == nil {
		return value, refusal.Invalid("request_id",
			`the Idempotency-Key header begins with ", so it must be sent once and end with one, and each " or \ between them must follow a \; or send the ID with no quotes`)
	}
	return unescape.Replace(match[1]), nil
}

// refusalOf is a call's refusal, except that it never calls a padded ID unsigned: the ID that was meant may be signed.
func refusalOf(call *service.Call) *service.Refusal {
	if no := call.Refusal; no == nil || no.Code != service.NotFound && no.Code != service.NeverSigned || !ident.Padded(call.ID.Name) {
		return no
	}
	return &service.Refusal{Code: service.Invalid, Message: "request_id: " + ident.ErrPadded.Error()}
}
