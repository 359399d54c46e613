package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"path"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
)

// Each store's directory has a file Anchor for good, once the file Anchored says so.
const (
	Anchor   = "anchor"
	Anchored = "anchored"
)

// lastAnchor has what the last start found in resultsAnchor, once any start has found none.
const (
	resultsAnchor = "results/" + Anchor
	lastAnchor    = "last-anchor"
)

// asideNumber marks a file of the log that no checkpoint deletes.
const asideNumber = 1<<48 - 1

// setAside keeps what the log has for the results, unless they are on the same volume as at the last start.
// A checkpoint would drop those bytes, or put them where the volume will hide them. So every later start is given them again.
func setAside(d host.Disk, box *seal.Box, found *reading) error {
	if missing(d, Anchored) {
		return nil
	}
	anchor, err := d.Read(resultsAnchor)
	last, lastErr := d.Read(lastAnchor)
	changed := err == nil && lastErr == nil && !bytes.Equal(anchor, last)
	if !changed && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := copyAside(d, box, found); err != nil {
		return err
	}
	return d.Replace(lastAnchor, anchor)
}

func copyAside(d host.Disk, box *seal.Box, found *reading) error {
	pending := found.pending(found.end)
	var r Record
	for _, name := range pending.Names() {
		if path.Dir(name) != path.Dir(resultsAnchor) {
			continue
		}
		for _, piece := range pending.pieces[name] {
			r.extents = append(r.extents, extent{name, piece.Offset, int64(len(piece.Data))})
			r.data = append(r.data, piece.Data...)
		}
	}
	if len(r.extents) == 0 {
		return nil
	}
	id := fileID{run: found.files[len(found.files)-1].run + 1, number: asideNumber}
	found.files = append(found.files, id)
	return d.Replace(id.name(), r.append(nil, id.pages(box), 0))
}

func missing(d Source, name string) bool {
	_, err := d.Read(name)
	return errors.Is(err, fs.ErrNotExist)
}
