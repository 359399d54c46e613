package marks

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/wal"
)

const (
	// dir is on the log's volume, since a checkpoint waits for it.
	dir, fileKind = wal.Dir + "/marks", "job mark v1"
	// slack is how far a file grows before the next is begun.
	slack = 1 << 20
)

// files has the list on disk, with a page for each entry. A file begins with the whole list, and so makes the earlier ones needless.
type files struct {
	names  []string // the last is being written, once this run has begun one
	begun  int
	taken  uint64 // the place up to which commits have the list
	pages  int    // in that file
	most   int
	staged int64 // its size, which belongs to the commits' jobs
}

func (e *entry) fields(c *codec.Codec) {
	e.Fields(c)
	c.Bool(&e.hearsay)
}

func (k *Keeper) file(name string) pages.File {
	return pages.File{Box: k.Box, Kind: fileKind, Name: name}
}

// read passes over what is damaged or lost, which comes back from the peers.
func (k *Keeper) read() {
	listing, _ := k.Log.Disk().List(dir)
	for _, f := range listing {
		name := dir + "/" + f.Name
		_, err := new(pages.Reader).Scan(k.Log.Disk(), k.file(name), f.Size, 0, func(_ int64, text []byte) error {
			if e := (entry{}); codec.Decode(text, e.fields) == nil {
				k.list.catchUp(e)
			}
			return nil
		})
		if err == nil {
			k.names = append(k.names, name)
		}
	}
}

// saving is the keeper's part of one commit.
type saving struct {
	*Keeper
	name     string
	entries  []*entry
	place    uint64
	afresh   bool
	needless []string
}

func (k *Keeper) takeUnsaved() wal.Write {
	// pageBytes is about what an entry takes.
	const pageBytes = 200
	if k.taken == k.list.last {
		return nil
	}
	s := &saving{Keeper: k, place: k.list.last, afresh: k.pages >= k.most}
	if s.afresh {
		k.begun++
		s.needless, k.names = k.names, []string{fmt.Sprintf("%s/%x-%d", dir, k.Self.Incarnation[:], k.begun)}
		k.taken, k.pages, k.most = 0, 0, 2*len(k.list.order)+slack/pageBytes
	}
	s.name, s.entries = k.names[0], slices.Clone(k.list.order.since(k.taken))
	k.taken, k.pages = s.place, k.pages+len(s.entries)
	return s
}

// Stage implements wal.Write.
func (s *saving) Stage(r *wal.Record) {
	if s.afresh {
		s.staged = 0
	}
	for _, e := range s.entries {
		s.staged = r.Add(s.file(s.name), s.staged, codec.Append(nil, e.fields))
	}
}

// Done implements wal.Write.
func (s *saving) Done() {
	s.saved = s.place
	s.answerAll()
	if len(s.needless) > 0 {
		s.Host.Work(host.IO, func() {
			for _, name := range s.needless {
				_ = s.Log.Disk().Remove(name) // the next run finds one that is left
			}
		}, func() {})
	}
}
