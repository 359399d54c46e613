package apiserver_test

import (
	"slices"
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/protocol/service"
)

// interrupting is a signer that does a deed when it is next asked for its pace. A stream
// asks while it writes a batch, after it has taken the answers and before it takes the refs.
type interrupting struct {
	service.Signer
	deeds chan func()
}

func (s interrupting) Pace() (next, period time.Duration) {
	select {
	case deed := <-s.deeds:
		deed()
	default:
	}
	return s.Signer.Pace()
}

// A repeat of a signed ID is answered, and called stored, in one step.
func TestNoRefIsCalledStoredBeforeItsAnswer(t *testing.T) {
	deeds := make(chan func(), 1)
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Signer = interrupting{cfg.Signer, deeds} })
	r.wantSignature(r.sign(r.id("a"), []byte("hi")), []byte("hi"))
	held := r.hold()
	stream := r.open()
	r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 1), r.tried(2, "a", 2)}})
	first, second := <-held, <-held
	deeds <- func() { r.cluster.Serve(second) }
	r.cluster.Serve(first)

	var answered []uint64
	for stored := 0; stored < 2; {
		got := r.next(stream)
		for _, answer := range got.Answers {
			if answer.Refusal != nil {
				t.Fatal(answer.Refusal)
			}
			answered = append(answered, answer.Ref)
		}
		for _, ref := range got.Stored {
			if !slices.Contains(answered, ref) {
				t.Fatalf("ref %d was called stored when only %v had been answered", ref, answered)
			}
		}
		stored += len(got.Stored)
		r.send(stream, &pb.CallBatch{}) // word of a stored signature waits for a batch
	}
}
