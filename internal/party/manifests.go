package party

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

const manifestsFile, manifestsKind = "policies/manifests", "manifest copies v1"

// manifestCopies is what manifestsFile holds.
type manifestCopies []manifestCopy

type manifestCopy struct {
	edition ident.Edition
	text    []byte
}

func (list *manifestCopies) fields(c *codec.Codec) {
	codec.List(c, (*[]manifestCopy)(list), manifest.MaxFiles, func(m *manifestCopy, c *codec.Codec) {
		m.edition.Fields(c)
		c.Bytes(&m.text, manifest.MaxBytes)
	})
}

// loadManifests takes up what earlier incarnations learnt, which the host's file may
// lack. What is missing or damaged comes back from a peer.
func (p *Party) loadManifests() {
	ps := &p.policies
	var copies manifestCopies
	if sealed, err := ps.disk.Read(manifestsFile); err == nil {
		if text, err := ps.box.Open(nil, manifestsKind, nil, sealed); err == nil {
			_ = codec.Decode(text, copies.fields) // the party itself sealed it
		}
	}
	for _, stored := range copies {
		if ps.Examined(stored.edition) {
			continue
		}
		if m, err := manifest.Parse(stored.text); err == nil {
			ps.AdoptManifest(m)
		}
	}
	if ps.Revised = p.applyManifests; p.Manifest() != p.cfg.Manifest || p.retired() {
		p.applyManifests()
		return
	}
	p.keepManifests()
}

// SetManifest adopts a signed revision of the manifest, or a later epoch's that retires this one.
func (p *Party) SetManifest(m *manifest.Manifest) { p.policies.AdoptManifest(m) }

// Manifest is the manifest in force, which may have come from a peer.
func (p *Party) Manifest() *manifest.Manifest { return p.policies.History().InForce() }

// Revisions are the signed files that Manifest rests on.
func (p *Party) Revisions() []*manifest.Manifest { return p.policies.History().Revisions() }

func (p *Party) applyManifests() {
	m := p.Manifest()
	p.keys.SetManifest(m)
	if p.retired() {
		p.spends.Abandon()
		p.host.Log().Warn("this epoch is retired, and the party serves nobody again: end it, and destroy its secret")
	} else {
		p.host.Log().Info("manifest in force", "revision", m.Revision, "cells", len(m.Cells), "coordinators", len(m.Coordinators))
	}
	if p.cfg.Revised != nil {
		p.cfg.Revised()
	}
	p.keepManifests()
}

func (p *Party) keepManifests() {
	ps := &p.policies
	p.keep(&ps.manifests, manifestsFile, func() snapshot {
		history, box := ps.History(), ps.box
		return snapshot{
			text: func() []byte {
				var copies manifestCopies
				for _, m := range history.Files() {
					copies = append(copies, manifestCopy{m.Edition(), m.Bytes()})
				}
				return box.Seal(nil, manifestsKind, nil, codec.Append(nil, copies.fields))
			},
			synced: func() { ps.synced.Manifests = manifest.Editions(history.Revisions()) },
		}
	})
}

// retired reports whether the party has stopped for good (rule 24). It still relays the retirement.
func (p *Party) retired() bool { return p.policies.History().Retirement() != nil }
