package apiserver_test

import (
	"testing"
	"time"

	"golang.org/x/net/http2"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestARefusalIsNotOvertakenByAReset(t *testing.T) {
	r := newRig(t)
	big := r.batch(1)
	big.Calls[0].Message = make([]byte, pb.MaxRequestBytes)
	for range 10 {
		stream := r.open()
		_ = stream.Send(big)
		if _, err := stream.Recv(); refusalIn(err).GetField() != "body" {
			t.Fatalf("got %v", err)
		}
	}
}

// A shut window holds the status back, as a starved coordinator would.
func TestARefusalOutlastsTheUploadThatItEnds(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		s := rigOf(t, cluster).stall()
		s.begin(pb.Signer_SignStream_FullMethodName)
		s.verdict()
		_ = s.WriteData(s.last, false, []byte{0, 0x7f, 0, 0, 0}) // too long, which ends the call
		for range 32 {
			time.Sleep(time.Millisecond)
			_ = s.WriteData(s.last, false, make([]byte, pb.MaxRequestBytes/32))
		}
		for _ = s.WriteWindowUpdate(s.last, 1<<20); ; {
			switch frame, err := s.ReadFrame(); frame.(type) {
			case nil:
				t.Fatal(err)
			case *http2.RSTStreamFrame:
				t.Fatal("the call was reset before it was told why")
			case *http2.MetaHeadersFrame:
				return
			}
		}
	})
}
