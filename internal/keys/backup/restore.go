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
	"keelway.example/oncesig/internal/keys/store"
)

// Restore is Verify, and also writes to the disk of a stopped party each sound transcript that it lacks,
// with the standing that the backup gives it. If the backup is whole and leaves no label in doubt, it is
// the operator's word that the party has every key (rule 32). One with problems withdraws that word,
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
	c.in.own = files.Read
	if err := files.BeginRestore(wholeAt, slices.Collect(c.ids)); err != nil {
		return nil, err
	}
	report := c.Report
	err := c.saveAll(ctx, files)
	if err == nil && report.Succeeded() {
		err = d.Replace(store.SuccessorFile, report.successor)
	}
	if err == nil && known != nil {
		err = report.settle(ctx, known)
	}
	if len(report.Problems) > 0 {
		err = errors.Join(err, files.Withdraw())
	}
	if err != nil {
		return report, err
	}
	last, err := report.recordStandings(ctx, files)
	if err != nil {
		return report, err
	}
	last.WholeAt = wholeAt
	err = files.EndRestore(last, len(report.Problems) == 0 && report.InDoubt == 0)
	if err != nil || len(report.Problems) > 0 {
		return report, err
	}
	return report, files.FinishRestore()
}

// ids yields those of the runs that the backup should have. A pack whose contents are lost stands for one that no party has.
func (c *check) ids(yield func(ident.Digest) bool) {
	for _, f := range c.files {
		entries := []entry{{id: f.id}}
		if f.packed {
			x, err := c.in.operator.readContents(c.in.backup, f.fileName)
			if err != nil {
				x = c.in.operator.readPack(c.in.backup, f.fileName).contents
			}
			if x != nil {
				entries = x.entries
			}
		}
		for _, e := range entries {
			if !yield(e.id) {
				return
			}
		}
	}
}

// saveAll writes the sound transcripts that the party lacks, many with each sync.
func (c *check) saveAll(ctx context.Context, files *store.Files) error {
	out := &saver{files: files}
	if err := c.readAll(ctx, out.add); err != nil {
		return err
	}
	err := out.flush()
	c.Written = out.written
	if err != nil || c.ending == nil {
		return err
	}
	// It may have come from the index or the manifest.
	x, err := c.in.check(c.ending.id, c.ending.certificate, false)
	if err != nil {
		return err
	}
	return cmp.Or(out.add(x), out.flush())
}

// standingsAtOnce is how many are recorded with one sync. It is a variable for tests.
var standingsAtOnce = 1 << 16

// recordStandings records most of those that are new to a party, and returns the rest. Rivals
// are all among the rest, since one that was recorded alone would come first when the restore is repeated.
func (r *Report) recordStandings(ctx context.Context, files *store.Files) (rest store.Standings, _ error) {
	party := confirmedIn(files)
	ranks, err := r.ranksOn(ctx, party)
	if err != nil {
		return rest, err
	}
	gathered := 0
	err = r.join(party, func(w *row, own *owned) error {
		if own != nil || !w.has(unstated, confirmed) {
			return nil
		}
		if _, rivalled := ranks[w.id]; rivalled {
			return nil
		}
		if w.has(confirmed) {
			rest.Add(w.id, w.standing.rank())
		} else {
			rest.Presumed = append(rest.Presumed, w.id)
		}
		gathered++
		if gathered%standingsAtOnce > 0 {
			return nil
		}
		some := rest
		rest = store.Standings{}
		return files.EndRestore(some, false)
	})
	for _, id := range slices.SortedFunc(maps.Keys(ranks), compareIDs) {
		rest.Add(id, ranks[id])
	}
	if r.ending != nil {
		rest.Add(r.ending.id, 0)
	}
	return rest, err
}

// saver gathers transcripts into groups.
type saver struct {
	files *store.Files

	mu      sync.Mutex
	group   []*store.Recovered
	keys    int
	written int
}

// add takes a transcript if the party lacks it. It is safe for concurrent use.
func (s *saver) add(x *run) error {
	if x.lacked == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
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
	group = slices.CompactFunc(group, func(a, b *store.Recovered) bool { return a.ID() == b.ID() })
	// Two packs may have the same run, and the other copy may have been saved since this one was checked.
	group = slices.DeleteFunc(group, func(got *store.Recovered) bool {
		_, err := s.files.Read(got.ID())
		return err == nil
	})
	s.written += len(group)
	return s.files.Save(group...)
}
