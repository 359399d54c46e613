package apiserver

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/handlers"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
)

// bindURL fills a request from a query, and its field of that name from the end of the path.
func bindURL(request proto.Message, rawQuery, name, rest string) *refusal.Refusal {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return refusal.Invalid("query", "%v", err)
	}
	if name != "" {
		query.Add(name, rest)
	}
	m := request.ProtoReflect()
	for _, name := range slices.Sorted(maps.Keys(query)) {
		field, no := fieldOf(m, name)
		if no != nil {
			return no
		}
		if len(query[name]) > 1 || m.Has(field) {
			return refusal.Invalid(name, "given more than once")
		}
		value, no := valueOf(field, []byte(query[name][0]))
		if no != nil {
			return no
		}
		m.Set(field, value)
	}
	return nil
}

// binder reads one JSON body. It is stricter than protojson wherever leniency
// could sign the wrong thing, and it counts a list's items before it makes them.
type binder struct {
	*jsontext.Decoder
	text   bytes.Buffer
	quoted []byte
	// unreadable, if there is one, takes the refusals of a list's objects.
	unreadable handlers.Faults
	broken     *refusal.Refusal // set once nothing more can be read
}

var binders = sync.Pool{New: func() any { return &binder{Decoder: new(jsontext.Decoder)} }}

