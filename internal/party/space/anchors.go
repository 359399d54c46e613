package space

import (
	"errors"
	"io/fs"
	"path"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
)

// A directory that was deleted while the party was stopped looks like one whose files have
// expired. So each store holds an empty file that never expires, and one more, outside them, says so.
const (
	// Anchor is the name of that file in the journal's and the results' directories.
	Anchor   = "anchor"
	anchored = "anchored"
)

// anchors is the job's knowledge of those files.
type anchors struct {
	placed bool
	lost   []string // directories that had one, and had none at this start
}

// place writes the anchors that are missing. It does nothing once it has succeeded.
func (a *anchors) place(d host.Disk) {
	if a.placed {
		return
	}
	_, err := d.Read(anchored)
	had := err == nil
	for _, name := range []string{path.Join(journal.Dir, Anchor), path.Join(results.Dir, Anchor), anchored} {
		if _, err = d.Read(name); errors.Is(err, fs.ErrNotExist) {
			if err = d.Replace(name, nil); had && err == nil {
				a.lost = append(a.lost, path.Dir(name)+"/")
			}
		}
		if err != nil {
			return
		}
	}
	a.placed = true
}
