package apiserver_test

import (
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/testing/known"
)

func TestARefusalIsNotOvertakenByAReset(t *testing.T) {
	r := newRig(t)
	big := r.batch(1)
	big.Calls[0].Message = make([]byte, pb.MaxRequestBytes)
	var fault error
	for range 10 {
		stream := r.open()
		_ = stream.Send(big)
		switch _, err := stream.Recv(); {
		case err != nil && strings.Contains(err.Error(), "RST_STREAM"):
			fault = err
		case refusalIn(err).GetField() != "body":
			t.Fatalf("got %v", err)
		}
	}
	known.Rare(t, "reset-overtakes-refusal", fault)
}
