package party

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/peers/relay"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const policyKind = "policy copy v1"

// policies is the signed files that the party holds (rule 27). Keeping every operator's
// policy is what lets a party that was handed an old one be caught and healed.
type policies struct {
	*relay.Relay
	refusals
	disk    host.Disk
	box     *seal.Box
	given   uint64                              // the version of its own that the host last gave, or that has followed while the party ran
	learned [ident.MaxParties + 1]time.Duration // when each of the next came
	applied [ident.MaxParties + 1]*policy.Signed
	gate    atomic.Pointer[policy.Gate]

	copies    [ident.MaxParties + 1]keeping
	manifests keeping
	earlier   earlier
	listing   *manifest.Manifest // the latest revision that lists the party's cell
	synced    policy.Holding
	ending    []byte // the certificate of the handover to this epoch
}

// keeping is the state of one file that follows something in memory.
type keeping struct {
	busy, behind bool
	err          error // of the last write
	written      *space.Copy
}

// snapshot is what a file should hold now. A job calls text, and a step calls synced once that is on disk.
type snapshot struct {
	text   func() []byte
	synced func()
}

// keep brings a file up to date, with one write under way at a time.
func (p *Party) keep(k *keeping, name string, take func() snapshot) {
	if k.behind = k.busy; k.busy {
		return
	}
	k.busy = true
	now, disk := take(), p.policies.disk
	written := &space.Copy{Name: name}
	written.Mend = func() bool {
		current := k.written == written
		if current {
			p.keep(k, name, take)
		}
		return current
	}
	k.written = nil
	var err error
	p.host.Work(host.IO, func() {
		text := now.text()
		written.Sum, err = sha256.Sum256(text), disk.Replace(name, text)
	}, func() {
		if k.busy, k.err = false, err; err != nil {
			p.host.Log().Warn("a copy of a signed file cannot be written", "file", name, "error", err)
			p.host.After(5*time.Second, func() { p.keep(k, name, take) })
			return
		}
		k.written = written
		if now.synced(); k.behind {
			p.keep(k, name, take)
		}
	})
}

func (ps *policies) kept() []keeping { return append(ps.copies[:], ps.manifests, ps.earlier.keeping) }

func (ps *policies) written() (copies []*space.Copy) {
	for _, k := range ps.kept() {
		if k.written != nil {
			copies = append(copies, k.written)
		}
	}
	return copies
}

func policyFile(p ident.Party) string { return fmt.Sprintf("policies/%d", p) }

func openPolicy(box *seal.Box, party ident.Party, sealed []byte) ([]byte, error) {
	return box.Open(nil, policyKind, []byte{byte(party)}, sealed)
}

// OwnerFile is empty, so that no damage makes a data directory pass for another's. Only its box gives that name.
func OwnerFile(box *seal.Box) string {
	return fmt.Sprintf("policies/of-%x", box.Seal(nil, "owner v1", nil, nil))
}

// Foreign reports whether a data directory was written with another box, as of another party, cell or
// epoch. It goes by the copies of policies, which every party writes when it starts, or by the [OwnerFile] of a restore.
func Foreign(dir fs.FS, box *seal.Box) (foreign bool) {
	if _, err := fs.Stat(dir, OwnerFile(box)); err == nil {
		return false
	}
	for party := ident.Party(1); party <= ident.MaxParties; party++ {
		if sealed, err := fs.ReadFile(dir, policyFile(party)); err == nil {
			if _, err := openPolicy(box, party, sealed); err == nil {
				return false
			}
			foreign = true
		}
	}
	owners, _ := fs.Glob(dir, "policies/of-*") // the pattern is sound
	return foreign || len(owners) > 0
}

// loadPolicies writes each copy again, since the last incarnation may have died before it synced.
func (p *Party) loadPolicies(d host.Disk, box *seal.Box) {
	ps := &p.policies
	ps.Relay, ps.disk, ps.box, ps.log = relay.New(p.host, p.cfg.Manifest, p.adoptPolicy), d, box, p.host.Log()
	ps.Acknowledge = p.Acknowledge
	host.Every(p.host, time.Second, ps.nextSecond)
	for party := range p.cluster.Everyone().All() {
		// A copy that is missing or damaged comes back from a peer.
		if sealed, err := d.Read(policyFile(party)); err == nil {
			if text, err := openPolicy(box, party, sealed); err == nil {
				if signed, err := policy.Parse(p.cfg.Manifest, party, text); err == nil {
					ps.applied[party] = signed // so that it is not recorded as a change
					ps.Adopt(signed)
				}
			}
		}
	}
	if given, known := p.cfg.Policy.Version(), ps.Version(p.self.Party); given < known {
		p.raiseStale(p.self.Party, given, known)
	}
	p.SetPolicy(p.cfg.Policy)
	p.loadEarlier()
}

