package apiserver

import (
	"encoding/base64"
	"encoding/json"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// appendJSON writes a reply with the schema's names and no spaces. protojson varies
// its spacing from build to build, which would break scripts. A reply has all its
// fields, empty ones too; a refusal has only those that say something.
func appendJSON(b []byte, reply proto.Message) []byte {
	if free, ok := reply.(*structpb.Struct); ok {
		text, _ := json.Marshal(free.AsMap()) // it was made from JSON
		return append(b, text...)
	}
	if signed, ok := reply.(*pb.SignResponse); ok && signed.DerivedKey == nil {
		return appendSigned(b, signed)
	}
	return appendFields(b, reply)
}

// appendSigned is appendFields for the commonest reply, without reflection.
func appendSigned(b []byte, r *pb.SignResponse) []byte {
	b, _ = jsontext.AppendQuote(append(b, `{"request_id":`...), r.RequestId) // it replaces what is not UTF-8
	b = base64.StdEncoding.AppendEncode(append(b, `,"signature":"`...), r.Signature)
	// Stamps and keys have only letters and digits.
	b = append(append(append(append(append(b, `","stamp":"`...), r.Stamp...), `","key":"`...), r.Key...), '"')
	if r.Job != nil {
		b, _ = jsontext.AppendQuote(append(b, `,"job":`...), *r.Job)
	}
	return append(b, '}')
}

func appendFields(b []byte, reply proto.Message) []byte {
	_, terse := reply.(*pb.Refusal)
	m := reply.ProtoReflect()
	fields, start := m.Descriptor().Fields(), len(b)+1
	b = append(b, '{')
	for i := range fields.Len() {
		field := fields.Get(i)
		if (terse || field.HasPresence()) && !m.Has(field) {
			continue
		}
		if len(b) > start {
			b = append(b, ',')
		}
		b = append(append(append(b, '"'), field.Name()...), `":`...)
		if !field.IsList() {
			b = appendValue(b, field, m.Get(field))
			continue
		}
		b = append(b, '[')
		for list, j := m.Get(field).List(), 0; j < list.Len(); j++ {
			if j > 0 {
				b = append(b, ',')
			}
			b = appendValue(b, field, list.Get(j))
		}
		b = append(b, ']')
	}
	return append(b, '}')
}

func appendValue(b []byte, field protoreflect.FieldDescriptor, v protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendJSON(b, v.Message().Interface())
	case protoreflect.StringKind:
		b, _ = jsontext.AppendQuote(b, v.String()) // it replaces what is not UTF-8
		return b
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(b, '"'), v.Bytes()), '"')
	case protoreflect.BoolKind:
		return strconv.AppendBool(b, v.Bool())
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(b, v.Uint(), 10)
	default:
		panic("no JSON form is set for " + field.Kind().String())
	}
}
