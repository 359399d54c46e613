package presence_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAPartysWordOfAFailureEndsARest(t *testing.T) {
	coordinator := newStation(0, 1)
	witness := newStation(1, 2)
	lost := newStation(2, 3)
	link(coordinator, witness)
	link(coordinator, lost)
	pass(time.Second, coordinator, witness, lost)
	links := coordinator.links
	links.Rest()
	report := func(lag time.Duration) (resting, overdue bool) {
		l := links.Find(witness.peer)
		b := l.Beat
		b.Sent++
		b.Reach = []wire.Reach{{Party: lost.peer.Party, Run: presence.RunOf(lost.peer.Incarnation), Lag: lag}}
		links.Take(l, &b)
		return links.Resting(), links.Find(lost.peer).Quiet(coordinator.host.Now()) > presence.Overdue
	}
	if resting, overdue := report(presence.Overdue); !resting || overdue {
		t.Errorf("after word of a slight delay: resting %t, and the party overdue %t", resting, overdue)
	}
	if resting, overdue := report(presence.Period); resting || !overdue {
		t.Errorf("after word of a failure: resting %t, and the party overdue %t", resting, overdue)
	}
}
