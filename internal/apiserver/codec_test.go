package apiserver

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

func FuzzABatchIsDecodedAsProtobufWould(f *testing.F) {
	call := &pb.Call{Ref: 1 << 40, Key: "k", RequestId: "é", Message: []byte{1}, Tags: []byte{2, 3}, Lookup: true}
	whole := &pb.CallBatch{Calls: []*pb.Call{call, {}}, Heartbeat: true, SentMicros: 7}
	for _, m := range []protoreflect.Message{call.ProtoReflect(), whole.ProtoReflect()} {
		for i := range m.Descriptor().Fields().Len() {
			if field := m.Descriptor().Fields().Get(i); !m.Has(field) {
				f.Errorf("the sample lacks %s", field.FullName())
			}
		}
	}
	sample, _ := proto.Marshal(whole)
	for _, seed := range []string{
		string(sample), string(sample) + string(sample), string(sample[:9]), "\x00", "\x08\x01", "\x0a\x03\x12\x01\xff", "\x7b\x7c\x7d1234", "\x7c",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var b callBatch
		defer b.release()
		want := &pb.CallBatch{}
		legal := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(raw, want) == nil && len(want.Calls) <= pb.MaxBatchCalls
		if err := b.decode(raw); (err == nil) != legal {
			t.Fatalf("legal: %v, but got %v", legal, err)
		}
		got := &pb.CallBatch{Heartbeat: b.heartbeat, SentMicros: b.sentMicros}
		for i := range b.calls {
			got.Calls = append(got.Calls, &b.calls[i])
		}
		if legal && !proto.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
