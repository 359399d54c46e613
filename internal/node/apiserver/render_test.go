package apiserver

import (
	"bytes"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

func TestASignatureIsWrittenAsAnyOtherReply(t *testing.T) {
	for _, r := range []*pb.SignResponse{{}, {RequestId: "a.\"é\\<", Signature: []byte{0xfb, 0xff}, Stamp: "abc234", Key: "00ff"}} {
		if got, want := appendSigned(nil, r), appendFields(nil, r); !bytes.Equal(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
