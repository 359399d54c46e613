package party

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const earlierFile, earlierKind = "policies/earlier", "earlier policies v1"

// earlier is how a successor's party obeys the revocations of the epoch before, until that is retired (rule 41).
type earlier struct {
	policy.Earlier
	keeping
	ended          bool   // the handover has, though the keys' store may need a moment to show that after a power cut
	revoked        string // as in the status
	reviewing, due bool   // a review is under way; another is due

	// A party that started after the handover, in a new cell or on a new disk, cannot tell which grants are later ones. So until
	// it has seen its operator change the policy, it drops from Carried what a twin's lacks, or those of t peers (rule 43).
	own     *policy.Signed // as last reviewed
	settled bool
	heard   [ident.MaxParties + 1][]byte // by party, with a twin's under its own number

	// A party that is away may miss the time when both epochs allow a right. So it also carries what its twins do, if theirs have
	// ever grown. One that has not has seen no such time, and may only have missed a revocation of its own operator's.
	grown bool
	twins map[ident.Cell][]byte // nil for those that have not
	// grownPeers say so of theirs. A party on a new disk takes its cell's word, and not that of a twin which may have been away.
	grownPeers ident.PartySet

	// A party that has missed versions of the earlier policies may have missed such a time. It counts no grant as new until a twin has spoken.
	skipped ident.PartySet // the operators of those
}

// earlierCopies is what earlierFile holds.
type earlierCopies struct {
	ended   bool
	carried []byte
	held    [ident.MaxParties][]byte // party p's at index p-1
	settled bool                     // which files of 0.8.0 lack
	grown   bool                     // and these too
	skipped ident.PartySet
}

func (all *earlierCopies) fields(c *codec.Codec) {
	c.Bool(&all.ended)
	c.Bytes(&all.carried, wire.MaxMessage)
	for i := range all.held {
		c.Bytes(&all.held[i], wire.MaxMessage)
	}
	c.Bool(&all.settled)
	c.Bool(&all.grown)
	codec.Uint(c, &all.skipped)
}

// loadEarlier does without what is missing or damaged. With no carried policy, the present one counts as that.
func (p *Party) loadEarlier() {
	ps, source := &p.policies, p.policies.Source()
	if source == nil {
		return
	}
	var copies earlierCopies
	if sealed, err := ps.disk.Read(earlierFile); err == nil {
		if text, err := ps.box.Open(nil, earlierKind, nil, sealed); err == nil {
			_ = codec.Decode(text, copies.fields) // the party itself sealed it
		}
	}
	ps.earlier.ended, ps.earlier.settled, ps.earlier.grown = copies.ended, copies.settled, copies.grown
	ps.earlier.twins, ps.earlier.skipped = map[ident.Cell][]byte{}, copies.skipped
	ps.earlier.Revokers, ps.earlier.Carried = policy.Revokers(source.Cluster()), ps.Newest(p.self.Party)
	if carried, err := policy.ParseCarried(p.cfg.Manifest, p.self.Party, copies.carried); err == nil {
		ps.earlier.Carried = carried
	}
	for party := range source.Cluster().Everyone().All() {
		if signed, err := policy.Parse(source, party, copies.held[party-1]); err == nil {
			ps.Adopt(signed)
		}
	}
}

func (p *Party) adoptEarlier(signed *policy.Signed) {
	e := &p.policies.earlier
	var last *policy.Signed
	for _, held := range e.Held {
		if held.Party() == signed.Party() {
			last = held
		}
	}
	if e.ended && last != nil && signed.Version() > last.Version()+1 && len(e.twins) == 0 && len(p.Manifest().Cells) > 1 {
		e.skipped = e.skipped.With(signed.Party())
	}
	if p.reviewEarlier(); p.spends != nil && signed.Narrows(last) {
		p.spends.Abandon()
	}
}

