package trace_test

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/trace"
)

const ms = time.Millisecond

// logged has coordinator 1 send the name "job" to parties 1 and 2, of which 2 is dead, and then to 1 and 3.
func logged() (log *trace.Log, zero time.Time) {
	log = trace.NewLog()
	zero = time.Now().Add(time.Minute)
	pass := func(from ident.Peer, m wire.Message, left, arrived time.Duration) {
		log.Observe(from, m, trace.Passage{Left: zero.Add(left), Arrived: zero.Add(arrived)})
	}
	spend := func(coordinator uint16, ticket wire.Ticket, name string, other ident.Party, left time.Duration) {
		m := &wire.Spend{Ticket: ticket, Blocks: []ident.Block{{Party: 1}, {Party: other}}, Items: []wire.Item{{Subject: wire.Subject{Name: name}}}}
		pass(ident.Peer{Coordinator: coordinator}, m, left+ms, left+10*ms)
		pass(ident.Peer{Coordinator: coordinator}, m, left, left)
	}
	shares := func(from ident.Party, ticket wire.Ticket, arrived time.Duration) {
		m := &wire.Shares{Ticket: ticket}
		m.Shares = slices.Grow(m.Shares, 1)[:1]
		pass(ident.Peer{Party: from}, m, arrived-5*ms, arrived)
	}
	spend(1, 6, "another", 2, 1010*ms)
	spend(1, 7, "job", 2, 1020*ms)
	spend(1, 8, "job", 3, 1220*ms)
	pass(ident.Peer{Party: 3}, &wire.Receipt{Ticket: 8, Kind: wire.ClaimSpend}, 1240*ms, 1250*ms)
	shares(3, 8, 1290*ms)
	shares(1, 8, 1260*ms)
	return log, zero
}

func TestStages(t *testing.T) {
	log, zero := logged()
	hedged := []load.Try{{Coordinator: 1, Began: 1002 * ms, Ended: 1295 * ms}}
	moved := []load.Try{{Coordinator: 2, Began: 1100 * ms, Ended: 1300 * ms}, {Coordinator: 1, Began: 1002 * ms, Ended: 3000 * ms, Failure: "no answer"}}
	for name, c := range map[string]struct {
		log     *trace.Log
		tries   []load.Try
		want    trace.Times
		longest trace.Stage
	}{
		"hedged": {log, hedged, trace.Times{
			trace.Harness: 2 * ms, trace.Queue: 18 * ms, trace.Hedge: 200 * ms, trace.Receipts: 30 * ms, trace.Shares: 40 * ms, trace.Answer: 5 * ms, trace.Verify: 5 * ms,
		}, trace.Hedge},
		"moved":       {log, moved, trace.Times{trace.Harness: 2 * ms, trace.Failover: 98 * ms, trace.Recall: 200 * ms}, trace.Recall},
		"with no log": {nil, hedged, trace.Times{trace.Harness: 2 * ms, trace.Untraced: 293 * ms, trace.Verify: 5 * ms}, trace.Untraced},
	} {
		call := &load.Call{ID: "stamp.job", Due: 1000 * ms, Begun: 1002 * ms, Signed: 1300 * ms, Tries: c.tries}
		got := c.log.Explain([]*load.Call{call}, zero)[0].Times
		if got != c.want || got.Longest() != c.longest {
			t.Errorf("%s: the stages took %v, and not %v; the longest was %v", name, got, c.want, got.Longest())
		}
	}
}

func TestEventsOfAnUnsignedCall(t *testing.T) {
	log, zero := logged()
	call := &load.Call{ID: "stamp.job", Due: 1000 * ms, Tries: []load.Try{{Coordinator: 1, Began: 1002 * ms, Ended: 1400 * ms, Failure: "retry"}}}
	story := log.Explain([]*load.Call{call}, zero)[0]
	lane := func(other ident.Party) string { return ident.PartySet(0).With(1).With(other).String() }
	want := []string{
		"2 try at c1, until 400: retry",
		"20 batch of 1 from c1 to " + lane(2) + ": no shares from " + lane(2),
		"220 batch of 1 from c1 to " + lane(3) + ": receipts at 250, shares at 290",
	}
	if !slices.Equal(story.Events, want) || story.Times != (trace.Times{}) {
		t.Errorf("got %q and %v", story.Events, story.Times)
	}
}
