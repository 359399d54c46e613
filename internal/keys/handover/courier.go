// Package handover carries the messages that hand an epoch's keys to its
// successor (rules 22 to 24). A [Courier] is not trusted and keeps nothing: each
// pass asks the parties what is left to do, so any number of them may be started,
// killed and started again.
//
// It runs between the two epochs' first cells, and replaces a dealer that lies or stalls.
//
//  1. The old parties stop making keys for good, and finish the runs that all seven have stored.
//  2. Once every new party has their freezes, four of them deal their weighted shares, and every new
//     party checks, stores and certifies those as it does new keys.
//  3. The old parties check that no new policy allows what four old policies forbid, and then sign the
//     hash of all their keys. Each must have caught up with every peer but those that are named as lost.
//  4. Given the job stores' marks, and four such signatures on the keys that they hold, the new parties certify a last
//     transcript, with no keys. Its certificate ends the handover, and a retirement must carry it.
//
// That transcript also holds back the labels of old runs that could not be finished. Calls for those
// get retry until their keys are handed over or the old epoch is retired. If one old party has more
// than 2,000 such labels, every new label is held back. journal/succession.md has each message.
//
// A key that the old epoch finishes late, or a key or freeze that it regains, needs another succession run, and
// succession check notices that. If the key's label has another key by then, it is handed over with no
// label, and its transcript says so. A void key is handed over in the same way. Such a key signs by
// its ID and appears in backup list, but not in other listings.
package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	pause       = 250 * time.Millisecond // after a pass that failed
	bytesAtOnce = 20 << 20               // on one link
	runsAtOnce  = 16
	// listedAtOnce is how many old runs are sorted into batches before those are handed over. Fewer would leave
	// the batches of many groups part empty.
	listedAtOnce = 32 * wire.MaxCatalogPage
)

// Progress is how far a handover has come.
type Progress struct {
	Keys    int    // that the old epoch leaves
	Handed  int    // that every new party has on disk
	Trouble string // what held up the last pass
	Ended   bool
	Blank   bool // no new party is known to be new or whole, so the successor can sign, but list and make no key
}

// Old is what the courier's owner knows of the old epoch.
type Old struct {
	Gone  ident.PartySet // for good
	Facts *facts.Memo    // or nil
}

// Courier is a host.Machine with links to the first cell of both epochs, which
// their cell numbers tell apart.
type Courier struct {
	calls
	successor *manifest.Manifest
	text      []byte // of that
	old, next epoch
	known     Old
	noted     wire.Tallies
	progress  Progress
	faults    [ident.MaxParties + 1]int // of each old party
	finished  map[ident.Digest]bool     // old runs whose certificates it has put together
	freezes   freezeCarrier
}

type epoch struct {
	ident.Cluster
	cell ident.Cell
}

// New starts a handover to a successor.
func New(h host.Host, successor *manifest.Manifest, known Old) *Courier {
	old := successor.Source()
	c := &Courier{
		calls: calls{host: h, open: map[wire.Ticket]*call{}}, text: successor.Bytes(), successor: successor, finished: map[ident.Digest]bool{},
		old: epoch{old.Cluster(), old.Cells[0].Number}, next: epoch{successor.Cluster(), successor.Cells[0].Number}, known: known,
	}
	c.known.Facts = cmp.Or(known.Facts, new(facts.Memo))
	c.noted = c.known.Facts.Noted(old).Tallies
	h.After(pause, c.begin)
	return c
}

// Progress is for steps.
func (c *Courier) Progress() Progress { return c.progress }

// reach returns one incarnation of each linked party. It picks among a fork's at random.
func (c *Courier) reach(e epoch) (peers []ident.Peer, absent ident.PartySet) {
	for p := range e.Everyone().All() {
		runs := slices.DeleteFunc(slices.Clone(c.links), func(peer ident.Peer) bool { return peer.Cell != e.cell || peer.Party != p })
		if len(runs) == 0 {
			absent = absent.With(p)
			continue
		}
		peers = append(peers, runs[host.Uint64(c.host)%uint64(len(runs))])
	}
	return peers, absent
}

// pass is one attempt to do all that is left.
type pass struct {
	*Courier
	receivers []ident.Peer
	dealers   []ident.Peer // in rising order
	agreeing  []ident.Peer // the old parties that leave the same keys
	lister    ident.Peer   // the dealer that supplies the list and the transcripts
	closing   wire.Close

	listed  int               // keys that every new party has
	sources int               // in batches
	handed  bool              // some, in this pass
	batches []*batch          // to be handed over
	filling map[string]*batch // by group
	lagging bool              // some new parties have yet to copy from the others
	ended   int               // new parties that say so
	counted int               // those whose end of the handover counts all the keys

	then    func() // once the batches are handed over
	running int
	trouble string
}

