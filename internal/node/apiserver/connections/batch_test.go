package connections

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// FuzzBatch holds a batch that has been used before to package proto's reading of the same bytes.
func FuzzBatch(f *testing.F) {
	call := &pb.Call{Ref: 1, Key: "k", RequestId: "é", Message: []byte{2}, Tags: []byte{3}, Lookup: true, Path: new(""), CallId: 4, Try: 5, Approval: []byte{6}, Sending: 2}
	full, _ := proto.Marshal(&pb.CallBatch{
		Calls: []*pb.Call{call, call}, Heartbeat: true, SentMicros: 7, Proof: []byte{8}, Hints: true,
	})
	for _, seed := range []string{string(full), "", "\x0a\x00", "\x0a\x00\x2a\x00", "\x0a\x03\x12\x01\xff", "\x0a\x00\x3a\x00", "\x0a\x05"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		b, want := NewBatch(), new(pb.CallBatch)
		if !b.read(full) {
			t.Fatal("a usual batch is left to package proto")
		}
		b.Release()
		b = NewBatch()
		defer b.Release()
		wanted := proto.Unmarshal(raw, want)
		if b.read(raw) && (wanted != nil || !proto.Equal(&b.CallBatch, want)) {
			t.Errorf("read %v, where package proto gives %v, %v", &b.CallBatch, want, wanted)
		}
	})
}
