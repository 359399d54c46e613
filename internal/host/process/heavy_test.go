package process_test

import (
	"bytes"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/wire"
)

// stuck cannot be encoded until it is let go.
type stuck struct {
	*wire.Check
	t     *testing.T
	letGo chan struct{}
}

func (s stuck) Fields(c *codec.Codec) {
	select {
	case <-s.letGo:
	case <-time.After(patience):
		s.t.Error("signing waited while dealings were encoded")
	}
	s.Check.Fields(c)
}

func TestDealingsHoldUpNoStepAndKeepTheirPlace(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	dealings := stuck{&wire.Check{Ticket: 2, Dealings: [][]byte{bytes.Repeat([]byte{7}, 1<<20)}}, t, make(chan struct{})}
	sent := []wire.Message{&wire.Check{Ticket: 1}, dealings, &wire.Check{Ticket: 3}, dealings, &wire.Check{Ticket: 4}}
	a.Step(func() {
		for _, m := range sent {
			a.Send(b.self, m)
		}
	})
	a.send(b, &wire.Beat{})
	if first := next(t, b.inbox); first.Type() != wire.TypeBeat {
		t.Errorf("type %d came first", first.Type())
	}
	close(dealings.letGo)
	for i, want := range sent {
		if !bytes.Equal(wire.Append(nil, next(t, b.inbox)), wire.Append(nil, want)) {
			t.Errorf("message %d is not the one that was sent then", i)
		}
	}
}