func (c *Courier) again(trouble string) {
	c.progress.Trouble = trouble
	c.host.After(pause, c.begin)
}

func (c *Courier) begin() {
	receivers, absent := c.reach(c.next)
	old, gone := c.reach(c.old)
	switch {
	case absent != 0:
		c.again(fmt.Sprintf("every new party is needed, and %v cannot be reached", absent))
	case len(old) < c.old.Threshold:
		c.again(fmt.Sprintf("%d old parties are needed, and %v cannot be reached", c.old.Threshold, gone))
	default:
		c.carryFreezes()
		(&pass{Courier: c, receivers: receivers, filling: map[string]*batch{}}).survey(old)
	}
}

// survey finds t old parties that leave the same keys, the least faulty first.
func (p *pass) survey(old []ident.Peer) {
	for i := range old {
		j := int(host.Uint64(p.host) % uint64(i+1))
		old[i], old[j] = old[j], old[i]
	}
	slices.SortStableFunc(old, func(a, b ident.Peer) int { return cmp.Compare(p.faults[a.Party], p.faults[b.Party]) })
	will := func(t wire.Ticket, _ ident.Peer) wire.Message {
		return &wire.Will{Ticket: t, Successor: p.text, Gone: p.known.Gone, Noted: p.noted}
	}
	x := p.ask(old, will, func(replies []*wire.HandoverReply) {
		if p.finishRuns(old, replies) {
			return
		}
		if estate, found := p.agreed(replies); found {
			if why := guessing(replies, estate); why != "" {
				p.faults[old[0].Party]++ // so that the next pass waits longer for a party that is sure
				p.again(why)
				return
			}
			p.choose(old, replies, estate)
			p.list(0)
			return
		}
		var reasons []string
		for i, r := range replies {
			if why := refusal("old", old[i], r); why != "" {
				reasons = append(reasons, why)
			}
		}
		p.again(fmt.Sprintf("%d old parties must agree on their keys: %s", p.old.Threshold, cmp.Or(strings.Join(reasons, "; "), "they differ")))
	})
	// A frozen party costs little, and quick liars cannot keep a slow honest one out for long.
	x.grace = pause * time.Duration(1+slices.Max(p.faults[:]))
	x.enough = func(replies []*wire.HandoverReply) bool { _, found := p.agreed(replies); return found }
}

// guessing says why none of the parties that leave an estate can tell which key has some label, if that is so.
func guessing(replies []*wire.HandoverReply, e dkg.Estate) (why string) {
	for _, r := range replies {
		if !leaves(r, e) {
			continue
		}
		if why = r.Detail; why == "" {
			return ""
		}
	}
	return fmt.Sprintf("the old parties say %q", why)
}

func leaves(r *wire.HandoverReply, e dkg.Estate) bool {
	return r != nil && r.Verdict == wire.KeyDone && r.Estate == e
}

// agreed returns the estate that t old parties leave, which is more than half of them.
func (p *pass) agreed(replies []*wire.HandoverReply) (_ dkg.Estate, found bool) {
	for _, one := range replies {
		if one != nil && count(replies, func(r *wire.HandoverReply) bool { return leaves(r, one.Estate) }) >= p.old.Threshold {
			return one.Estate, true
		}
	}
	return dkg.Estate{}, false
}

func (p *pass) choose(old []ident.Peer, replies []*wire.HandoverReply, estate dkg.Estate) {
	p.progress.Keys, p.closing = estate.Keys, wire.Close{Estate: estate, Left: make([]dkg.Endorsement, p.old.Parties), HeldBack: make([][]dkg.LabelHash, p.old.Parties)}
	for i, r := range replies {
		if leaves(r, estate) {
			p.dealers, p.closing.Left[old[i].Party-1] = append(p.dealers, old[i]), r.Endorsement
			p.closing.HeldBack[old[i].Party-1] = r.HeldBack
		}
	}
	p.agreeing = slices.Clone(p.dealers)
	p.lister, p.dealers = p.dealers[0], p.dealers[:p.old.Threshold]
	slices.SortFunc(p.dealers, ident.Peer.Compare)
}

