package party

import (
	"cmp"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/freezes"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func (p *Party) openFreezes(d host.Disk, box *seal.Box) {
	p.freezes = freezes.Open(freezes.Config{
		Host: p.host, Binding: p.cfg.Manifest.Binding, Disk: d, Box: box, Self: p.self, Cluster: p.cluster, Secret: p.cfg.Secret, Memory: p.cfg.Tuning.FreezesMemory,
		Gate: p.trustedGate, Succeeded: p.keys.Succeeded, Strangers: p.keys.Strangers, Audit: p.journal.Record, Announce: p.policies.SetFreezes,
		Damaged: p.space.Report, Cramped: p.space.FreezesCramped, Linked: p.policies.Parties, SyncedRevision: p.syncedRevision, Unfilled: p.unfilled,
		TwinWholeAt: p.keys.TwinWholeAt, Lost: p.lostFreezes,
		Revision:   func() *manifest.Manifest { return p.policies.History().Latest() },
		LastListed: func() uint64 { return p.lastListed(d, box) },
		Latest:     func() *manifest.Manifest { return cmp.Or(p.policies.History().Successor(), p.Manifest()) },
	})
}

func (p *Party) syncedRevision() (latest uint64) {
	for _, edition := range p.policies.synced.Manifests {
		latest = max(latest, edition.Version)
	}
	return latest
}

func (p *Party) unfilled() bool {
	_, keyCell := p.policies.History().Latest().KeyCell(p.self.Cell)
	return p.keys.Count() == 0 && (p.keys.Blank() || !keyCell)
}

// lastListed takes an empty disk for up to date, since that gets no key before the key's freezes.
func (p *Party) lastListed(d host.Disk, box *seal.Box) (revision uint64) {
	sealed, _ := d.Read(manifestsFile) // nothing does not open
	for _, m := range storedManifests(sealed, box, func(ident.Edition) bool { return false }) {
		if m.Cell(p.self.Cell) != nil {
			revision = max(revision, m.Revision)
		}
	}
	return cmp.Or(revision, p.cfg.Manifest.Revision)
}

// keysHost sends keys with word of the freezes that must come before them (rule 36).
type keysHost struct {
	host.Host
	party *Party
}

func (h keysHost) Send(to ident.Peer, m wire.Message) {
	if fetched, ok := m.(*wire.Fetched); ok {
		if h.party.freezes.PassedOver() {
			return // they are asked for again
		}
		fetched.Freezes, fetched.Behind = h.party.freezes.Head(), h.party.freezes.Behind()
	}
	h.Host.Send(to, m)
}

func (p *Party) receiveAboutKeys(from ident.Peer, m wire.Message) {
	if fetched, ok := m.(*wire.Fetched); ok && from.IsParty() {
		if fetched.Behind && from.Cell != p.self.Cell && p.unfilled() {
			return // the sender's freezes would stand for its whole cell's
		}
		p.freezes.After(from, fetched.Freezes, func() { p.keys.Receive(from, m) })
		return
	}
	p.keys.Receive(from, m)
}
