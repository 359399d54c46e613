package apiserver_test

import (
	"fmt"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/testing/known"
)

// A repeat of a signed ID is answered, and called stored, in one step.
func TestNoRefIsCalledStoredBeforeItsAnswer(t *testing.T) {
	const rounds, calls = 20, 200
	r := newRig(t)
	r.wantSignature(r.sign(r.id("a"), []byte("hi")), []byte("hi"))
	stream, answered, early := r.open(), map[uint64]bool{}, 0
	for round := range uint64(rounds) {
		var batch pb.CallBatch
		for ref := round*calls + 1; ref <= (round+1)*calls; ref++ {
			batch.Calls = append(batch.Calls, r.tried(ref, "a", ref, 1))
		}
		for r.send(stream, &batch); len(answered) < int(round+1)*calls; {
			got := r.next(stream)
			for _, answer := range got.Answers {
				if answered[answer.Ref] = true; answer.Refusal != nil {
					t.Fatal(answer.Refusal)
				}
			}
			for _, ref := range got.Stored {
				if !answered[ref] {
					early++
				}
			}
		}
	}
	var fault error
	if early > 0 {
		fault = fmt.Errorf("%d of %d were called stored first", early, len(answered))
	}
	known.Rare(t, "stored-comes-before-answer", fault)
}
