// Package retire checks what rule 24 demands before an epoch is destroyed.
//
// A list of keys has one to a line: its ID alone, or the ID, group and label between tabs. It may be
// UTF-8, or UTF-16 with a byte order mark, with any line ends and with quoted cells.
package retire

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Evidence is the files of one operator, who may be in either epoch or in both.
type Evidence struct {
	Config, Backup string
	Lists          []string
	Sums           []string // each is the SHA-256 of one of the lists, in hex
	Gone           []int    // new parties, for good

	OldConfig, OldBackup, OldAudit string
	OldKeep                        *time.Duration // nil for the old party's retention

	// Twins are the receipts from the operator's other cells.
	Twins []string
	// Receipt, if set, is where to write one, for the check in another cell.
	Receipt string

	// Export, if set, first makes the backups and the audit export, and names them in the evidence.
	Export func(*Evidence) error

	Progress func(doing string, done, total int) // may be nil
}

// Item is one condition, and why it is not met.
type Item struct {
	Claim   string
	Missing error
}

// side is the operator's party in one epoch.
type side struct {
	backup.Operator
	cfg     config.Party
	inForce *manifest.Manifest // which may be later than the host's file
	holding *oncall.Holding    // of a successor's party

	// What an old party has, which need not be running.
	stored backup.Holding
	unread error
}

func load(path string) (s *side, err error) {
	if path == "" {
		return nil, nil
	}
	s = new(side)
	if err := config.Load(path, &s.cfg); err != nil {
		return nil, err
	}
	var history manifest.History
	if s.Operator, history, err = oncall.LoadOperator(&s.cfg, secret.LoadPartyClearOrSealed); err != nil {
		return nil, err
	}
	s.inForce = history.InForce()
	return s, nil
}

// Check returns an error only if the operator's own files cannot be read or written.
func Check(ctx context.Context, x Evidence, now time.Time) ([]Item, error) {
	next, nextErr := load(x.Config)
	old, oldErr := load(x.OldConfig)
	switch err := errors.Join(nextErr, oldErr); {
	case err != nil:
		return nil, err
	case next != nil && next.Manifest.Predecessor == nil:
		return nil, fmt.Errorf("%s is not of a successor's party", x.Config)
	case next != nil && old != nil && !next.Manifest.Predecessor.Descends(old.Manifest):
		return nil, fmt.Errorf("%s is not of a successor to the epoch of %s", x.Config, x.OldConfig)
	case next == nil && (x.Backup != "" || len(x.Lists) > 0):
		return nil, errors.New("--backup and --keys go with --config")
	case old == nil && (x.OldBackup != "" || x.OldAudit != ""):
		return nil, errors.New("--old-backup and --old-audit go with --old-config")
	}
	// These come first, so that keys and freezes that are made meanwhile do not count against the backups.
	if old != nil {
		old.stored, old.unread = old.Survey(os.DirFS(old.cfg.DataDir))
	}
	if next != nil {
		next.holding = oncall.AskHolding(ctx, next.Operator, &next.cfg, x.Gone...)
	}
	if x.Export != nil {
		if err := x.Export(&x); err != nil {
			return nil, fmt.Errorf("do not retire the old epoch: an export failed: %w", err)
		}
	}
	items, sides := x.checkHere(ctx, next, old, now), slices.DeleteFunc([]*side{old, next}, func(s *side) bool { return s == nil })
	if x.Receipt != "" {
		return items, writeReceipt(x.Receipt, items, sides, now)
	}
	others, err := checkTwins(x.Twins, sides, now)
	return append(items, others...), err
}

