package connections

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/grpc"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// overLimit is a stream whose next message gRPC would refuse by itself.
type overLimit struct{ grpc.ServerStream }

func (overLimit) RecvMsg(any) error { return errors.New("grpc: received message larger than max") }

func TestAStreamThatWasRefusedIsReadNoFurther(t *testing.T) {
	_, a := metered(bytes.NewReader(nil), rand.New(rand.NewPCG(1, 2)))
	a.scan([]byte{0, 0x7f, 0, 0, 0})
	stream := &guardedStream{ServerStream: overLimit{}, Arrival: a}
	if err := stream.RecvMsg(new(pb.CallBatch)); err == nil || !strings.Contains(err.Error(), "the limit is 524288 bytes") {
		t.Errorf("got %v", err)
	}
}
