package space

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/status"
)

// looksPerProbe has a Keeper read a few pages at its start, and every five seconds after.
const looksPerProbe = 10

// watch notices files that something other than a crash has changed. Results are
// seldom read and the journal never, so nothing else would until they were needed.
type watch struct {
	looks    int
	reader   pages.Reader // the job's
	anchors  anchors      // the job's
	reported map[string]bool
}

type probe struct {
	pages.Sample
	found pages.Condition
}

// nextProbes lists what this look is to read, for the journal and for the results.
func (k *Keeper) nextProbes() (stores [2][]probe) {
	turn, due := k.watch.looks/looksPerProbe+1, k.watch.looks%looksPerProbe == 0
	if k.watch.looks++; !due {
		return stores
	}
	for i, samples := range [][]pages.Sample{k.Journal.Samples(turn), k.Results.Samples(turn)} {
		for _, s := range samples {
			stores[i] = append(stores[i], probe{Sample: s})
		}
	}
	return stores
}

// run is a job. A file that the disk cannot read just now counts as intact.
func (w *watch) run(d host.Disk, stores [2][]probe) {
	w.anchors.place(d)
	if text, err := d.Read(journal.SpareName); w.anchors.placed && len(text) == 0 && pages.Failure(err) == nil {
		_ = d.Replace(journal.SpareName, journal.Mark{}.Text()) // the next look tries again
	}
	for _, probes := range stores {
		for i := range probes {
			p := &probes[i]
			var err error
			p.found, err = w.reader.Probe(d, p.File, p.Size, 0)
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				p.found = pages.Altered
			}
		}
	}
}

func (k *Keeper) judge(stores [2][]probe) {
	for _, name := range append(k.watch.anchors.lost, k.Journal.Damaged(), k.Results.Damaged()) {
		if name != "" {
			k.Report(name)
		}
	}
	if slices.Contains(k.watch.anchors.lost, results.Dir+"/") {
		k.Results.Doubt()
	}
	k.watch.anchors.lost = nil
	for _, probes := range stores {
		wiped := k.watch.looks == 1 && allBlank(probes)
		for _, p := range probes {
			if p.found != pages.Intact && (p.Own || wiped || p.found == pages.Altered) && p.Kept() {
				k.Report(p.Name)
				p.Abandon()
			}
		}
	}
}

// allBlank reports whether more is blank than power cuts explain. One can leave new files so, and
// those are the oldest in their turn. So this says something only at a start.
func allBlank(probes []probe) bool {
	begun := map[string]bool{}
	for _, p := range probes {
		if p.found != pages.Blank {
			return false
		}
		begun[strings.Split(p.Name, ".")[0]] = true
	}
	return len(begun) >= 3
}

// maxReported bounds the memory of a party whose every file is damaged.
const maxReported = 1 << 14

// Report raises the alarm once for each file, so that it ends though the file stays.
func (k *Keeper) Report(name string) {
	if k.watch.reported[name] {
		return
	}
	if k.watch.reported == nil || len(k.watch.reported) == maxReported {
		k.watch.reported = map[string]bool{}
	}
	k.watch.reported[name] = true
	k.Raise(status.StorageDamaged, name+" was overwritten, damaged or deleted, and not by a crash; other files may be too")
}