func bindJSON(request proto.Message, text []byte, unreadable handlers.Faults) *refusal.Refusal {
	b := binders.Get().(*binder)
	defer binders.Put(b)
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if mayQuoteLineBreak(bytes.TrimSpace(text)) {
		text = escapeLineBreaks(text)
	}
	b.text, b.unreadable, b.broken = *bytes.NewBuffer(text), unreadable, nil
	// Values are checked one by one, so that a refusal can name the field.
	b.Reset(&b.text, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	if no := b.object(request.ProtoReflect()); no != nil {
		return cmp.Or(b.broken, no)
	}
	if len(bytes.TrimSpace(b.UnreadBuffer())) > 0 {
		return refusal.Invalid("body", "there is more after the JSON object")
	}
	return nil
}

// escapeLineBreaks mends strings into which a shell has pasted the output of base64(1).
// No other field may hold a line break, escaped or not.
func escapeLineBreaks(text []byte) []byte {
	out, quoted, escaped := make([]byte, 0, len(text)+len(text)/16), false, false
	for _, c := range text {
		switch {
		case quoted && c == '\n':
			out = append(out, `\n`...)
		case quoted && c == '\r':
			out = append(out, `\r`...)
		default:
			out = append(out, c)
		}
		quoted, escaped = quoted != (c == '"' && !escaped), c == '\\' && !escaped
	}
	return out
}

// mayQuoteLineBreak spares text that is merely indented a pass over each of its bytes.
func mayQuoteLineBreak(text []byte) bool {
	for line := range bytes.Lines(text) {
		if !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		if bytes.IndexByte(line, '\\') >= 0 || bytes.Count(line, []byte(`"`))%2 != 0 {
			return true
		}
	}
	return false
}

// stop gives up on text that is not JSON.
func (b *binder) stop(err error) *refusal.Refusal {
	b.broken = refusal.Invalid("body", "not a JSON object: %s", refusal.Clip(strings.TrimPrefix(err.Error(), "jsontext: ")))
	return b.broken
}

// skip passes over a value that is refused.
func (b *binder) skip(no *refusal.Refusal) *refusal.Refusal {
	if err := b.SkipValue(); err != nil {
		return b.stop(err)
	}
	return no
}

// object returns the first refusal. Like list and scalar, it reads its whole value unless the text is broken.
func (b *binder) object(m protoreflect.Message) (first *refusal.Refusal) {
	if b.PeekKind() != '{' {
		return b.skip(refusal.Invalid("body", "not a JSON object"))
	}
	_, _ = b.ReadToken() // it has been peeked
	for seen := uint64(0); b.PeekKind() != '}'; {
		name, err := b.ReadValue()
		if err != nil {
			return b.stop(err)
		}
		if first != nil {
			_ = b.skip(nil) // broken says whether it failed
		} else if field, no := b.fieldNamed(m, name); no != nil {
			first = b.skip(no)
		} else if seen&(1<<field.Index()) != 0 {
			first = b.skip(refusal.Invalid("body", "%s is given more than once", field.Name()))
		} else {
			seen |= 1 << field.Index()
			first = b.field(m, field)
		}
		if b.broken != nil {
			return b.broken
		}
	}
	_, _ = b.ReadToken() // it has been peeked
	return first
}

// fieldNamed takes a name as it is written, in quotes. It makes no string of one that is spelt as in the schema.
func (b *binder) fieldNamed(m protoreflect.Message, quoted []byte) (protoreflect.FieldDescriptor, *refusal.Refusal) {
	known := m.Descriptor().Fields()
	for i := range known.Len() {
		if field := known.Get(i); string(field.Name()) == string(quoted[1:len(quoted)-1]) {
			return field, nil
		}
	}
	b.quoted, _ = jsontext.AppendUnquote(b.quoted[:0], quoted) // it replaces what is not UTF-8
	return fieldOf(m, string(b.quoted))
}

// fieldOf refuses unknown fields: a misspelt request_id must not sign under a new ID.
func fieldOf(m protoreflect.Message, name string) (protoreflect.FieldDescriptor, *refusal.Refusal) {
	known := m.Descriptor().Fields()
	if field := known.ByName(protoreflect.Name(name)); field != nil {
		return field, nil
	}
	if field := known.ByJSONName(name); field != nil {
		return field, nil
	}
	names := make([]string, known.Len())
	for i := range names {
		names[i] = string(known.Get(i).Name())
	}
	return nil, refusal.Invalid(refusal.Clip(name), "no such field; this call takes %s", cmp.Or(strings.Join(names, ", "), "none"))
}

func (b *binder) field(m protoreflect.Message, field protoreflect.FieldDescriptor) *refusal.Refusal {
	switch {
	case b.PeekKind() == 'n' && field.Name() != "job_space":
		if nullIsEmpty[field.Name()] {
			m.Set(field, protoreflect.ValueOfString(""))
		}
		return b.skip(nil)
	case field.IsList():
		return b.list(m.Mutable(field).List(), field)
	}
	value, no := b.scalar(field)
	if no == nil {
		set(m, field, value)
	}
	return no
}

// set is m.Set, which costs more than reading the value, with a short cut for the fields of nearly every request.
func set(m protoreflect.Message, field protoreflect.FieldDescriptor, value protoreflect.Value) {
	r, signs := m.Interface().(*pb.SignRequest)
	switch name := field.Name(); {
	case signs && name == "key":
		r.Key = value.String()
	case signs && name == "request_id":
		r.RequestId = new(value.String())
	case signs && name == "job":
		r.Job = new(value.String())
	case signs && name == "message":
		r.Message = value.Bytes()
	case signs && name == "tags":
		r.Tags = value.Bytes()
	case signs && name == "approval":
		r.Approval = value.Bytes()
	default:
		m.Set(field, value)
	}
}

// nullIsEmpty are the fields that do something when they are left out. Null must not do it by accident.
var nullIsEmpty = map[protoreflect.Name]bool{"job": true, "request_id": true, "path": true, "group": true}

func (b *binder) list(list protoreflect.List, field protoreflect.FieldDescriptor) *refusal.Refusal {
	name := string(field.Name())
	if b.PeekKind() != '[' {
		return b.skip(refusal.Invalid(name, "must be a list"))
	}
	_, _ = b.ReadToken() // it has been peeked
	for i := 0; b.PeekKind() != ']' && b.broken == nil; i++ {
		if i == pb.MaxBatchCalls {
			b.broken = refusal.TooMany(name)
		} else if field.Message() == nil {
			var value protoreflect.Value
			if value, b.broken = b.scalar(field); b.broken == nil {
				list.Append(value)
			}
		} else if no := b.object(list.AppendMutable().Message()); no != nil && b.broken == nil {
			if b.unreadable != nil {
				b.unreadable[i] = no
			} else {
				b.broken = no.Within(fmt.Sprintf("%s[%d].", name, i))
			}
		}
	}
	_, _ = b.ReadToken() // it has been peeked, unless the text is broken
	return b.broken
}

func (b *binder) scalar(field protoreflect.FieldDescriptor) (protoreflect.Value, *refusal.Refusal) {
	raw, err := b.ReadValue()
	switch {
	case err != nil:
		return protoreflect.Value{}, b.stop(err)
	case raw.Kind() == '"' && bytes.IndexByte(raw, '\\') < 0:
		return valueOf(field, raw[1:len(raw)-1])
	case raw.Kind() == '"':
		if b.quoted, err = jsontext.AppendUnquote(b.quoted[:0], raw); err == nil {
			return valueOf(field, b.quoted)
		}
	case field.Kind() == protoreflect.Int32Kind || field.Kind() == protoreflect.BoolKind:
		return valueOf(field, raw)
	}
	return protoreflect.Value{}, wrongForm(field)
}

// valueOf reads a field's text. It does not keep it.
func valueOf(field protoreflect.FieldDescriptor, text []byte) (protoreflect.Value, *refusal.Refusal) {
	switch field.Kind() {
	case protoreflect.StringKind:
		if len(text) == 0 && field.Name() == "job_space" { // as from a variable that is not set; the schema cannot tell that from none
			return protoreflect.Value{}, refusal.Invalid("job_space", "it is empty; give that of GET /v1/coordinator, or leave it out to use any job store")
		}
		if utf8.Valid(text) {
			return protoreflect.ValueOfString(string(text)), nil
		}
	case protoreflect.BytesKind:
		if field.Name() == "message" && looksLikeHex(text) {
			return protoreflect.Value{}, refusal.Invalid("message", "this looks like hex, and as base64 it would be other bytes; send hex in message_hex")
		}
		if raw, err := decodeBase64(text); err == nil {
			return protoreflect.ValueOfBytes(raw), nil
		}
	case protoreflect.BoolKind:
		if yes, err := strconv.ParseBool(string(text)); err == nil {
			return protoreflect.ValueOfBool(yes), nil
		}
	default:
		if n, err := strconv.ParseInt(string(text), 10, 32); err == nil {
			return protoreflect.ValueOfInt32(int32(n)), nil
		}
	}
	return protoreflect.Value{}, wrongForm(field)
}

func wrongForm(field protoreflect.FieldDescriptor) *refusal.Refusal {
	forms := map[protoreflect.Kind]string{
		protoreflect.StringKind: "a UTF-8 string", protoreflect.BytesKind: "a string in base64", protoreflect.BoolKind: "true or false",
	}
	return refusal.Invalid(string(field.Name()), "must be %s", cmp.Or(forms[field.Kind()], "a whole number"))
}

// decodeBase64 takes either alphabet, with or without padding and line breaks.
func decodeBase64(text []byte) ([]byte, error) {
	encoding := base64.StdEncoding
	if bytes.IndexByte(text, '-') >= 0 || bytes.IndexByte(text, '_') >= 0 {
		encoding = base64.URLEncoding
	}
	if bytes.IndexByte(text, '=') < 0 {
		encoding = unpadded[encoding]
	}
	return encoding.AppendDecode([]byte{}, text)
}

var unpadded = map[*base64.Encoding]*base64.Encoding{base64.StdEncoding: base64.RawStdEncoding, base64.URLEncoding: base64.RawURLEncoding}

// looksLikeHex reports whether text that may be valid base64 could be meant as hex. Without 0x
// that takes 16 characters, at most half of them "A", which is how base64 spells zeros.
func looksLikeHex(text []byte) bool {
	prefixed := len(text) >= 2 && text[0] == '0' && text[1]|0x20 == 'x'
	if prefixed {
		text = text[2:]
	}
	length := 0
	for _, c := range text {
		switch {
		case '0' <= c && c <= '9', 'a' <= c && c <= 'f', 'A' <= c && c <= 'F':
			length++
		case c != '\n' && c != '\r':
			return false
		}
	}
	return prefixed || length >= 16 && 2*bytes.Count(text, []byte("A")) <= length
}
