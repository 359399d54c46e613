package party

import (
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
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

// storedManifests reads manifestsFile, less the editions that are known. What is damaged is left out.
func storedManifests(sealed []byte, box *seal.Box, known func(ident.Edition) bool) (files []*manifest.Manifest) {
	var copies manifestCopies
	if text, err := box.Open(nil, manifestsKind, nil, sealed); err == nil {
		_ = codec.Decode(text, copies.fields) // the party itself sealed it
	}
	for _, stored := range copies {
		if known(stored.edition) {
			continue
		}
		if m, err := manifest.Parse(stored.text); err == nil {
			files = append(files, m)
		}
	}
	return files
}

// StoredManifests reads the revisions in a party's data directory. It may have them from its
// peers, and they include the last that listed its cell, and a successor that a restore has left.
func StoredManifests(data fs.FS, self *secret.Party, cell ident.Cell) (files []*manifest.Manifest) {
	if sealed, err := fs.ReadFile(data, manifestsFile); err == nil {
		files = storedManifests(sealed, seal.NewBox(self.Sealing(), self.Number, cell), func(ident.Edition) bool { return false })
	}
	return append(files, restoredSuccessor(fs.ReadFile(data, store.SuccessorFile))...)
}

// restoredSuccessor is the manifest in store.SuccessorFile, if reading that gave one.
func restoredSuccessor(text []byte, err error) []*manifest.Manifest {
	if err != nil {
		return nil
	}
	if successor, err := manifest.Parse(text); err == nil {
		return []*manifest.Manifest{successor}
	}
	return nil
}

// loadManifests takes up what earlier incarnations learnt, which the host's file may
// lack. What is missing or damaged comes back from a peer.
func (p *Party) loadManifests() {
	ps := &p.policies
	p.noteListing(p.cfg.Manifest)
	if sealed, err := ps.disk.Read(manifestsFile); err == nil {
		for _, m := range storedManifests(sealed, ps.box, ps.Examined) {
			p.noteListing(m)
			ps.AdoptManifest(m)
		}
	}
	for _, successor := range restoredSuccessor(ps.disk.Read(store.SuccessorFile)) {
		ps.AdoptManifest(successor)
	}
	if ps.Revised = p.applyManifests; p.Manifest() != p.cfg.Manifest || p.retired() {
		p.applyManifests()
		return
	}
	p.keepManifests()
}

// noteListing keeps the latest revision that has the addresses of the party's cell, so that a removed cell can start.
func (p *Party) noteListing(m *manifest.Manifest) {
	if ps := &p.policies; m.Cell(p.self.Cell) != nil && (ps.listing == nil || m.Edition().Compare(ps.listing.Edition()) > 0) {
		ps.listing = m
	}
}

// SetManifest adopts a signed revision of the manifest, or a later epoch's.
func (p *Party) SetManifest(m *manifest.Manifest) { p.policies.AdoptManifest(m) }

// Manifest is the manifest in force, which may have come from a peer.
func (p *Party) Manifest() *manifest.Manifest { return p.policies.History().InForce() }

// Revisions are the signed files that Manifest rests on.
func (p *Party) Revisions() []*manifest.Manifest { return p.policies.History().Revisions() }

func (p *Party) applyManifests() {
	m := p.Manifest()
	p.noteListing(p.policies.History().Latest())
	if successor := p.policies.History().Successor(); successor != nil {
		p.keys.SetSuccessor(successor) // first, since the revision may let this cell make keys
	}
	p.keys.SetManifest(m)
	p.reviewEarlier()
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
		files := history.Files()
		if ps.listing != nil && !slices.Contains(files, ps.listing) {
			files = append(files, ps.listing)
		}
		return snapshot{
			text: func() []byte {
				var copies manifestCopies
				for _, m := range files {
					copies = append(copies, manifestCopy{m.Edition(), m.Bytes()})
				}
				return box.Seal(nil, manifestsKind, nil, codec.Append(nil, copies.fields))
			},
			synced: func() {
				if ps.synced.Manifests = manifest.Editions(history.Revisions()); history.Successor() != nil {
					ps.NoteSucceeded()
				}
			},
		}
	})
}

// retired reports whether the party has stopped for good (rule 24). It still relays the retirement.
func (p *Party) retired() bool { return p.policies.History().Retirement() != nil }
