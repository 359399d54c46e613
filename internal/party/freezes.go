package party

import (
	"cmp"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/freezes"
	"keelway.example/oncesig/internal/trust/manifest"
)

func (p *Party) openFreezes(d host.Disk, box *seal.Box) {
	p.freezes = freezes.Open(freezes.Config{
		Host: p.host, Disk: d, Box: box, Self: p.self, Cluster: p.cluster, Secret: p.cfg.Secret, Memory: p.cfg.Tuning.FreezesMemory,
		Gate: p.trustedGate, Succeeded: p.keys.Succeeded, Stranger: p.keys.Stranger, Audit: p.journal.Record, Announce: p.policies.SetFreezes,
		Latest: func() *manifest.Manifest { return cmp.Or(p.policies.History().Successor(), p.Manifest()) },
	})
}
