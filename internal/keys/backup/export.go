package backup

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/spill"
)

// maxLost bounds the transcripts that an export lists as missing because its party has lost them.
const maxLost = 1 << 16

// Export adds to the backup in dir each transcript of the party's data directory that it lacks or has
// damaged. No transcript is ever removed, so an export from a party that has lost keys does no harm.
// It reads back what it writes, and judges the backup as [Operator.Verify] does. One that is interrupted keeps its files.
func (o Operator) Export(ctx context.Context, data fs.FS, dir string, now time.Time) (*Report, error) {
	own, unread := o.Survey(data)
	if own.Len() == 0 {
		return nil, cmp.Or(unread, ErrNoKeys)
	}
	e := &export{check: o.newCheck(os.DirFS(dir))}
	e.in.own = own.reader.Read
	if err := e.inv.mayReplace(); err != nil {
		return nil, fmt.Errorf("%w; export to another directory", err)
	}
	var err error
	e.to, err = openDirectory(dir)
	if err != nil {
		return nil, err
	}
	if err := e.noteDoubt(own); err != nil {
		return nil, err
	}
	if err := e.frozen.export(e.to, e.inv); err != nil { // first, so that an interrupted export leaves no key thawed
		return nil, err
	}
	if err := e.update(ctx, own); err != nil {
		return nil, err
	}
	// A log that cannot be read matters only until the party has fetched its keys again.
	if unread != nil && (len(e.Problems) > 0 || own.reader.Known == 0) {
		e.Problems = append(e.Problems, unread)
	}
	if o.Successor != nil {
		e.inv.successor = o.Successor.Bytes()
	}
	if end := e.ownEnding(); end != nil {
		e.inv.ending = end.certificate
	}
	if err := e.takeCensus(ctx); err != nil {
		return nil, err
	}
	e.Problems = append(e.Problems, e.frozen.problems(e.inv)...)
	// The index goes last, so that an interrupted export leaves a sound backup.
	e.inv.inherited = e.inherited
	if err := o.replaceIndex(e.to, e.inv, o.newIndex(e.inv, e.files, now)); err != nil {
		return nil, err
	}
	e.inv = o.takeInventory(e.in.backup)
	return e.Report, e.conclude(ctx)
}

type export struct {
	*check
	to directory
	mu sync.Mutex // for files and Written
}

// update brings the files of transcripts up to date with a party.
func (e *export) update(ctx context.Context, own Holding) error {
	if err := e.mendAll(ctx); err != nil {
		return err
	}
	// Each record is an ID, and a further byte if a damaged pack lists it.
	var wanted spill.Sorter
	defer wanted.Close()
	alone := func(at place) bool { return !e.files[at.file].packed }
	last, ahead, behind := own.reader.Last, false, false
	err := e.join(own, func(w *row, own *owned) error {
		switch {
		case own == nil:
			behind = behind || w.id == e.inv.last
		case w == nil:
			ahead = ahead || own.id == last
			wanted.Add(own.id[:])
		case !w.sound && !slices.ContainsFunc(w.copies, alone):
			wanted.Add(append(own.id[:], 0))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if ahead || !behind { // or else the party has only lost runs
		e.inv.last = cmp.Or(last, e.inv.last)
	}
	if err := e.addAll(ctx, &wanted); err != nil {
		return err
	}
	e.gatherProblems()
	return e.count(own)
}

// packer gathers new runs into files.
type packer struct {
	*export
	perFile, total int

	mu         sync.Mutex
	runs       []*run
	bytes      int
	done, lost int
}

func (e *export) addAll(ctx context.Context, wanted *spill.Sorter) error {
	p := &packer{export: e, perFile: runsPerFile(e.copies.Len() + wanted.Len()), total: wanted.Len()}
	group, running := errgroup.WithContext(ctx)
	queue := wanted.Cursor()
	for range workers() {
		group.Go(func() error {
			for running.Err() == nil {
				record := p.next(queue)
				if record == nil {
					break
				}
				if err := p.add(ident.Digest(record), len(record) > idBytes); err != nil {
					return err
				}
			}
			return running.Err()
		})
	}
	if err := cmp.Or(group.Wait(), wanted.Err()); err != nil {
		return err
	}
	if p.lost > maxLost {
		e.Problems = append(e.Problems, fmt.Errorf("the party has lost %d more transcripts than are named here", p.lost-maxLost))
	}
	return p.write(p.runs)
}

// next returns nil once the queue is empty.
func (p *packer) next(queue *spill.Cursor) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !queue.Valid() {
		return nil
	}
	defer queue.Next()
	p.done++
	p.in.operator.progress("exporting transcripts", p.done, p.total)
	return slices.Clone(queue.Record())
}

func (p *packer) add(id ident.Digest, listed bool) error {
	x, err := p.in.fetch(id)
	switch {
	case err == nil:
		return p.write(p.gather(x))
	case listed:
		return nil
	}
	p.mu.Lock()
	p.lost++
	lost := p.lost
	p.mu.Unlock()
	if lost > maxLost {
		return nil
	}
	// The index will list it, so the backup is not whole until some export has it.
	return p.mendAlone(p.newFile(fileName{id: id}))
}

// gather returns the runs of a file, once there are enough.
func (p *packer) gather(x *run) (full []*run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.runs = append(p.runs, x)
	p.bytes += len(x.record)
	if len(p.runs) < p.perFile && p.bytes < packBytes {
		return nil
	}
	full = p.runs
	p.runs = nil
	p.bytes = 0
	return full
}

func (p *packer) write(runs []*run) error {
	switch {
	case len(runs) == 0:
		return nil
	case p.perFile == 1:
		return p.writeAlone(p.newFile(fileName{id: runs[0].id}), runs[0])
	}
	x, body := newPack(runs)
	return p.writePack(p.newFile(x.name()), x, body, len(runs))
}

func (e *export) newFile(name fileName) *file {
	e.mu.Lock()
	defer e.mu.Unlock()
	f := &file{fileName: name, number: len(e.files)}
	e.files = append(e.files, f)
	return f
}

func (e *export) writeAlone(f *file, x *run) error {
	if err := e.in.operator.writeFile(e.to, f.path(), x.record); err != nil {
		return err
	}
	e.readBack(f, 1)
	return nil
}

func (e *export) writePack(f *file, x *contents, body []byte, written int) error {
	if err := x.write(e.to, e.in.operator.Manifest, body); err != nil {
		return err
	}
	e.readBack(f, written)
	return nil
}

func (e *export) readBack(f *file, written int) {
	f.listedBy = e.inv.sound + 1
	look := e.look(f)
	found, _ := e.read(f, true, nil)
	e.acceptAs(f, found, look)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Written += written
}

// takeCensus reads as few keys as it can. A label is in doubt only if two runs that are not confirmed
// have it. Inherited keys need no new count while no file is lost and the last count was enough.
func (e *export) takeCensus(ctx context.Context) error {
	add := func(x *run) error {
		e.census.add(x)
		return nil
	}
	sure := func(at place) bool { return *e.standing(at) >= confirmed }
	if err := e.reread(ctx, workers(), func(at place) bool { return !sure(at) }, add); err != nil {
		return err
	}
	if len(e.Problems) == 0 {
		e.inherited = e.inv.inherited
	}
	contested, err := e.census.contested()
	if err != nil || len(contested) == 0 && e.uninherited() == 0 {
		return err
	}
	if err := e.reread(ctx, workers(), sure, add); err != nil {
		return err
	}
	return e.countInherited()
}
