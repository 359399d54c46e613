package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Restore is Verify, and also writes to the disk of a stopped party each freeze and sound transcript that it lacks,
// with the standing that the backup gives it. If the backup is whole and leaves no label in doubt, it is
// the operator's word that the party has every key (rule 32). One with problems or doubts withdraws that word,
// until a restore succeeds. It may be interrupted and repeated.
//
// known, unless it is nil, is the keys that clients were given. It settles what the backup does not say.
func (o Operator) Restore(ctx context.Context, backup fs.FS, d host.Disk, known *KeyList) (*Report, error) {
	var wholeAt uint64
	if _, is := o.Manifest.KeyCell(o.Cell); is {
		wholeAt = o.Manifest.Revision
	}
	files := o.files(d)
	c := o.newCheck(backup)
	if err := c.restoreFreezes(d); err != nil { // first, so that no key comes back thawed
		return nil, err
	}
	copies, err := c.plan()
	if err != nil {
		return nil, err
	}
	held, err := files.BeginRestore(wholeAt, copies.ids)
	if err := cmp.Or(err, copies.sorted.Err()); err != nil {
		return nil, err
	}
	copies.sorted.Close()
	c.in.own = held.Read
	report := c.Report
	err = c.saveAll(ctx, files, copies)
	if err == nil && o.predatesCell(c.revision) && o.AwaitTwin != nil {
		err = o.AwaitTwin(d)
	}
	if err == nil && report.Succeeded() {
		err = d.Replace(store.SuccessorFile, report.successor)
	}
	if err == nil && known != nil {
		err = report.settle(ctx, known)
	}
	faulty := len(report.Problems) > 0 || len(doubts(backup)) > 0
	if faulty {
		err = errors.Join(err, files.Withdraw())
	}
	if err != nil {
		return report, err
	}
	last, err := report.recordStandings(ctx, files, standingsOf(held))
	if err != nil {
		return report, err
	}
	last.WholeAt = wholeAt
	err = files.EndRestore(last, !faulty && report.InDoubt == 0)
	if err != nil || faulty {
		return report, err
	}
	return report, files.FinishRestore()
}

// predatesCell reports whether keys that were made under a revision leave it open that the older cells have never heard of the party's.
func (o Operator) predatesCell(revision uint64) bool {
	since, _ := o.Manifest.ListedSince(o.Cell)
	return revision < since && slices.ContainsFunc(o.Manifest.Cells, func(other manifest.Cell) bool {
		otherSince, _ := o.Manifest.ListedSince(other.Number)
		return otherSince < since
	})
}

func (c *check) restoreFreezes(d host.Disk) (err error) {
	o := c.in.operator
	if c.frozen, err = o.ownFreezes(); err != nil {
		return err
	}
	return c.frozen.merge(c.in.backup, c.inv, func(records [][]byte) error { return o.AddFreezes(d, records) })
}

// plan is the copies of runs that a backup should have, by its names and contents alone.
type plan struct {
	sorted spill.Sorter // IDs and places
	spare  [][]bool     // by place: an earlier copy has the same run
}

// plan lets a pack whose contents are lost stand for a run that no party has.
func (c *check) plan() (*plan, error) {
	p := &plan{spare: make([][]bool, len(c.files))}
	for _, f := range c.files {
		entries := c.in.entries(f.fileName)
		p.spare[f.number] = make([]bool, len(entries))
		for i, e := range entries {
			p.sorted.Add(place{f.number, i}.append(e.id[:]))
		}
	}
	var last ident.Digest
	for record := range p.sorted.All() {
		at := placeAt(record[idBytes:])
		p.spare[at.file][at.entry] = ident.Digest(record) == last
		last = ident.Digest(record)
	}
	return p, p.sorted.Err()
}

func (p *plan) ids(yield func(ident.Digest) bool) {
	for record := range p.sorted.All() {
		if !yield(ident.Digest(record)) {
			return
		}
	}
}

