package judge

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// afterSilence is the state of party 1, once the first few of seven parties have been overdue for a lag.
func afterSilence(silent ident.Party, lag time.Duration, load admit.Level) State {
	h := hosttest.New(1)
	links := presence.NewLinks(h, func(*presence.Link) wire.Beat { return wire.Beat{} })
	for p := range ident.Party(7) {
		links.Up(ident.Peer{Party: p + 1})
		next := time.Second
		if p < silent {
			next = 0
		}
		links.Take(links.Find(ident.Peer{Party: p + 1}), &wire.Beat{Sent: 1, Echo: 1, Next: next})
	}
	h.Advance(lag)
	j := New(h, links, ident.Cluster{Threshold: 4, Parties: 7})
	j.Listen(load)
	return j.Lateness(links.All()[:1], ident.PartySet(0).With(1)).State
}

func TestWhatASilenceMeans(t *testing.T) {
	for _, c := range []struct {
		what   string
		silent ident.Party
		lag    time.Duration
		load   admit.Level
		want   State
	}{
		{"scheduling", 1, timing.Slack, admit.Calm, Prompt},
		{"a stall", 1, timing.Silence, admit.Calm, Late},
		{"a death", 1, timing.Silence + 1, admit.Calm, Silent},
		{"a queue of this coordinator's making", 1, timing.Silence + 1, admit.Crowded, Late},
		{"three at once", 3, timing.Slack + 1, admit.Calm, Doubtful},
		{"three at once, for longer", 3, timing.Silence/2 + 1, admit.Calm, Silent},
		{"three at once under overload", 3, timing.Silence, admit.Crowded, Late},
		{"most at once, which is this process's own stall", 5, timing.Silence, admit.Calm, Late},
	} {
		if got := afterSilence(c.silent, c.lag, c.load); got != c.want {
			t.Errorf("%s: the state is %d, not %d", c.what, got, c.want)
		}
	}
}
