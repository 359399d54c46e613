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
	offered, _ := store.ListIDs(backup, transcriptDir) // saveAll reports a backup that cannot be listed
	if err := files.BeginRestore(wholeAt, offered); err != nil {
		return nil, err
	}
	report, err := o.saveAll(ctx, backup, files)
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
	for _, x := range report.runs {
		if isConfirmed(x) {
			standings.Add(x.id, store.Rank(x.standing-confirmed))
		}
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

func (o Operator) saveAll(ctx context.Context, backup fs.FS, files *store.Files) (*Report, error) {
	var mu sync.Mutex
	var group []*store.Recovered
	waiting := 0
	report, err := o.recoverAll(ctx, backup, files, func(id ident.Digest, got *store.Recovered) (bool, error) {
		if _, err := files.Read(id); err == nil {
			return false, nil
		}
		mu.Lock()
		defer mu.Unlock()
		if group, waiting = append(group, got), waiting+got.Len(); waiting < dkg.MaxKeys {
			return true, nil
		}
		full := group
		group, waiting = nil, 0
		return true, files.Save(full...)
	})
	if err != nil {
		return report, err
	}
	slices.SortFunc(group, func(a, b *store.Recovered) int { return compareIDs(a.ID(), b.ID()) }) // so that a small restore is repeatable
	return report, files.Save(group...)
}
