package e2e

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// rawStream is a stream that no SDK drives.
type rawStream struct {
	*cluster
	wire   pb.Signer_SignStreamClient
	stored []uint64
}

func (c *cluster) rawStream(n *dev.Node) *rawStream {
	conn, err := grpc.NewClient(n.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.Must(err)
	c.t.Cleanup(func() { _ = conn.Close() })
	wire, err := pb.NewSignerClient(conn).SignStream(metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+c.Token))
	c.Must(err)
	s := &rawStream{cluster: c, wire: wire}
	if features := s.next().Features; !slices.Contains(features, pb.FeatureTries) {
		c.t.Fatalf("the greeting lists %v", features)
	}
	return s
}

func (s *rawStream) next() *pb.AnswerBatch {
	batch, err := s.wire.Recv()
	s.Must(err)
	s.stored = append(s.stored, batch.Stored...)
	return batch
}

// ask sends a batch of one call or hand-over, again after each retry.
func (s *rawStream) ask(batch *pb.CallBatch) *pb.Answer {
	for s.Must(s.wire.Send(batch)); ; {
		for _, answer := range s.next().Answers {
			if answer.Refusal.GetCode() != "retry" {
				return answer
			}
			s.Must(s.wire.Send(batch))
		}
	}
}

// It keeps each rule that release 0.7.0 set for tries, as that release's SDK does.
func TestACallerThatTakesAndHandsOverItsTriesGetsOneSignature(t *testing.T) {
	c := start(t, testcluster.Options{})
	first, second := c.rawStream(c.Coordinators[0]), c.rawStream(c.Coordinators[1])
	id := string(c.newID(c.api))
	try := func(number uint32) *pb.Call {
		return &pb.Call{Ref: uint64(number), RequestId: id, Key: c.Keys[0].ID.String(), Message: []byte("pay"), CallId: 7, Try: number}
	}
	abandoned := first.ask(&pb.CallBatch{Calls: []*pb.Call{try(1)}})
	c.Must(first.wire.Send(&pb.CallBatch{Abandoned: []*pb.Try{{CallId: 7, Number: 1}}}))
	taken := second.ask(&pb.CallBatch{Calls: []*pb.Call{try(2)}})
	c.Must(second.wire.Send(&pb.CallBatch{Taken: []*pb.Try{{CallId: 7, Number: 2}}}))
	if !taken.Synced || !abandoned.Synced || !bytes.Equal(taken.Signature, abandoned.Signature) {
		t.Fatalf("the tries got %v and %v", abandoned, taken)
	}
	// That word does not come if fewer than four parties had the signature when they were asked.
	c.Await(func() error {
		second.ask(&pb.CallBatch{Calls: []*pb.Call{try(2)}})
		if !slices.Contains(second.stored, 2) {
			return errors.New("the try is not listed as stored")
		}
		return nil
	})

	c.Kill(c.Coordinators[1])
	// After a failover they come many to a batch.
	c.Must(first.wire.Send(&pb.CallBatch{HandOvers: []*pb.HandOver{{Call: try(3), Signature: taken.Signature}, {Call: try(4), Signature: taken.Signature}}}))
	for answers := 0; answers < 2; {
		answers += len(first.next().Answers)
	}
	if got := first.ask(&pb.CallBatch{HandOvers: []*pb.HandOver{{Call: try(2), Signature: taken.Signature}}}); !bytes.Equal(got.Signature, taken.Signature) {
		t.Errorf("its hand-over got %v", got)
	}
	if got := first.ask(&pb.CallBatch{HandOvers: []*pb.HandOver{{Call: try(2), Signature: make([]byte, 64)}}}); got.Refusal.GetCode() != "invalid" {
		t.Errorf("the hand-over of another signature got %v", got)
	}
}
