package party

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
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
}

// earlierCopies is what earlierFile holds.
type earlierCopies struct {
	ended   bool
	carried []byte
	held    [ident.MaxParties][]byte // party p's at index p-1
}

func (all *earlierCopies) fields(c *codec.Codec) {
	c.Bool(&all.ended)
	c.Bytes(&all.carried, wire.MaxMessage)
	for i := range all.held {
		c.Bytes(&all.held[i], wire.MaxMessage)
	}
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
	ps.earlier.ended = copies.ended
	ps.earlier.Revokers, ps.earlier.Carried = policy.Revokers(source.Cluster()), ps.Newest(p.self.Party)
	if carried, err := policy.Parse(p.cfg.Manifest, p.self.Party, copies.carried); err == nil {
		ps.earlier.Carried = carried
	}
	for party := range source.Cluster().Everyone().All() {
		if signed, err := policy.Parse(source, party, copies.held[party-1]); err == nil {
			ps.Adopt(signed)
		}
	}
}

func (p *Party) adoptEarlier(signed *policy.Signed) {
	var last *policy.Signed
	for _, held := range p.policies.earlier.Held {
		if held.Party() == signed.Party() {
			last = held
		}
	}
	if p.reviewEarlier(); p.spends != nil && signed.Narrows(last) {
		p.spends.Abandon()
	}
}

// reviewEarlier follows a change to the earlier policies, the party's own or the manifest. The party's
// own counts as carried until the handover ends, and later whenever the earlier ones allow all that it does.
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
	p.applyEarlier()
	if e.due = e.reviewing; e.reviewing || source == nil {
		return
	}
	e.reviewing = true
	since, ever := e.Earlier, policy.Earlier{Held: e.Held, Revokers: e.Revokers}
	var revoked, beyond error
	p.host.Work(host.Background, func() { revoked, beyond = since.Upheld(own), ever.Upheld(own) }, func() {
		if e.reviewing = false; e.due {
			p.reviewEarlier()
			return
		}
		if e.revoked = ""; revoked != nil {
			e.revoked = revoked.Error()
			p.host.Log().Warn("the epoch before has revoked something that this party's policy allows; revoke it here too", "cause", revoked)
		}
		if beyond == nil && len(e.Held) == len(source.Parties) && e.Carried != nil && e.Carried != own {
			e.Carried = own
			p.applyEarlier()
		}
	})
}

func (p *Party) applyEarlier() {
	ps := &p.policies
	ps.gate.Store(ps.gate.Load().After(ps.earlier.Earlier))
	p.keep(&ps.earlier.keeping, earlierFile, func() snapshot {
		copies := earlierCopies{ended: ps.earlier.ended}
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
