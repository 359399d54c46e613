package backup

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
)

// Export adds to the backup in dir each transcript of the party's data directory that it lacks or has
// damaged. No transcript is ever removed, so an export from a party that has lost keys does no harm.
// It reads back what it writes, with the checks of [Operator.Verify], so the two find the same problems.
func (o Operator) Export(ctx context.Context, data fs.FS, dir string, now time.Time) (*Report, error) {
	reader, own, unread := store.OpenReader(data, o.Secret, o.Cell)
	if len(own) == 0 {
		return nil, cmp.Or(unread, ErrNoKeys)
	}
	backup := os.DirFS(dir)
	inv := o.takeInventory(backup)
	if err := inv.mayReplace(); err != nil {
		return nil, fmt.Errorf("%w; export to another directory", err)
	}
	to, err := openDirectory(dir)
	if err != nil {
		return nil, err
	}
	for _, id := range own {
		inv.update(id, standingAt(reader, id))
	}
	if o.Successor != nil {
		inv.successor = o.Successor.Bytes()
	}
	in := o.inspector(backup)
	report, err := survey(ctx, inv, func(id ident.Digest) outcome { return o.exportOne(reader, in, to, id) })
	if err != nil {
		return nil, err
	}
	// A log that cannot be read matters only until the party has fetched its keys again.
	if unread != nil && (len(report.Problems) > 0 || reader.Known == 0) {
		report.Problems = append(report.Problems, unread)
	}
	if end := o.ending(report, inv); end != nil {
		inv.ending = end.certificate
	}
	// The index goes last, so that an interrupted export leaves a sound backup.
	if err := o.replaceIndex(to, inv, o.newIndex(inv, now)); err != nil {
		return nil, err
	}
	o.conclude(report, o.takeInventory(backup))
	return report, nil
}

func (o Operator) exportOne(reader *store.Reader, in inspector, to directory, id ident.Digest) outcome {
	name := store.FileName(transcriptDir, id)
	old := in.file(id)
	if old.problem == nil {
		to.share(name)
		return old
	}
	rec, err := reader.Read(id)
	if err == nil {
		_, err = in.roster.Verify(dkg.Stored, rec)
	}
	if err != nil {
		return outcome{problem: fmt.Errorf("%w; and on the party's disk: %w", old.problem, err)}
	}
	if err := o.writeFile(to, name, codec.Append(nil, rec.Fields)); err != nil {
		return outcome{fatal: err}
	}
	fresh := in.file(id)
	fresh.written = true
	return fresh
}