// reviewEarlier follows a change to the earlier policies, the party's own or the manifest. All of the party's own counts as carried until the handover ends.
func (p *Party) reviewEarlier() {
	ps, e := &p.policies, &p.policies.earlier
	if p.keys == nil || e.Carried == nil { // it is starting, or obeys no earlier epoch
		return
	}
	own, source := ps.Newest(p.self.Party), ps.Source()
	if e.Held = ps.Earlier(); source == nil {
		e.Carried, e.revoked = nil, ""
	} else if e.ended = e.ended || !p.keys.Unended(); !e.ended {
		e.Carried = own
	}
	if e.ended && e.own != own && p.caughtUp() {
		e.settled = true
		p.tellCarried(ps.Parties()...) // some may still be copying keys
	}
	e.own = own
	p.applyEarlier()
	if e.due = e.reviewing; e.reviewing || source == nil {
		return
	}
	e.reviewing = true
	next, heard, settled, told := e.Earlier, e.heard, e.settled, slices.Collect(maps.Values(e.twins))
	var grown bool
	var narrowed *policy.Signed
	var revoked error
	was, epoch := e.Carried, p.cfg.Manifest
	inherits := !settled && e.grownPeers.Len() >= enoughPeers(epoch)
	if inherits {
		heard[own.Party()] = nil
	}
	p.host.Work(host.Background, func() {
		if !settled {
			narrowed = narrow(next, epoch, own.Party(), &heard)
		}
		var twins []*policy.Signed
		for _, text := range told {
			if carried, err := policy.ParseCarried(epoch, own.Party(), text); err == nil {
				twins = append(twins, carried)
			}
		}
		next.Carried = cmp.Or(narrowed, next.Carried)
		next.Carried = next.Follow(own, source.Threshold, twins...)
		grown, revoked = next.Carried.Exceeds(was), next.Upheld(own)
	}, func() {
		if e.reviewing = false; e.Carried == was && (e.ended || narrowed != nil) {
			e.Carried, e.ended, e.grown = next.Carried, true, e.grown || grown || inherits
			answered := e.skipped != 0 && len(told) > 0
			if answered {
				e.skipped = 0
			}
			if narrowed != nil {
				e.settled, e.heard = true, [len(e.heard)][]byte{}
			}
			if narrowed != nil || inherits || answered || !bytes.Equal(was.Bytes(), e.Carried.Bytes()) {
				p.tellCarried(ps.Parties()...)
				p.applyEarlier()
			}
		}
		if e.due {
			p.reviewEarlier()
			return
		}
		if e.revoked = ""; revoked != nil {
			e.revoked = revoked.Error()
			p.host.Log().Warn("the epoch before has revoked something that this party's policy allows; revoke it here too", "cause", revoked)
		}
	})
}

// narrow is [policy.Earlier.Narrow], by the word of a party's twin or of t peers.
func narrow(e policy.Earlier, epoch *manifest.Manifest, self ident.Party, heard *[ident.MaxParties + 1][]byte) *policy.Signed {
	var twin, peers []*policy.Signed
	for party := range epoch.Cluster().Everyone().All() {
		switch carried, err := policy.ParseCarried(epoch, party, heard[party]); {
		case err != nil || carried.Unreadable() != nil:
		case party == self:
			twin = append(twin, carried)
		default:
			peers = append(peers, carried)
		}
	}
	return cmp.Or(e.Narrow(twin, 1), e.Narrow(peers, enoughPeers(epoch)))
}

func enoughPeers(epoch *manifest.Manifest) int { return min(epoch.Threshold, len(epoch.Parties)-1) }

// tellCarried waits for the end of the handover, since all is carried until then.
func (p *Party) tellCarried(to ...ident.Peer) {
	e := &p.policies.earlier
	for _, peer := range to {
		if e.Carried != nil && e.ended && peer.IsParty() {
			p.host.Send(peer, &wire.PolicyCopy{Signed: e.Carried.Bytes(), Carried: true, Grown: e.grown})
		}
	}
}

func (p *Party) hearCarried(from ident.Peer, m *wire.PolicyCopy) {
	e, news := &p.policies.earlier, false
	if e.Carried == nil || !from.IsParty() || len(m.Signed) > policy.MaxBytes {
		return
	}
	if !e.settled && !bytes.Equal(m.Signed, e.heard[from.Party]) {
		e.heard[from.Party], news = bytes.Clone(m.Signed), true
	}
	if m.Grown && from.Cell == p.self.Cell && !e.grownPeers.Has(from.Party) {
		e.grownPeers, news = e.grownPeers.With(from.Party), true
	}
	if from.Party == p.self.Party && from.Cell != p.self.Cell {
		var carried []byte
		if m.Grown {
			carried = bytes.Clone(m.Signed)
		}
		e.twins[from.Cell], news = carried, news || e.skipped != 0 || !bytes.Equal(carried, e.twins[from.Cell])
	}
	if news {
		p.reviewEarlier()
	}
}

// awaitsCarried reports whether a party that has just started may yet learn that the earlier epoch can revoke more.
func (p *Party) awaitsCarried() bool {
	e, others := &p.policies.earlier, len(p.Manifest().Cells)-1
	return e.Carried != nil && others > 0 && (p.age() < musterWait && e.reviewing || p.age() < linkWait && len(e.twins) < others)
}

// obeyed is what the gate goes by.
func (e *earlier) obeyed() policy.Earlier {
	obeyed := e.Earlier
	if e.skipped.Len() >= e.Revokers {
		obeyed.Carried = nil
	}
	return obeyed
}

func (p *Party) applyEarlier() {
	ps := &p.policies
	ps.gate.Store(ps.gate.Load().After(ps.earlier.obeyed()))
	p.keep(&ps.earlier.keeping, earlierFile, func() snapshot {
		copies := earlierCopies{ended: ps.earlier.ended, settled: ps.earlier.settled, grown: ps.earlier.grown, skipped: ps.earlier.skipped}
		if ps.earlier.Carried != nil {
			copies.carried = ps.earlier.Carried.Bytes()
		}
		for _, signed := range ps.earlier.Held {
			copies.held[signed.Party()-1] = signed.Bytes()
		}
		box := ps.box
		return snapshot{text: func() []byte { return box.Seal(nil, earlierKind, nil, codec.Append(nil, copies.fields)) }, synced: func() {}}
	})
}
