package presence

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// No run is known to have written, so there is no question whose answer would show that a beat is new.
func TestALeftOverBeatIsNotJudgedThoughNothingIsAskedOfIt(t *testing.T) {
	var journals Journals
	running := journals.Meet(ident.Peer{Party: 1, Incarnation: ident.Incarnation{2}}, time.Second)
	running.Judge(&wire.Beat{Echo: 2 * time.Second, JournalStart: 9}, nil)
	journals.Note(&running, 9)

	crashed := journals.Meet(ident.Peer{Party: 1, Incarnation: ident.Incarnation{1}}, 3*time.Second)
	for _, echo := range []time.Duration{0, 4 * time.Second} {
		if crashed.Judge(&wire.Beat{Echo: echo, JournalStart: 9}, nil); crashed.judged != (echo > crashed.Since) {
			t.Errorf("after a beat that echoes %v, judged is %t", echo, crashed.judged)
		}
	}
}
