package freezes

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Any two certificates share a party, but three need not, so no party's own count keeps a group within its limit. So before it
// first signs for a target, a party claims it, and counts what t-1 peers have frozen, reserved or claimed too. Whoever begins
// that last sees every call that gets a certificate. A claim that does not fit is dropped, since nothing was signed for it.

const (
	// A claim waits claimWait for t-1 peers, and then crowdWait for others with which it would fit.
	claimWait, crowdWait = 4 * time.Second, 250 * time.Millisecond
	// maxClaimsHeld is how many may wait for one peer's log.
	maxClaimsHeld = 1024
)

var (
	errUncounted = errors.New("it hears too few of its peers to count the group's freezes")
	errCrowded   = errors.New("other calls are making the last freezes that this group may have")
)

type claim struct {
	ticket   wire.Ticket
	group    string
	limit    int
	subjects []freeze.Subject
	shown    [ident.MaxParties + 1]*wire.FreezeReply
	heard    ident.PartySet // those whose logs the party has had too
	done     func(error)
}

// claim passes done nil if a query's targets fit under a limit, with those of all other calls.
func (k *Keeper) claim(q *freeze.Query, limit int, done func(error)) {
	c := &claim{ticket: host.NewTicket(k.cfg.Host), group: q.Group, limit: limit, subjects: q.Subjects(), done: done}
	k.claims, k.claiming = append(k.claims, c), k.claiming+len(c.subjects)
	k.askClaims(c, claimWait)
}

// askClaims asks the peers that have not answered, now and then for some time.
func (k *Keeper) askClaims(c *claim, left time.Duration) {
	if left <= 0 || c.done == nil {
		k.endClaim(c, errUncounted)
		return
	}
	// Far from the limit, a peer's count will do in the place of its list.
	slack := max(c.limit-k.Table.Counted(c.group)-len(c.subjects), 0) / (2 * k.cfg.Cluster.Threshold)
	for _, s := range k.sources {
		if s.Cell == k.cfg.Self.Cell && s.Party != k.cfg.Self.Party && c.shown[s.Party] == nil {
			k.cfg.Host.Send(s.Peer, &wire.FreezeCall{Ticket: c.ticket, Step: wire.FreezeClaims, Request: []byte(c.group), After: ident.Edition{Version: uint64(slack)}})
		}
	}
	k.cfg.Host.After(firstWait, func() { k.askClaims(c, left-firstWait) })
}

func (k *Keeper) endClaim(c *claim, err error) {
	if i := slices.Index(k.claims, c); i >= 0 {
		done := c.done
		k.claiming -= len(c.subjects)
		k.claims, *c = slices.Delete(k.claims, i, i+1), claim{}
		done(err)
	}
}

func (k *Keeper) claimed(group string) (subjects []freeze.Subject) {
	for _, c := range k.claims {
		if c.group == group {
			subjects = append(subjects, c.subjects...)
		}
	}
	return subjects
}

// showClaims is a turn of the intake, so that no target has left the reserved ones for a log that has yet to list it.
func (k *Keeper) showClaims(m *wire.FreezeCall, reply replier) {
	group := string(m.Request)
	k.take(nil, func(error) {
		subjects := append(k.claimed(group), k.Table.Reserved(group, wire.MaxFreezeNames)...)
		subjects = subjects[:min(len(subjects), wire.MaxFreezeNames)]
		page := wire.FreezeReply{Last: k.log.head, Unnamed: len(subjects)}
		for i := 0; i < len(subjects) && uint64(len(subjects)) > m.After.Version; i++ {
			page.Records, page.Unnamed = append(page.Records, subjects[i][:]), 0
		}
		slices.SortFunc(page.Records, bytes.Compare)
		reply(page)
	})
}

func (k *Keeper) takeClaims(from ident.Peer, m *wire.FreezeReply) {
	i, s := slices.IndexFunc(k.claims, func(c *claim) bool { return c.ticket == m.Ticket }), k.source(from)
	if i < 0 || s == nil || s.Cell != k.cfg.Self.Cell || s.Party == k.cfg.Self.Party || k.claims[i].shown[s.Party] != nil || m.Verdict != wire.FreezeDone {
		return
	}
	c, ticket := k.claims[i], m.Ticket
	if c.shown[s.Party] = m; m.Last == s.cursor {
		k.weigh(c, s.Party)
		return
	}
	k.awaitAmong(maxClaimsHeld, s, func() {
		if c.ticket == ticket {
			k.weigh(c, from.Party)
		}
	})
}

// weigh takes one more peer's word. Any t-1 will do, so that no liar can refuse a freeze.
func (k *Keeper) weigh(c *claim, peer ident.Party) {
	if c.heard = c.heard.With(peer); c.heard.Len() < k.cfg.Cluster.Threshold-1 {
		return
	}
	now, own, self, fits := *c, k.claimed(c.group), k.cfg.Self.Party, false
	k.consult(func() {
		holders := map[freeze.Subject]ident.PartySet{}
		for _, s := range own {
			holders[s] = holders[s].With(self)
		}
		counts := map[ident.PartySet]int{} // of the targets that the party has not counted, by who holds them
		for p := range now.heard.All() {
			counts[ident.PartySet(0).With(p)] += now.shown[p].Unnamed
			for _, name := range now.shown[p].Records {
				var s freeze.Subject
				copy(s[:], name)
				holders[s] = holders[s].With(p)
			}
		}
		for s, who := range holders {
			if !k.Table.Counts(now.group, s) {
				counts[who]++
			}
		}
		for some := now.heard; some != 0 && !fits; some = (some - 1) & now.heard {
			total := k.Table.Counted(now.group)
			for who, count := range counts {
				if who&some.With(self) != 0 {
					total += count
				}
			}
			fits = some.Len() == k.cfg.Cluster.Threshold-1 && total <= now.limit
		}
	}, func() {
		if fits {
			k.endClaim(c, nil)
			return
		}
		k.cfg.Host.After(crowdWait, func() { k.endClaim(c, errCrowded) })
	})
}