// checkHere looks at the parties on this host. Either may be nil.
func (x Evidence) checkHere(ctx context.Context, next, old *side, now time.Time) (items []Item) {
	add := func(claim string, missing error) { items = append(items, Item{claim, missing}) }

	var left contents
	var leftErr error
	if old != nil {
		left, leftErr = x.verify(ctx, old, x.OldBackup, "--old-backup", old.covered)
		add("the old backup is sound, and has all that the old party has", leftErr)
		add("the old party's audit record is exported", old.exported(ctx, x.OldAudit))
		add("the old party's results have expired", old.quiet(x.OldKeep, now))
	}
	if next == nil {
		return items
	}
	if old != nil {
		add("the successor undoes no change to the old epoch", next.inForce.Upholds(old.inForce))
	}
	unready := oncall.Admin(next.cfg.Admin).PartyReady(ctx)
	add("the handover has ended, and the new party is ready", unready)
	running, err := oncall.Admin(next.cfg.Admin).Party(ctx)
	add("the new policy keeps the old epoch's revocations", cmp.Or(err, oncall.KeepsRevocations(&running)))
	compare := next.covered
	if unready == nil { // the lists are compared with the backup, so the party must have all of that
		compare = func(ctx context.Context, r *backup.Report) error {
			if err := next.holding.Compare(ctx, r); err != nil {
				return err
			}
			return next.holding.CompareNotes(ctx, false)
		}
	}
	held, err := x.verify(ctx, next, x.Backup, "--backup", compare)
	add("the new backup is sound, and has just what the new party has", err)
	if old != nil {
		add(fmt.Sprintf("it has the %d keys of the old backup, and its freezes", left.Len()), cmp.Or(leftErr, inherits(held.KeyList, left.KeyList), inheritsFreezes(held, left)))
	}
	if len(x.Lists) == 0 {
		add("it has the keys that clients know", errors.New("give each client's list with --keys"))
	}
	read := map[string]bool{}
	for _, path := range x.Lists {
		sum := sha256.New()
		listed, readErr := readList(path, sum)
		read[hex.EncodeToString(sum.Sum(nil))] = true
		unlabelled, err := holds(held.KeyList, listed)
		add(fmt.Sprintf("it has the %d keys of %s", listed.Len(), path), cmp.Or(readErr, err))
		listed.Close()
		for _, key := range unlabelled {
			add(fmt.Sprintf("key %v signs by its ID alone, since label %q of group %q has stayed with another key of that list", key.ID, key.Label, key.Group), nil)
		}
	}
	for _, sum := range x.Sums {
		var missing error
		if !read[strings.ToLower(strings.TrimSpace(sum))] {
			missing = errors.New("none of the --keys files has it; get the list again from its client")
		}
		add(fmt.Sprintf("a list has the confirmed checksum %.64q", sum), missing)
	}
	return items
}

// contents is what could be read of a backup.
type contents struct {
	*backup.KeyList
	report *backup.Report // or nil
}

// verify returns the keys of a backup, or as many as it could read.
func (x Evidence) verify(ctx context.Context, s *side, dir, flag string, compare func(context.Context, *backup.Report) error) (contents, error) {
	if dir == "" {
		return contents{KeyList: new(backup.KeyList)}, fmt.Errorf("give %s", flag)
	}
	s.Progress = x.Progress
	s.Checkpoint = s.CheckpointFor(dir)
	report, err := s.Verify(ctx, os.DirFS(dir))
	if err != nil {
		return contents{KeyList: new(backup.KeyList)}, err
	}
	held, readErr := report.Held(ctx)
	return contents{held, report}, cmp.Or(errors.Join(report.Problems...), readErr, report.Err(), report.Short(), compare(ctx, report))
}

// covered fails unless a backup has all that was in an old party's data directory.
func (s *side) covered(_ context.Context, report *backup.Report) error {
	own, err := s.stored, s.unread
	difference, compareErr := report.Compare(own)
	if difference.Lacking > 0 {
		err = fmt.Errorf("it lacks %d transcripts; run `oncesig backup export`", difference.Lacking)
	} else if difference.FreezesLacking > 0 {
		err = fmt.Errorf("it lacks %d freezes and thaws; run `oncesig backup export`", difference.FreezesLacking)
	} else if err == nil && own.Len() == 0 { // its volume may only be unmounted
		err = fmt.Errorf("%w: %s", backup.ErrNoKeys, s.cfg.DataDir)
	}
	return cmp.Or(compareErr, err, oncall.CheckFreezes(s.Operator, s.cfg.DataDir))
}

const handOverAgain = "restore the old backup to an old party, run `oncesig succession run` again, and export"

// shortfall counts the keys that a successor does not have as it should.
type shortfall struct {
	keys    int
	example service.KeyInfo
}

func (s *shortfall) add(key service.KeyInfo) {
	if s.keys == 0 {
		s.example = key
	}
	s.keys++
}

