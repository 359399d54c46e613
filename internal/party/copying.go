package party

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/party/copying"
	"keelway.example/oncesig/internal/party/refill"
	"keelway.example/oncesig/internal/party/results"
)

// resultKeys derives the store's secrets. Each peer arrives at the same key for the pair.
func (p *Party) resultKeys() results.Keys {
	keys := results.Keys{Names: p.cfg.Secret.Sealing().Derive("names of copies"), Peers: map[ident.Party]seal.Key{}}
	own := p.cfg.Secret.Approval()
	for peer := range p.others().All() {
		shared, err := own.ECDH(p.cfg.Manifest.Parties[peer-1].Approval)
		if err != nil {
			panic(err) // a card with a weak key does not parse
		}
		pair := []byte{byte(min(peer, p.self.Party)), byte(max(peer, p.self.Party))}
		keys.Peers[peer] = (*seal.Key)(&p.cluster.ID).Derive("summaries of results v1", shared, pair)
		clear(shared)
	}
	return keys
}

func (p *Party) others() ident.PartySet { return p.cluster.Everyone().Without(p.self.Party) }

// startCopying has the party copy the signatures that it lacks (rule 30).
func (p *Party) startCopying() {
	p.copier = copying.New(copying.Config{
		Host:  p.host,
		Store: p.results,
		Peers: p.others(),
		Reach: func(party ident.Party) (ident.Peer, time.Duration, bool) {
			l := p.links.Best(party)
			if l == nil {
				return ident.Peer{}, 0, false
			}
			return l.Peer, l.RoundTrip, true
		},
		Trusts:    func(peer ident.Peer) bool { return p.sharesRows() && !p.quarantined(peer) },
		Slowdown:  func() float64 { return refill.Slowdown(p.congestion()) },
		Memory:    p.cfg.Tuning.CopyingMemory,
		Threshold: p.cluster.Threshold,
	})
}

// sharesRows reports whether the party takes part in the copying. It knows of every quarantine only once it has caught up.
func (p *Party) sharesRows() bool { return p.caughtUp() && !p.retired() && !p.quarantined(p.self) }

// copiers is the peers in reach that have yet to copy this party's signatures, some of which may be on no other disk.
func (p *Party) copiers() (peers ident.PartySet) {
	for other := range p.others().All() {
		l := p.links.Best(other)
		if l != nil && l.Beat.Uncopied.Has(p.self.Party) && !p.quarantined(l.Peer) {
			peers = peers.With(other)
		}
	}
	return peers
}
