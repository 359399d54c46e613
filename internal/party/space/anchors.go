package space

import (
	"errors"
	"io/fs"
	"path"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
)

// A directory that was deleted looks like one whose files have expired, and a file of zeros like one that a
// power cut has left. So each store holds a file that never expires or changes, and another, outside them, says so.
const (
	// Anchor is the name of that file in the journal's and the results' directories.
	Anchor = "anchor"
	// Anchored is the one outside.
	Anchored   = "anchored"
	anchorText = "oncesig anchor v1\n"
)

// anchors is the job's knowledge of those files.
type anchors struct {
	placed bool
	lost   []string // directories that had one, and were found without it
}

// place writes the anchors that are missing or changed. Releases up to 0.4.0 left them
// empty, so an empty one shows a loss only once Anchored has the text too.
func (a *anchors) place(d host.Disk) {
	outer, err := d.Read(Anchored)
	had := err == nil
	if !had && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	written := string(outer) == anchorText
	for _, dir := range []string{journal.Dir, results.Dir} {
		name := path.Join(dir, Anchor)
		text, err := d.Read(name)
		missing := errors.Is(err, fs.ErrNotExist)
		if err != nil && !missing {
			return
		}
		if string(text) == anchorText {
			continue
		}
		if written || had && (missing || len(text) > 0) {
			a.lost = append(a.lost, dir+"/")
		}
		if d.Replace(name, []byte(anchorText)) != nil {
			return
		}
	}
	a.placed = written || d.Replace(Anchored, []byte(anchorText)) == nil
}
