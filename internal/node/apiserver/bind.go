package apiserver

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/ident"
)

// bind fills a request from the body of a POST, or the path and query of a GET.
func (e *endpoint) bind(request proto.Message, w http.ResponseWriter, r *http.Request) *refusal {
	if e.method == http.MethodGet {
		return e.bindURL(request, r.URL)
	}
	if r.URL.RawQuery != "" {
		return invalid("query", "a POST takes its fields in a JSON body")
	}
	if r.ContentLength > pb.MaxRequestBytes {
		return tooLarge()
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, pb.MaxRequestBytes))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return tooLarge()
	}
	if err != nil {
		return invalid("body", "cut short: %v", err)
	}
	return bindJSON(request, bytes.TrimPrefix(body, []byte("\ufeff")))
}

func tooLarge() *refusal {
	return invalid("body", "the limit is %d bytes, and that for a message is %d", pb.MaxRequestBytes, ident.MaxMessage).
		withHTTP(http.StatusRequestEntityTooLarge)
}

func (e *endpoint) bindURL(request proto.Message, u *url.URL) *refusal {
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return invalid("query", "%v", err)
	}
	if e.field != "" {
		query.Add(e.field, strings.TrimPrefix(u.Path, e.path))
	}
	// Protobuf's JSON takes every scalar that a GET has as a string.
	fields := map[string]string{}
	for name, values := range query {
		switch {
		case !utf8.ValidString(values[0]):
			return invalid(clip(name), "must be UTF-8 text")
		case len(values) > 1:
			return invalid(clip(name), "given more than once")
		}
		fields[name] = values[0]
	}
	text, err := json.Marshal(fields)
	if err != nil {
		return invalid("query", "%v", err)
	}
	return bindJSON(request, text)
}

// bindJSON refuses unknown fields: a misspelt request_id must not sign under a new ID.
func bindJSON(request proto.Message, text []byte) *refusal {
	err := protojson.Unmarshal(text, request)
	if err == nil {
		return nil
	}
	// protojson's errors do not give the field, so try each one alone.
	var fields map[string]json.RawMessage
	if json.Unmarshal(text, &fields) != nil || fields == nil {
		return invalid("body", "not a JSON object in UTF-8: %s", reason(err))
	}
	known := request.ProtoReflect().Descriptor().Fields()
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := known.ByName(protoreflect.Name(name))
		if field == nil {
			field = known.ByJSONName(name)
		}
		if field == nil {
			return invalid(clip(name), "no such field; this call takes %s", names(known))
		}
		if protojson.Unmarshal([]byte(`{"`+name+`":`+string(fields[name])+`}`), request) != nil {
			return invalid(string(field.Name()), "must be %s", form(field))
		}
	}
	return invalid("body", "%s", reason(err))
}

// reason is protojson's error without its prefix.
func reason(err error) string {
	return clip(strings.TrimSpace(strings.TrimPrefix(err.Error(), "proto:")))
}

// clip shortens text that a caller chose.
func clip(text string) string {
	return cmp.Or(strings.ToValidUTF8(text[:min(len(text), 120)], ""), `""`)
}

func names(fields protoreflect.FieldDescriptors) string {
	if fields.Len() == 0 {
		return "none"
	}
	list := make([]string, fields.Len())
	for i := range list {
		list[i] = string(fields.Get(i).Name())
	}
	return strings.Join(list, ", ")
}

func form(field protoreflect.FieldDescriptor) string {
	switch {
	case field.IsList():
		return "a list of UTF-8 strings"
	case field.Kind() == protoreflect.BytesKind:
		return "a string in base64"
	case field.Kind() == protoreflect.StringKind:
		return "a UTF-8 string"
	}
	return "a whole number"
}
