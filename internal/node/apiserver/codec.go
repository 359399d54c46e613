package apiserver

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// maxItems bounds every list in a request before it is decoded: an empty item
// takes 2 bytes on the wire and 140 in memory.
const maxItems = pb.MaxBatchCalls

// decode does not keep raw.
func decode(raw []byte, into proto.Message) error {
	if len(raw) > 2*maxItems {
		if no := checkLists(raw, into); no != nil {
			return no
		}
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(raw, into); err != nil {
		return invalid("body", "not the protobuf message that this call takes, or its text is not UTF-8")
	}
	return nil
}

// checkLists relies on the schema's having lists only as the first field of a request.
func checkLists(raw []byte, message proto.Message) *refusal {
	list := message.ProtoReflect().Descriptor().Fields().ByNumber(1)
	for items := 0; list != nil && list.IsList() && len(raw) > 0; {
		number, _, n := protowire.ConsumeField(raw)
		if n < 0 {
			break // the decoder will refuse it
		}
		if raw = raw[n:]; number == 1 {
			if items++; items > maxItems {
				return tooMany(string(list.Name()))
			}
		}
	}
	return nil
}

func tooMany(list string) *refusal { return invalid(list, "too many; a list has at most %d", maxItems) }