// list takes the old catalog a page at a time, and sorts what no new party has into batches.
func (p *pass) list(from int) {
	will := func(t wire.Ticket, _ ident.Peer) wire.Message {
		return &wire.Will{Ticket: t, Successor: p.text, List: true, From: from}
	}
	p.askAll([]ident.Peer{p.lister}, will, p.again, func(replies []*wire.HandoverReply) {
		page := replies[0]
		lots := slices.DeleteFunc(slices.Clone(page.Lots), func(l wire.Lot) bool { return l.Keys == 0 })
		var ids []ident.Digest
		for _, lot := range lots {
			ids = append(ids, lot.ID)
		}
		query := func(t wire.Ticket, _ ident.Peer) wire.Message {
			return &wire.HeldQuery{Ticket: t, Revision: p.successor.Revision, Sources: ids}
		}
		p.askAll(p.receivers, query, p.again, func(replies []*wire.HandoverReply) {
			if why := unfounded(replies); why != "" {
				p.again(why)
				return
			}
			p.progress.Blank = count(replies, func(r *wire.HandoverReply) bool { return r.Whole }) == 0
			for i, lot := range lots {
				p.sort(lot, count(replies, func(r *wire.HandoverReply) bool { return i < len(r.Held) && r.Held[i] }))
			}
			p.ended = count(replies, func(r *wire.HandoverReply) bool { return r.Ended })
			p.counted = count(replies, func(r *wire.HandoverReply) bool { return r.Ended && r.Estate.Keys >= p.closing.Estate.Keys })
			p.progress.Handed = max(p.progress.Handed, min(p.listed, p.progress.Keys))
			switch {
			case !page.More:
				p.work()
			case from > p.closing.Estate.Keys*2: // even with repeated runs, no honest list is so long
				p.faults[p.lister.Party]++
				p.again(fmt.Sprintf("old party %d lists more than it holds", p.lister.Party))
			case p.sources >= listedAtOnce:
				p.handAll(func() { p.list(from + wire.MaxCatalogPage) })
			default:
				p.list(from + wire.MaxCatalogPage)
			}
		})
	})
}

// unfounded says why a new epoch is not yet known to be new, if that is so. It could hold the keys, but list and make none (rule 32).
func unfounded(replies []*wire.HandoverReply) (why string) {
	for _, r := range replies {
		if r.Whole {
			return ""
		}
		why = cmp.Or(why, r.Detail)
	}
	return why
}

func count(replies []*wire.HandoverReply, match func(*wire.HandoverReply) bool) (n int) {
	for _, r := range replies {
		if match(r) {
			n++
		}
	}
	return n
}

func (p *pass) sort(lot wire.Lot, holders int) {
	switch {
	case holders == len(p.receivers):
		p.listed += lot.Keys
	case holders > 0:
		p.lagging = true
	default:
		b := p.filling[lot.Group]
		if b == nil || b.keys+lot.Keys > dkg.MaxKeys || len(b.sources) == dkg.MaxSources {
			b = new(batch)
			p.filling[lot.Group], p.batches = b, append(p.batches, b)
		}
		b.keys += lot.Keys
		b.sources = append(b.sources, lot.ID)
		p.sources++
	}
}

func (p *pass) work() {
	p.progress.Handed = min(p.listed, p.progress.Keys)
	switch {
	case len(p.batches) > 0 || p.handed: // only a pass that finds nothing to do may end the handover
		p.handAll(p.begin)
	case p.lagging || p.ended > 0 && p.ended < len(p.receivers):
		p.again("some new parties are copying keys from the others")
	case p.listed < p.progress.Keys:
		p.faults[p.lister.Party]++
		p.again(fmt.Sprintf("old party %d lists less than it holds", p.lister.Party))
	case p.ended == 0 && p.endorsers() < p.old.Threshold:
		p.vet(0)
	case p.counted < len(p.receivers):
		p.carryMarks(p.agreeing, 0, nil, p.close)
	default:
		p.carryMarks(p.agreeing, 0, nil, p.end)
	}
}

func (p *pass) close() {
	p.confirm(func(t wire.Ticket) wire.Message {
		m := p.closing
		m.Ticket = t
		return &m
	}, p.again, p.begin)
}

// end waits for any freezes that the old parties have regained since they signed the estate.
func (p *pass) end() {
	last := func(t wire.Ticket, _ ident.Peer) wire.Message {
		return &wire.Will{Ticket: t, Successor: p.text, Last: true}
	}
	p.askAll(p.dealers, last, p.again, func([]*wire.HandoverReply) { p.progress.Trouble, p.progress.Ended = "", true })
}
