package backup

import (
	"context"
	"errors"
	"io/fs"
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
func (o Operator) Restore(ctx context.Context, backup fs.FS, d host.Disk, known []ident.Key) (*Report, error) {
	var wholeAt uint64
	if _, is := o.Manifest.KeyCell(o.Cell); is {
		wholeAt = o.Manifest.Revision
	}
	files := o.files(d)
	inv := o.takeInventory(backup)
	if err := files.BeginRestore(wholeAt, inv.ids()); err != nil {
		return nil, err
	}
	report, err := o.saveAll(ctx, backup, inv, files)
	if err == nil && report.Succeeded() {
		err = d.Replace(store.SuccessorFile, report.successor)
	}
	if err == nil && known != nil {
		err = report.settle(known)
	}
	if report != nil && len(report.Problems) > 0 {
		err = errors.Join(err, files.Withdraw())
	}
	if err != nil {
		return report, err
	}
	standings := store.Standings{WholeAt: wholeAt, Presumed: report.with(unstated)}
	ranks := report.ranksOn(files)
	for _, x := range report.runs {
		if isConfirmed(x) {
			standings.Add(x.id, ranks[x.id])
		}
	}
	if report.ending != nil {
		standings.Add(report.ending.id, 0)
	}
	err = files.EndRestore(standings, len(report.Problems) == 0 && report.InDoubt == 0)
	if err != nil || len(report.Problems) > 0 {
		return report, err
	}
	return report, files.FinishRestore()
}

func (o Operator) files(d host.Disk) *store.Files {
	return store.NewFiles(d, store.NewMember(o.Manifest, o.Secret), o.Secret, o.Cell)
}

// saveAll writes the sound transcripts that the party lacks, many with each sync.
func (o Operator) saveAll(ctx context.Context, backup fs.FS, inv *inventory, files *store.Files) (*Report, error) {
	in := o.inspector(backup)
	out := &saver{files: files}
	report, err := o.read(ctx, inv, func(id ident.Digest) outcome {
		result := in.file(id)
		if result.problem == nil {
			result.written, result.fatal = out.add(result.shares)
		}
		return result
	})
	if err == nil {
		err = out.flush()
	}
	if err != nil || report.ending == nil {
		return report, err
	}
	// It may have come from the index or the manifest.
	if _, err := out.add(in.record(report.ending.certificate).shares); err != nil {
		return report, err
	}
	return report, out.flush()
}

// saver gathers transcripts into groups.
type saver struct {
	files *store.Files

	mu    sync.Mutex
	group []*store.Recovered
	keys  int
}

// add reports whether the party lacked a transcript. It is safe for concurrent use.
func (s *saver) add(got *store.Recovered) (lacked bool, _ error) {
	if _, err := s.files.Read(got.ID()); err == nil {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.group = append(s.group, got)
	s.keys += got.Len()
	if s.keys < dkg.MaxKeys {
		return true, nil
	}
	return true, s.flush()
}

func (s *saver) flush() error {
	group := s.group
	s.group = nil
	s.keys = 0
	slices.SortFunc(group, func(a, b *store.Recovered) int { return compareIDs(a.ID(), b.ID()) }) // so that a small restore is repeatable
	return s.files.Save(group...)
}
