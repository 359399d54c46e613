package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// Verify checks that the backup is whole, that all n parties signed each
// transcript, and that the party's own shares in it are right.
func (o Operator) Verify(ctx context.Context, backup fs.FS) (*Report, error) {
	c := o.newCheck(backup)
	if err := c.frozen.merge(backup, c.inv, nil); err != nil {
		return nil, err
	}
	c.proofs = o.openProofs()
	err := c.readAll(ctx, nil)
	c.proofs.close(err == nil)
	if err != nil {
		return nil, err
	}
	return c.Report, nil
}

// check is the one judgement of a backup that exporting, verifying and restoring share.
type check struct {
	*Report
	inv      *inventory
	proofs   *proofs // may be nil
	revision uint64  // the latest that a restore has seen in a transcript
}

func (o Operator) newCheck(backup fs.FS) *check {
	inv := o.takeInventory(backup)
	return &check{Report: &Report{in: o.inspector(backup), files: inv.ordered(), census: newCensus(), frozen: o.newFreezes()}, inv: inv}
}

// readAll reads every transcript, once the freezes have been read. take, if not nil, gets each sound copy of a run, on several goroutines.
func (c *check) readAll(ctx context.Context, take func(*run) error) error {
	if len(c.files) == 0 {
		return fmt.Errorf("%w: %w", ErrNoBackup, cmp.Or(errors.Join(c.inv.problems...), errors.New("its index lists nothing")))
	}
	visit := func(x *run) error {
		if err := x.findKeys(); err != nil {
			return err
		}
		c.census.add(x)
		if take == nil {
			return ctx.Err()
		}
		return cmp.Or(ctx.Err(), take(x))
	}
	err := c.eachFile(ctx, "checking files", workers(), func(f *file) error {
		found, err := c.read(f, false, visit)
		c.accept(f, found)
		return err
	})
	if err != nil {
		return err
	}
	if err := c.count(Holding{}); err != nil {
		return err
	}
	c.gatherProblems()
	c.Problems = append(c.Problems, c.frozen.problems(c.inv)...)
	if err := c.countInherited(); err != nil {
		return err
	}
	return c.conclude(ctx)
}

// finding is what a file was found to hold.
type finding struct {
	entries  []entry
	sound    []bool
	ending   *ending
	problems []error
}

// read checks a file, and visits its sound runs. Its error is visit's.
// proven says that the party has checked what the file held when it was written.
func (c *check) read(f *file, proven bool, visit func(*run) error) (finding, error) {
	if f.packed {
		return c.readPack(f, proven, visit)
	}
	found := finding{entries: []entry{{id: f.id}}, sound: []bool{false}}
	record, _, err := c.in.operator.readFile(c.in.backup, f.path())
	if err != nil {
		found.problems = []error{err}
		return found, nil
	}
	digest := sha256.Sum256(record)
	x, err := c.in.check(f.id, record, c.proofs.has(digest))
	if err != nil {
		found.problems = []error{fmt.Errorf("%s: %w", f.path(), err)}
		return found, nil
	}
	c.proofs.add(digest, len(record))
	found.entries[0].keys = x.len()
	err = found.take(place{f.number, 0}, x, visit)
	return found, err
}

func (found *finding) take(at place, x *run, visit func(*run) error) error {
	x.at = at
	found.sound[at.entry] = true
	found.ending = greater(found.ending, x.ending())
	if visit == nil {
		return nil
	}
	return visit(x)
}

func (c *check) readPack(f *file, proven bool, visit func(*run) error) (found finding, _ error) {
	p := c.in.operator.readPack(c.in.backup, f.fileName)
	if p.contents == nil {
		found.problems = []error{p.packErr, fmt.Errorf("%w; without either file no export can tell what is lost, so export to a new directory", p.contentsErr)}
		return found, nil
	}
	found.entries = p.entries
	found.sound = make([]bool, len(p.entries))
	intact := p.intact(p.data)
	proven = intact && (proven || c.proofs.has(f.id))
	unsound := 0
	for i, record := range p.open(p.data, everyEntry) {
		x, err := c.in.check(p.entries[i].id, record, proven)
		if err != nil || x.len() != p.entries[i].keys {
			unsound++
			p.packErr = cmp.Or(p.packErr, fmt.Errorf("%s: %w", f.path(), cmp.Or(err, ErrDamaged)))
			continue
		}
		if err := found.take(place{f.number, i}, x, visit); err != nil {
			return found, err
		}
	}
	if p.packErr != nil {
		found.problems = append(found.problems, fmt.Errorf("%w (%d of its %d transcripts are unsound)", p.packErr, unsound, len(p.entries)))
	} else if intact {
		c.proofs.add(f.id, p.bodyBytes())
	}
	// An export that has not listed its pack may not have written the other file yet.
	if p.contentsErr != nil && (f.listedBy > 0 || !errors.Is(p.contentsErr, fs.ErrNotExist)) {
		found.problems = append(found.problems, p.contentsErr)
	}
	return found, nil
}

// accept makes a finding the last word on a file.
func (r *Report) accept(f *file, found finding) {
	r.enter(f, found.entries...)
	copy(f.sound, found.sound)
	f.ending = found.ending
	f.problems = found.problems
}

func (r *Report) gatherProblems() {
	for _, f := range r.files {
		r.Problems = append(r.Problems, f.problems...)
	}
}

// conclude adds what the index and the census say to a report on the files.
func (c *check) conclude(ctx context.Context) error {
	c.Problems = slices.Concat(c.Problems, c.inv.problems)
	c.successor = c.inv.successor
	if c.inv.index != nil {
		c.Exporter = c.inv.index.party
		c.Exported = time.Unix(c.inv.index.unix, 0)
	}
	c.judgeHandover()
	var err error
	c.contested, err = c.readContested(ctx)
	c.describe()
	return err
}