// SetPolicy adopts the party's own signed policy, unless it knows a newer one. That is no fault
// while it runs, since another cell's host may be given each version first.
func (p *Party) SetPolicy(signed *policy.Signed) {
	if known := p.policies.Newest(p.self.Party); known != nil && signed.Version() == known.Version() && signed.Edition() != known.Edition() {
		p.raiseStale(p.self.Party, signed.Version(), known.Version())
	}
	p.policies.given = max(p.policies.given, signed.Version())
	p.policies.Adopt(signed)
}

func (p *Party) raiseStale(party ident.Party, has, known uint64) {
	detail := fmt.Sprintf("it was given policy version %d after version %d, which stays in force", has, known)
	if has == known {
		detail = fmt.Sprintf("its operator has signed two policies of version %d, and should sign the next to say which it means", has)
	}
	p.alarms.Raise(status.StalePolicy, party, detail)
}

func (p *Party) adoptPolicy(signed *policy.Signed) {
	if !signed.Of(p.cfg.Manifest) {
		p.adoptEarlier(signed)
		return
	}
	ps, party := &p.policies, signed.Party()
	gate := ps.gate.Load()
	if party == p.self.Party {
		if last := ps.applied[party]; last != nil && ps.given == last.Version() && p.caughtUp() {
			ps.given = signed.Version()
		}
		gate = policy.NewGate(signed, p.cfg.Secret)
		p.host.Log().Info("policy in force", "version", signed.Version())
	}
	if err := signed.Unreadable(); err != nil {
		p.host.Log().Warn("a policy cannot be read, and counts as forbidding everything; upgrade this party", "of_party", int(party), "cause", err)
	}
	if gate != nil {
		ps.gate.Store(gate.Among(p.cfg.Manifest, ps.All()).After(ps.earlier.obeyed()))
	}
	if p.spends != nil && signed.Narrows(ps.applied[party]) {
		p.spends.Abandon()
	}
	if signed != ps.applied[party] {
		p.recordPolicy(signed, ps.applied[party])
		ps.learned[party] = p.host.Now()
	}
	if ps.applied[party] = signed; party == p.self.Party {
		p.reviewEarlier()
	}
	p.keep(&ps.copies[party], policyFile(party), func() snapshot {
		signed, box := ps.Newest(party), ps.box
		return snapshot{
			text:   func() []byte { return box.Seal(nil, policyKind, []byte{byte(party)}, signed.Bytes()) },
			synced: func() { ps.synced.Policies[party] = signed.Edition() },
		}
	})
}

// Acknowledge is the party's signed word for the files that outlast its restart.
func (p *Party) Acknowledge(fresh policy.Challenge) []byte {
	held := p.policies.synced
	held.Succeeded, held.Awaiting, held.Blank = p.keys.Succeeded(), p.keys.Unended(), p.keys.Blank()
	held.Blank = held.Blank || slices.ContainsFunc(p.unstored(), func(gap status.Gap) bool {
		return gap.State == status.Unsaved && (gap.Of == status.Keys || gap.Of == status.Freezes)
	})
	return held.Acknowledge(p.cfg.Secret, p.self.Cell, fresh)
}

// comparePolicies takes from a beat which policy the peer obeys.
func (p *Party) comparePolicies(link *presence.Link, r *incarnation, first bool) {
	ps, peer := &p.policies, link.Peer
	r.policy = link.Beat.Policy
	// A version that came after the peer had started may have overtaken its beat.
	predates := ps.learned[peer.Party] <= max(p.host.Now()-link.Beat.Sent, 0)
	if given := link.Beat.GivenPolicy; first && predates && given < ps.Version(peer.Party) {
		p.raiseStale(peer.Party, given, ps.Version(peer.Party))
	}
}

// caughtUp reports whether the party has every signed file that t-1 peers have listed since it started.
func (p *Party) caughtUp() bool {
	return p.policies.Level(p.self.Cell).Without(p.self.Party).Len() >= p.cluster.Threshold-1
}

// trustedGate is the party's policy, or nil while that may be an old one or the party serves nobody.
func (p *Party) trustedGate() *policy.Gate {
	if !p.caughtUp() || p.quarantined(p.self) || p.retired() {
		return nil
	}
	return p.policies.gate.Load()
}

func (p *Party) stale(peer ident.Peer) bool {
	r := p.watch.known[peer]
	return r == nil || r.policy < p.policies.Version(peer.Party) || p.policies.Outbid(peer)
}

// quarantined reports whether the incarnation's own operator has disowned it.
func (p *Party) quarantined(peer ident.Peer) bool {
	signed := p.policies.Newest(peer.Party)
	return signed != nil && signed.Quarantines(peer.Incarnation)
}
