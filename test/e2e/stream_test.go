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
	if features := s.next().Features; !slices.Contains(features, pb.FeatureStored) {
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

// ask sends a batch of one call, again after each retry.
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

func TestAStreamsRepeatGetsTheSameSignatureAndWordThatItIsStored(t *testing.T) {
	c := start(t, testcluster.Options{})
	first, second := c.rawStream(c.Coordinators[0]), c.rawStream(c.Coordinators[1])
	id := string(c.newID(c.api))
	call := func(sending uint32) *pb.CallBatch {
		return &pb.CallBatch{Calls: []*pb.Call{{Ref: uint64(sending), RequestId: id, Key: c.Keys[0].ID.String(), Message: []byte("pay"), CallId: 7, Sending: sending}}}
	}
	given, again := first.ask(call(1)), second.ask(call(2))
	if !given.Synced || !again.Synced || !bytes.Equal(given.Signature, again.Signature) {
		t.Fatalf("it got %v and %v", given, again)
	}
	// That word does not come if fewer than four parties had the signature when they were asked.
	c.Await(func() error {
		if second.ask(call(2)); !slices.Contains(second.stored, 2) {
			return errors.New("the call is not listed as stored")
		}
		return nil
	})
}