func (p *plan) isSpare(at place) bool {
	return at.entry < len(p.spare[at.file]) && p.spare[at.file][at.entry]
}

// saveAll writes the sound transcripts that the party lacks, once each, and many with each sync.
func (c *check) saveAll(ctx context.Context, files *store.Files, copies *plan) error {
	out := &saver{files: files, lastID: c.inv.last}
	err := c.readAll(ctx, func(x *run) error {
		if copies.isSpare(x.at) {
			return nil
		}
		return out.add(x)
	})
	if err != nil {
		return err
	}
	// A spare copy still counts as sound only if those before it are not.
	err = c.reread(ctx, workers(), copies.isSpare, func(x *run) error {
		if err := c.in.prove(x); err != nil {
			return err
		}
		return out.add(x)
	})
	err = cmp.Or(err, out.flush())
	c.Written, c.revision = out.written+len(out.last), out.revision
	if err == nil && c.ending != nil && !slices.ContainsFunc(c.files, c.ending.isIn) { // it has come from the index or the manifest
		var x *run
		if x, err = c.in.check(c.ending.id, c.ending.certificate, false); err == nil {
			err = cmp.Or(out.add(x), out.flush())
		}
	}
	return cmp.Or(err, files.Save(out.last...))
}

// standingsAtOnce is how many are recorded with one sync. It is a variable for tests.
var standingsAtOnce = 1 << 16

// recordStandings records most of those that are new to a party, and returns the rest. Rivals
// are all among the rest, since one that was recorded alone would come first when the restore is repeated.
func (r *Report) recordStandings(ctx context.Context, files *store.Files, party Holding) (rest store.Standings, _ error) {
	ranks, err := r.ranksOn(ctx, party)
	if err != nil {
		return rest, err
	}
	unrecorded := r.ending
	err = r.join(party, func(w *row, own *owned) error {
		recorded := own != nil && own.standing >= confirmed
		if recorded && r.ending != nil && own.id == r.ending.id {
			unrecorded = nil
		}
		if recorded || !w.has(unstated, confirmed) {
			return nil
		}
		if _, rivalled := ranks[w.id]; rivalled {
			return nil
		}
		if w.has(confirmed) {
			rest.Add(w.id, w.standing.rank())
		} else if own == nil {
			rest.Presumed = append(rest.Presumed, w.id)
		}
		if len(rest.Confirmed)+len(rest.Junior)+len(rest.Presumed) < standingsAtOnce {
			return nil
		}
		some := rest
		rest = store.Standings{}
		return files.Record(some)
	})
	for _, id := range slices.SortedFunc(maps.Keys(ranks), compareIDs) {
		rest.Add(id, ranks[id])
	}
	if unrecorded != nil {
		rest.Add(unrecorded.id, 0)
	}
	return rest, err
}

// saver gathers transcripts into groups.
type saver struct {
	files  *store.Files
	lastID ident.Digest

	mu       sync.Mutex
	group    []*store.Recovered
	last     []*store.Recovered // kept back, since the party's tally must name it (rule 41)
	keys     int
	written  int
	revision uint64 // the latest of any transcript, lacked or not
}

// add takes a transcript if the party lacks it. It is safe for concurrent use.
func (s *saver) add(x *run) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.revision = max(s.revision, x.transcript.Revision); x.lacked == nil {
		return nil
	}
	if x.id == s.lastID {
		s.last = append(s.last, x.lacked)
		return nil
	}
	s.group = append(s.group, x.lacked)
	s.keys += x.len()
	if s.keys < dkg.MaxKeys {
		return nil
	}
	return s.flush()
}

func (s *saver) flush() error {
	group := s.group
	s.group = nil
	s.keys = 0
	slices.SortFunc(group, func(a, b *store.Recovered) int { return compareIDs(a.ID(), b.ID()) }) // so that a small restore is repeatable
	s.written += len(group)
	return s.files.Save(group...)
}
