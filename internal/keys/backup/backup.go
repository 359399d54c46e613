// Package backup copies a party's key transcripts to a directory that may be
// stored anywhere, and from which every party can get its own shares back
// (rule 20). A backup holds no nonce, so restoring one cannot cause reuse.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const transcriptDir = "transcripts"

// Reasons why nothing was done.
var (
	ErrNoBackup = errors.New("there is no backup here")
	ErrNoKeys   = errors.New("the party's data directory holds no keys")
)

// Operator is one party, working on a backup.
type Operator struct {
	Manifest *manifest.Manifest
	Secret   *secret.Party
	Cell     ident.Cell
	// Successor is a later epoch that the party has been shown, or nil. A backup keeps
	// it, since a restored party that had forgotten it would make keys again.
	Successor *manifest.Manifest
}

// Load reads a party's manifest and secret, and checks them against each other.
func Load(manifestPath, secretPath string, cell ident.Cell) (o Operator, err error) {
	if o.Manifest, err = manifest.Load(manifestPath); err != nil {
		return o, err
	}
	if o.Secret, err = secret.LoadParty(secretPath); err != nil {
		return o, err
	}
	o.Cell = cell
	return o, o.Secret.Check(o.Manifest)
}

// Report says what a backup holds and what was done with it.
type Report struct {
	Keys        int // in sound transcripts
	Transcripts int // that are sound
	Written     int // transcripts that were added or mended
	// Held describes the keys, except after an export. Those that no client was told of have no label.
	Held []service.KeyInfo
	// InDoubt counts the labels that have several keys, of which none is known to be confirmed.
	InDoubt int
	// Exporter made the last export, at Exported. Both are zero without a sound index.
	Exporter ident.Party
	Exported time.Time
	// Problems lists the files that are missing or unsound. The rest were still used.
	Problems []error

	runs      []*run
	successor []byte
}

// Succeeded reports whether the backup says that its epoch has a successor.
func (r *Report) Succeeded() bool { return len(r.successor) > 0 }

// Export adds to the backup in dir each transcript of the party's data directory
// that it lacks or has damaged. Nothing is ever removed, so an export from a
// party that has lost keys does no harm.
func (o Operator) Export(ctx context.Context, data fs.FS, dir string, now time.Time) (*Report, error) {
	reader, own, unread := store.OpenReader(data, o.Secret, o.Cell)
	if len(own) == 0 {
		return nil, cmp.Or(unread, ErrNoKeys)
	}
	to, err := openDirectory(dir)
	if err != nil {
		return nil, err
	}
	backup, report := os.DirFS(dir), &Report{Exporter: o.Secret.Number, Exported: now}
	inv := o.takeInventory(backup)
	if errors.Is(inv.err, ErrCluster) || errors.Is(inv.err, ErrVersion) {
		return nil, fmt.Errorf("%w; export to another directory", inv.err)
	}
	standings := inv.standings
	for _, id := range own {
		standings[id] = updated(standings[id], standingAt(reader, id))
	}
	ids, err := withFiles(backup, inv.listed())
	if err != nil {
		return nil, err
	}
	roster := o.Manifest.Roster()
	err = report.each(ctx, ids, standings, func(id ident.Digest) outcome { return o.exportOne(reader, roster, to, id) })
	if err != nil {
		return nil, err
	}
	// A log that cannot be read matters only until the party has fetched its keys again.
	if unread != nil && (len(report.Problems) > 0 || reader.Known == 0) {
		report.Problems = append(report.Problems, unread)
	}
	report.Problems = append(report.Problems, o.stillUnread(backup, inv)...)
	if report.successor = inv.successor; o.Successor != nil {
		report.successor = o.Successor.Bytes()
	}
	// The index goes last, so that an interrupted export leaves a sound backup.
	return report, o.replaceIndex(to, inv, o.newIndex(ids, standings, report.successor, now))
}

func (o Operator) exportOne(reader *store.Reader, roster *dkg.Roster, to directory, id ident.Digest) outcome {
	count := func(rec *dkg.Record, err error) outcome {
		var t *dkg.Transcript
		if err == nil {
			t, err = roster.Verify(dkg.Stored, rec)
		}
		if err != nil {
			return outcome{problem: err}
		}
		return outcome{keys: len(t.Labels)}
	}
	old := count(o.readRecord(os.DirFS(to.path), roster, id))
	if old.problem == nil {
		to.share(store.FileName(transcriptDir, id))
		return old
	}
	rec, err := reader.Read(id)
	fresh := count(rec, err)
	if fresh.problem != nil {
		return outcome{problem: fmt.Errorf("%w; and on the party's disk: %w", old.problem, fresh.problem)}
	}
	fresh.written, fresh.fatal = true, o.writeFile(to, store.FileName(transcriptDir, id), codec.Append(nil, rec.Fields))
	return fresh
}