func (s *shortfall) err() error {
	if s.keys == 0 {
		return nil
	}
	return fmt.Errorf("%d are absent or named otherwise, such as %v %q; %s", s.keys, s.example.ID, s.example.Label, handOverAgain)
}

// inherits lets an old key have been handed over without its label, since another key had that (rule 23).
// A client's list is not treated so: a label that a client knows must not have moved.
func inherits(held, left *backup.KeyList) error {
	var lacking shortfall
	for key, got := range left.Beside(held) {
		if got == nil || key.Label != "" && got.Label != "" && *got != key {
			lacking.add(key)
		}
	}
	return cmp.Or(held.Err(), left.Err(), lacking.err())
}

func inheritsFreezes(held, left contents) error {
	if held.report == nil || left.report == nil {
		return errors.New("a backup cannot be read")
	}
	if lacking := left.report.FreezesBeyond(held.report); lacking > 0 {
		return fmt.Errorf("%d freezes and thaws are absent; %s", lacking, handOverAgain)
	}
	return nil
}

// holds compares a group and label only where the list gives them. After a clash a list may give one label to
// several keys, and a successor gives it to one. The others must then be there with no label, and are returned.
func holds(held, listed *backup.KeyList) (unlabelled []service.KeyInfo, _ error) {
	var lacking shortfall
	for key, got := range listed.Beside(held) {
		switch {
		case got != nil && (key.Label == "" || *got == key):
		case got != nil && got.Label == "" && got.Group == key.Group:
			unlabelled = append(unlabelled, key)
		default:
			lacking.add(key)
		}
	}
	moved := movedLabels(held, listed, unlabelled)
	for _, key := range unlabelled {
		if moved[nameOf(key)] {
			lacking.add(key)
		}
	}
	if err := cmp.Or(held.Err(), listed.Err(), lacking.err()); err != nil {
		return nil, err
	}
	return unlabelled, nil
}

func nameOf(key service.KeyInfo) store.Name { return store.Name{Group: key.Group, Label: key.Label} }

// movedLabels returns the labels of those keys that have stayed with no key of the list.
func movedLabels(held, listed *backup.KeyList, keys []service.KeyInfo) map[store.Name]bool {
	moved := map[store.Name]bool{}
	for _, key := range keys {
		moved[nameOf(key)] = true
	}
	for key, got := range listed.Beside(held) {
		if len(moved) == 0 {
			break
		}
		if got != nil && *got == key {
			delete(moved, nameOf(key))
		}
	}
	return moved
}

func (s *side) exported(ctx context.Context, path string) error {
	if path == "" {
		return errors.New("give --old-audit")
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	cursor, err := audit.ReadCursor(file, s.Manifest)
	if err != nil {
		return err
	}
	rest, err := audit.Export(ctx, io.Discard, s.source(), audit.Options{After: cursor})
	if err == nil && (rest.Restarted || rest.Groups > cursor.Overlap()) {
		err = errors.New("its journal goes on after that export; run `oncesig audit export` again")
	}
	return err
}

func (s *side) source() audit.Source {
	return audit.Source{Secret: s.Secret, Cell: s.Cell, DataDir: s.cfg.DataDir, Copy: true}
}

// quiet goes by the journal's claims, and by the messages that the party has stored as a seat. Copying and starting write its other results.
func (s *side) quiet(keep *time.Duration, now time.Time) error {
	if keep == nil {
		keep = new(cmp.Or(s.cfg.Retention.Duration, party.DefaultTuning(config.DefaultPool).Retention))
	}
	last, err := audit.LastClaim(s.source())
	if err := cmp.Or(disk.CheckVolume(s.cfg.DataDir, s.cfg.VolumeNote()), err); err != nil {
		return fmt.Errorf("when it last signed cannot be told: %w", err)
	}
	stored := os.DirFS(s.cfg.DataDir)
	details, _ := fs.Glob(stored, results.Dir+"/*.msg") // the pattern is sound
	for _, name := range details {
		if info, err := fs.Stat(stored, name); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	if until := last.Add(*keep); until.After(now) {
		return fmt.Errorf("it last signed at %s, so wait until %s; every coordinator must have the successor's manifest",
			last.UTC().Format(time.RFC3339), until.UTC().Format(time.RFC3339))
	}
	return nil
}
