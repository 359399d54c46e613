package oncall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/party/freezes"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// LoadOperator readies a party's operator to work on backups. To the host's manifest it
// adds the revisions and later epochs in the party's data directory, as the next start will.
func LoadOperator(cfg *config.Party, read func(path string) (*secret.Party, error)) (o backup.Operator, history manifest.History, err error) {
	if o, err = backup.LoadWith(read, cfg.Manifest, cfg.Secret, cfg.Cell); err != nil {
		return o, history, err
	}
	history = manifest.NewHistory(o.Manifest)
	for _, m := range party.StoredManifests(os.DirFS(cfg.DataDir), o.Secret, o.Cell) {
		history, _ = history.With(m)
	}
	o.Manifest, o.Successor = history.Latest(), history.Successor()
	box := seal.NewBox(o.Secret.Sealing(), o.Secret.Number, o.Cell)
	o.StoredFreezes = func(visit func([]byte) error) error { return freezes.Stored(cfg.DataDir, box, visit) }
	o.AddFreezes = func(d host.Disk, records [][]byte) error { return freezes.Add(d, box, records) }
	o.AwaitTwin = func(d host.Disk) error { return freezes.AwaitTwin(d, box) }
	return o, history, nil
}

// CheckFreezes fails if a data directory may have lost freezes. It is for a party whose word cannot be had.
func CheckFreezes(o backup.Operator, dataDir string) error {
	return cmp.Or(disk.CheckMounts(dataDir, freezes.Dir), freezes.Intact(dataDir, seal.NewBox(o.Secret.Sealing(), o.Secret.Number, o.Cell)))
}

// Holding is what a party had at some time, which a backup should have too.
type Holding struct {
	Party *status.Party // nil if it did not answer

	operator backup.Operator
	cfg      *config.Party
	gone     []int // parties, for good
	stored   backup.Holding
	err      error // why it is not known to have been in step with the others
}

// AskHolding asks an operator's running party, and reads its data directory.
func AskHolding(ctx context.Context, o backup.Operator, cfg *config.Party, gone ...int) *Holding {
	h := &Holding{operator: o, cfg: cfg, gone: gone}
	h.Party, h.err = KeysHeld(ctx, Admin(cfg.Admin), ident.Peer{Cell: o.Cell, Party: o.Secret.Number}, gone...)
	var unread error
	h.stored, unread = o.Survey(os.DirFS(cfg.DataDir))
	if h.err != nil {
		return h
	}
	// A damaged log matters only if it hides something.
	shows := func(shown, held uint64, what string) error {
		if shown >= held {
			return nil
		}
		return errors.Join(fmt.Errorf("%s shows only some of the party's %s; if its files are damaged, restart it", cfg.DataDir, what), unread)
	}
	h.err = cmp.Or(
		shows(uint64(h.stored.Len()), uint64(h.Party.KeyTranscripts), "transcripts"),
		shows(h.stored.Confirmed, h.Party.ConfirmedTranscripts, "confirmations of keys"),
		shows(h.stored.Freezes(), h.Party.FreezeWeight, "freezes"),
	)
	return h
}

// InStep reports whether the party's disk is known to have had all that the others have.
func (h *Holding) InStep() bool { return h.err == nil }

// Compare fails unless a backup and the cluster have the same keys and freezes. A backup outlives
// every disk, so it is also what notices that all the parties have lost some.
func (h *Holding) Compare(ctx context.Context, r *backup.Report) error {
	if h.operator.Successor != nil && !r.Succeeded() {
		return errors.New("the backup does not say that this epoch has a successor, so a party that is restored from it would make keys again; export again")
	}
	difference, err := r.Compare(h.stored)
	if err != nil {
		return err
	}
	if h.err == nil && difference.Lacking+difference.Behind > 0 {
		return fmt.Errorf("the backup lacks keys, or word that they are confirmed: the cluster holds %d in %d transcripts; export again, "+
			"after restarting the party if its files were damaged", h.Party.Keys, h.Party.KeyTranscripts)
	}
	if h.err == nil && difference.FreezesLacking > 0 {
		return fmt.Errorf("the backup lacks %d of the party's freezes and thaws; export again", difference.FreezesLacking)
	}
	if h.err == nil && difference.Beyond+difference.FreezesBeyond > 0 { // they may have been made meanwhile
		*h = *AskHolding(ctx, h.operator, h.cfg, h.gone...)
		difference, err = r.Compare(h.stored)
	}
	switch beyond := difference.Beyond; {
	case err != nil:
		return err
	case h.err != nil && h.Party != nil && beyond > 0:
		return fmt.Errorf("the party lacks %d of the backup's transcripts, so unless another has them the cluster has lost keys; keep this backup; %w", beyond, h.err)
	case h.err != nil:
		return fmt.Errorf("%w: %w", ErrUncompared, h.err)
	case beyond > 0:
		return fmt.Errorf("the cluster has lost keys: no party that is up has %d of the backup's transcripts; "+
			"make no key, keep this backup, and run `oncesig backup restore`", beyond)
	case difference.FreezesBeyond > 0:
		return fmt.Errorf("the cluster has lost %d of the backup's freezes and thaws; keep this backup, and run `oncesig backup restore`", difference.FreezesBeyond)
	}
	return nil
}

// notesWait is for coordinators to link up with a party that has just started, and to see it catch up.
const notesWait = 5 * time.Second

// CompareNotes follows a Compare that has passed. It fails if a coordinator misses keys or freezes, of which neither
// the parties nor a new backup would have a trace. If one must be heard, it also fails if none is (rule 31).
func (h *Holding) CompareNotes(ctx context.Context, mustHear bool) error {
	for deadline, party := time.Now().Add(notesWait), h.Party; ; {
		var err error
		if party.Lost != "" {
			err = fmt.Errorf("%s, so this backup lacks them too; keep your earlier backups, and restore the latest (docs/runbook.md#keys-lost)", party.Lost)
		} else if mustHear && party.Uncompared {
			err = fmt.Errorf("%w: only a coordinator can tell whether every party has lost some, and none that serves this cell is running", ErrUncompared)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
		if party, err = KeysHeld(ctx, Admin(h.cfg.Admin), ident.Peer{Cell: h.operator.Cell, Party: h.operator.Secret.Number}, h.gone...); err != nil {
			return fmt.Errorf("%w: %w", ErrUncompared, err)
		}
	}
}

// ErrUncompared means that the party could not say what a backup should have.
var ErrUncompared = errors.New("the backup may lack keys or freezes")