// Verify checks that the backup is whole, that all n parties signed each
// transcript, and that the party's own shares in it are right.
func (o Operator) Verify(ctx context.Context, backup fs.FS) (*Report, error) {
	files := o.files(nil)
	return o.recoverAll(ctx, backup, files, func(ident.Digest, *store.Recovered) (bool, error) { return false, nil })
}

func (o Operator) recoverAll(ctx context.Context, backup fs.FS, files *store.Files,
	keep func(ident.Digest, *store.Recovered) (written bool, err error),
) (*Report, error) {
	report, roster := new(Report), o.Manifest.Roster()
	inv := o.takeInventory(backup)
	if report.Problems, report.successor = inv.problems, inv.successor; inv.err == nil {
		report.Exporter, report.Exported = inv.party, time.Unix(inv.unix, 0)
	} else {
		report.Problems = append(report.Problems, fmt.Errorf("%w (so missing files may go unnoticed)", inv.err))
	}
	ids, err := withFiles(backup, inv.listed())
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%w: %w", ErrNoBackup, inv.err)
	}
	defer report.describe()
	return report, report.each(ctx, ids, inv.standings, func(id ident.Digest) outcome {
		rec, err := o.readRecord(backup, roster, id)
		if err != nil {
			return outcome{problem: err}
		}
		got, err := files.Recover(rec)
		if err != nil {
			return outcome{problem: fmt.Errorf("%s: %w", store.FileName(transcriptDir, id), err)}
		}
		written, err := keep(id, got)
		return outcome{keys: got.Len(), held: got.Keys(), written: written, fatal: err}
	})
}

// withFiles returns ids and those of the backup's files, once each and in order.
func withFiles(backup fs.FS, ids []ident.Digest) ([]ident.Digest, error) {
	present, err := store.ListIDs(backup, transcriptDir)
	ids = append(present, ids...)
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids), err
}

func compareIDs(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) }

// outcome is what became of one transcript.
type outcome struct {
	keys    int
	held    []service.KeyInfo
	written bool
	problem error // with this transcript alone
	fatal   error
}

// each handles transcripts on all cores, and adds up their outcomes in order.
func (r *Report) each(ctx context.Context, ids []ident.Digest, standings map[ident.Digest]standing, handle func(ident.Digest) outcome) error {
	outcomes := make([]outcome, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range ids {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			outcomes[i] = handle(id)
			return outcomes[i].fatal
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, o := range outcomes {
		if o.problem != nil {
			r.Problems = append(r.Problems, o.problem)
			continue
		}
		r.Keys, r.Transcripts, r.runs = r.Keys+o.keys, r.Transcripts+1, append(r.runs, &run{ids[i], standings[ids[i]], o.held})
		if o.written {
			r.Written++
		}
	}
	return nil
}

func (o Operator) readRecord(backup fs.FS, roster *dkg.Roster, id ident.Digest) (*dkg.Record, error) {
	name := store.FileName(transcriptDir, id)
	plain, _, err := o.readFile(backup, name)
	if err != nil {
		return nil, err
	}
	rec := new(dkg.Record)
	if codec.Decode(plain, rec.Fields) != nil || roster.Identify(rec.Transcript) != id {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return rec, nil
}

func (o Operator) readFile(backup fs.FS, name string) (_ []byte, version int, _ error) {
	if info, err := fs.Stat(backup, name); err == nil && (info.Size() > maxEnvelope || !info.Mode().IsRegular()) {
		return nil, 0, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	file, err := fs.ReadFile(backup, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	if err != nil {
		return nil, 0, err
	}
	plain, version, err := disclose(o.Secret, name, file)
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", name, err)
	}
	return plain, version, nil
}

func (o Operator) writeFile(to directory, name string, plain []byte) error {
	file, err := enclose(o.Manifest, name, versionOf(name), plain)
	if err != nil {
		return err
	}
	return to.write(name, file)
}
