package space

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
)

// A directory that was deleted looks like one whose files have expired, and a file of zeros like one that a
// power cut has left. So each store holds a file that never expires or changes, and another, outside them, says so.
const (
	// Anchor is the name of that file in the journal's and the results' directories.
	Anchor = wal.Anchor
	// Anchored is the one outside.
	Anchored   = wal.Anchored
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
		if strings.HasPrefix(string(text), anchorText) {
			continue
		}
		fresh := anchorText
		if written || had && (missing || len(text) > 0) {
			a.lost = append(a.lost, dir+"/")
			// It may lie under a mount point, where the log must be able to tell it from the volume's.
			fresh += d.Time().UTC().Format(time.RFC3339Nano) + "\n"
		}
		if d.Replace(name, []byte(fresh)) != nil {
			return
		}
	}
	a.placed = written || d.Replace(Anchored, []byte(anchorText)) == nil
}
