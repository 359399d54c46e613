package call

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/judge"
	"keelway.example/oncesig/internal/coordinator/stamp"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	payment    = []byte("pay")
	signature  = frost.Signature(ed25519.Sign(signingKey, payment))
	customer   = ident.Client{1}
	lane       = []ident.Peer{{Party: 1}, {Party: 2}, {Party: 3}, {Party: 4}}
)

// rig is a busy coordinator's table. The test plays the callers, the dispatcher and seven parties.
type rig struct {
	*Table
	t     testing.TB
	host  *hosttest.Host
	stamp ident.Stamp
	names int
	disks map[ident.Party]time.Duration // what each says that a sync takes

	answered, stored map[*service.Call]int
}

type soundLanes struct{}

func (soundLanes) Has(*stamp.Stamp, ident.PartySet) bool           { return true }
func (soundLanes) Serves(*stamp.Stamp) bool                        { return true }
func (soundLanes) Hindrance(why *service.Refusal) *service.Refusal { return why }
func (soundLanes) Latency() time.Duration                          { return 0 }
func (soundLanes) Delays() (_, _ time.Duration)                    { return 0, 0 }

func newRig(t testing.TB) *rig {
	h := hosttest.New(1)
	cluster := ident.Cluster{Threshold: 4, Parties: 7}
	links := presence.NewLinks(h, func(*presence.Link) wire.Beat { return wire.Beat{Ready: true} })
	j := judge.New(h, links, cluster)
	r := &rig{
		t: t, host: h, disks: map[ident.Party]time.Duration{},
		answered: map[*service.Call]int{}, stored: map[*service.Call]int{},
	}
	r.Table = New(Config{
		Host: links.Host(), Cluster: cluster, Links: links, Judge: j, Lanes: soundLanes{}, Roll: admit.Roll{customer: {}},
		Stamps: stamp.New(stamp.Config{Host: h, Cluster: cluster, Links: links, Judge: j, Ready: func() bool { return false }, Renewed: func() {}}),
		Totals: &status.Coordinator{RefusedTotal: map[string]uint64{}}, Advance: func() {},
		Listed: func(ident.Client) bool { return false },
	})
	for p := range cluster.Everyone().All() {
		links.Up(ident.Peer{Party: p})
	}
	host.Every(h, presence.Period, links.Tick)
	r.pass(4 * newsEvery)
	r.openStamp()
	r.host.Outbox = nil
	return r
}

func (r *rig) openStamp() {
	r.Stamps.Tend()
	for p, asked := range sent[*wire.OpenSeat](r) {
		r.Stamps.Opener().Opened(ident.Peer{Party: p}, &wire.SeatOpened{Ticket: asked[0].Ticket, Number: 1})
	}
	for p, asked := range sent[*wire.Join](r) {
		r.stamp.Panel = asked[0].Panel.ID()
		r.Stamps.Opener().Joined(ident.Peer{Party: p}, &wire.Joined{Ticket: asked[0].Ticket})
	}
}

func (r *rig) Answer(c *service.Call) { r.answered[c]++ }
func (r *rig) Stored(c *service.Call) { r.stored[c]++ }

// pass lets time go by, in which the parties echo every heartbeat at once.
func (r *rig) pass(d time.Duration) {
	for range d / time.Millisecond {
		r.host.Advance(time.Millisecond)
		for p, beats := range sent[*wire.Beat](r) {
			echo := &wire.Beat{Sent: r.host.Now(), Echo: beats[len(beats)-1].Sent, Next: presence.Period, Ready: true, DiskDelay: r.disks[p]}
			r.Links.Take(r.Links.Find(ident.Peer{Party: p}), echo)
		}
		r.Tell(timing.Spacing)
		if r.host.Now()%timing.Spacing == 0 {
			r.Sweep()
			r.Publish()
		}
	}
}

// sent takes one type of message out of the outbox.
func sent[M wire.Message](r *rig) map[ident.Party][]M {
	found := map[ident.Party][]M{}
	var others []hosttest.Sent
	for _, s := range r.host.Outbox {
		if m, ok := s.Message.(M); ok {
			found[s.To.Party] = append(found[s.To.Party], m)
		} else {
			others = append(others, s)
		}
	}
	r.host.Outbox = others
	return found
}

func (r *rig) calls(n int) (calls []*service.Call) {
	for range n {
		r.names++
		id := ident.RequestID{Stamp: r.stamp, Name: fmt.Sprint("job-", r.names)}
		calls = append(calls, &service.Call{Client: customer, ID: id, Key: ident.Key(signingKey[ed25519.SeedSize:]), Message: payment, Caller: r})
	}
	return calls
}

// fly puts the calls in one spend.
func (r *rig) fly(calls ...*service.Call) (requests []*Request, items []wire.Item) {
	r.Submit(0, calls)
	items = make([]wire.Item, len(calls))
	for i := range calls {
		request := r.Next()
		if !r.Begin(request) {
			r.t.Fatal("a new request was not to be signed")
		}
		r.Fly(request, &Launch{Ticket: 1, Members: partiesOf(lane)})
		items[i] = request.Item()
		requests = append(requests, request)
	}
	r.SendQuestions(true)
	return requests, items
}

// land gives the requests of a spend their signatures.
func (r *rig) land(requests []*Request, items []wire.Item, pasts ...*wire.ItemPast) {
	parcel := NewParcel(1, lane, len(requests))
	for i, request := range requests {
		parcel.Put(i, request, items[i].Turn, pasts, signature, nil)
	}
	r.Signed(parcel)
}

// sign takes the calls through one batch.
func (r *rig) sign(calls ...*service.Call) {
	requests, items := r.fly(calls...)
	r.land(requests, items)
}

func (r *rig) acknowledge(from ident.Party, ticket wire.Ticket, rows byte) {
	r.Synced(ident.Peer{Party: from}, &wire.Synced{Ticket: ticket, Rows: wire.Bits{rows}})
	r.Tell(r.spacing)
}

func (r *rig) vote(from ident.Party, ticket wire.Ticket, rows byte) {
	r.Voted(ident.Peer{Party: from}, &wire.Voted{Ticket: ticket, Rows: wire.Bits{rows}})
	r.Tell(r.spacing)
}

var replyLetters = [...]byte{wire.AtOnce: 'A', wire.Gathered: 'G', wire.Piggybacked: 'P', wire.Never: 'N'}

// expectProposed takes a letter for each party: how soon it was to acknowledge a batch's sums, or a dash if it got none.
func (r *rig) expectProposed(want string) (ticket wire.Ticket) {
	r.t.Helper()
	got := []byte("-------")
	for p, list := range sent[*wire.Propose](r) {
		got[p-1], ticket = replyLetters[list[0].Reply], list[0].Ticket
	}
	if string(got) != want {
		r.t.Fatalf("the members were sent %s, not %s", got, want)
	}
	return ticket
}

// replies has such a letter for each party's first publication, or a question mark if that is a proposal.
func replies(published map[ident.Party][]*wire.Publish) string {
	letters := []byte("-------")
	for p, list := range published {
		if letters[p-1] = replyLetters[list[0].Reply]; list[0].Proposed {
			letters[p-1] = '?'
		}
	}
	return string(letters)
}

func (r *rig) expectPublished(want string) map[ident.Party][]*wire.Publish {
	r.t.Helper()
	published := sent[*wire.Publish](r)
	if got := replies(published); got != want {
		r.t.Fatalf("the parties were sent %s, not %s", got, want)
	}
	return published
}
