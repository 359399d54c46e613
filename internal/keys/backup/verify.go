package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
)

// Verify checks that the backup is whole, that all n parties signed each
// transcript, and that the party's own shares in it are right.
func (o Operator) Verify(ctx context.Context, backup fs.FS) (*Report, error) {
	return o.read(ctx, o.takeInventory(backup), o.inspector(backup).file)
}

// read is the one judgement of a backup that verifying and restoring share.
func (o Operator) read(ctx context.Context, inv *inventory, handle func(ident.Digest) outcome) (*Report, error) {
	if len(inv.standings) == 0 {
		return nil, fmt.Errorf("%w: %w", ErrNoBackup, cmp.Or(errors.Join(inv.problems...), errors.New("its index lists nothing")))
	}
	report, err := survey(ctx, inv, handle)
	if err != nil {
		return nil, err
	}
	o.conclude(report, inv)
	return report, nil
}

// conclude adds what the index says to a report on the transcripts.
func (o Operator) conclude(r *Report, inv *inventory) {
	r.Problems = append(r.Problems, inv.problems...)
	r.successor = inv.successor
	if inv.index != nil {
		r.Exporter = inv.index.party
		r.Exported = time.Unix(inv.index.unix, 0)
	}
	r.describe()
	o.judgeHandover(r, inv)
}

// outcome is what became of one transcript.
type outcome struct {
	run     *run
	shares  *store.Recovered
	written bool
	problem error // with this transcript alone
	fatal   error
}

// survey handles an inventory's transcripts on all cores, and adds up their outcomes in order.
func survey(ctx context.Context, inv *inventory, handle func(ident.Digest) outcome) (*Report, error) {
	ids := inv.ids()
	outcomes := make([]outcome, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range ids {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			outcomes[i] = handle(id)
			outcomes[i].shares = nil // all of them may not fit in memory
			return outcomes[i].fatal
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r := &Report{standings: inv.standings}
	for _, o := range outcomes {
		if o.problem != nil {
			r.Problems = append(r.Problems, o.problem)
			continue
		}
		o.run.standing = inv.standings[o.run.id]
		r.runs = append(r.runs, o.run)
		r.Keys += len(o.run.keys)
		r.Transcripts++
		if o.written {
			r.Written++
		}
	}
	return r, nil
}

// inspector checks a backup's transcripts for one party. It is safe for concurrent use.
type inspector struct {
	operator Operator
	backup   fs.FS
	roster   *dkg.Roster
	files    *store.Files // on no disk
}

func (o Operator) inspector(backup fs.FS) inspector {
	return inspector{operator: o, backup: backup, roster: o.Manifest.Roster(), files: o.files(nil)}
}

func (in inspector) file(id ident.Digest) outcome {
	name := store.FileName(transcriptDir, id)
	plain, _, err := in.operator.readFile(in.backup, name)
	if err != nil {
		return outcome{problem: err}
	}
	o := in.record(plain)
	switch {
	case o.problem != nil:
		return outcome{problem: fmt.Errorf("%s: %w", name, o.problem)}
	case o.run.id != id:
		return outcome{problem: fmt.Errorf("%s: %w", name, ErrDamaged)}
	}
	return o
}

// record checks an encoded transcript with its certificate.
func (in inspector) record(plain []byte) outcome {
	rec := new(dkg.Record)
	if codec.Decode(plain, rec.Fields) != nil {
		return outcome{problem: ErrDamaged}
	}
	shares, err := in.files.Recover(rec)
	if err != nil {
		return outcome{problem: err}
	}
	t, err := in.roster.Parse(rec.Transcript)
	if err != nil {
		return outcome{problem: err}
	}
	x := &run{id: t.ID, keys: shares.Keys(), made: t.Makes()}
	if t.Closes() {
		x.ending = &ending{id: t.ID, estate: t.Estate.Keys, certificate: plain}
	}
	return outcome{run: x, shares: shares}
}
