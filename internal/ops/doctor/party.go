package doctor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// slowSync is a fair part of a request's 250 ms, and every signature waits for one.
const slowSync = 50 * time.Millisecond

func (e *exam) party(ctx context.Context, cfg *config.Party) {
	m := e.manifest(cfg.Manifest)
	self := e.partySecret(cfg, m)
	e.disk(cfg)
	if self == nil {
		return
	}
	signed := e.policy(cfg.Policy, m, self.Number)
	cell := m.Cell(cfg.Cell)
	if cell == nil {
		e.add(Fail, "cell", fmt.Sprintf("the manifest lists no cell %d", cfg.Cell), "set cell to one that `oncesig manifest show` lists")
		return
	}
	e.routes(m, cfg.Routes)
	if e.Offline {
		return
	}
	if text, err := e.askAdmin(ctx, cfg.Admin, "/status"); err == nil {
		e.runningParty(text, self.Number, signed)
	} else {
		e.silentNode(cfg.Admin, cmp.Or(cfg.Listen, cell.Addresses[self.Number-1]))
	}
	e.links(ctx, m, self, cfg.Routes, ident.Peer{Cell: cfg.Cell, Party: self.Number})
}

// partySecret returns nil unless the party could run under m.
func (e *exam) partySecret(cfg *config.Party, m *manifest.Manifest) *secret.Party {
	self, err := secret.LoadParty(cfg.Secret)
	if err == nil && m != nil {
		err = self.Check(m)
	}
	if err != nil {
		e.fail("secret", err)
		return nil
	}
	if within(cfg.DataDir, cfg.Secret) {
		e.add(Fail, "secret", "it is inside data_dir, where any snapshot of the data would hold it", "move it out of data_dir")
	}
	adminPath := filepath.Join(filepath.Dir(cfg.Secret), "admin.key")
	if _, err := os.Stat(adminPath); err == nil {
		e.add(Warn, "admin key", adminPath+" would let this host sign a policy of its own", "move it to the operator's own machine")
	}
	e.owner(cfg.Secret)
	if m == nil {
		return nil
	}
	e.add(OK, "secret", fmt.Sprintf("party %d, pinned to this cluster", self.Number), "")
	return self
}

func (e *exam) policy(path string, m *manifest.Manifest, party ident.Party) *policy.Signed {
	signed, err := policy.Load(m, party, path)
	if err != nil {
		e.fail("policy", err)
		return nil
	}
	if clients := len(signed.Rules().Clients); clients == 0 {
		e.add(Warn, "policy", "it lists no client, so the party signs nothing", "run `oncesig policy add-client`")
	} else {
		e.add(OK, "policy", fmt.Sprintf("version %d, clients: %d", signed.Version(), clients), "")
	}
	return signed
}

func (e *exam) disk(cfg *config.Party) {
	// The party makes its directory, so try the nearest one that exists.
	dir := cfg.DataDir
	for _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(dir) {
		dir = filepath.Dir(dir)
	}
	var space syscall.Statfs_t
	took, err := timeSync(dir)
	if err = cmp.Or(err, syscall.Statfs(dir, &space)); err != nil {
		e.fail("disk", fmt.Errorf("cannot write in %s: %w", cfg.DataDir, err))
		return
	}
	used, denied := bytesUnder(cfg.DataDir)
	if denied != nil {
		e.fail("disk", denied)
		return
	}
	tuning := daemon.Tuning(cfg)
	free, quotas := space.Bavail*uint64(space.Bsize), uint64(tuning.JournalQuota+tuning.ResultsQuota)
	detail := fmt.Sprintf("%s has %s free, a synced write takes %v", cfg.DataDir, humanize.IBytes(free), took.Round(10*time.Microsecond))
	switch {
	case free+used < quotas:
		e.add(Warn, "disk", fmt.Sprintf("%s, and the quotas come to %s", detail, humanize.IBytes(quotas)),
			"use a larger disk, or lower journal_quota and results_quota")
	case took > slowSync:
		e.add(Warn, "disk", detail, "every signature waits for such a write: use a faster or less busy disk")
	default:
		e.add(OK, "disk", detail, "")
	}
}

func timeSync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, ".doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	start := time.Now()
	_, err = file.Write(make([]byte, 4096))
	err = cmp.Or(err, file.Sync(), file.Close())
	return time.Since(start), err
}

// bytesUnder fails only for what this user may not read and write, such as the files
// of a run as root. A live party deletes as it goes, so other errors mean nothing.
func bytesUnder(dir string) (total uint64, denied error) {
	denied = filepath.WalkDir(dir+"/", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return nil
		case entry.Name() == "lost+found":
			return fs.SkipDir
		case errors.Is(unix.Access(path, unix.R_OK|unix.W_OK), fs.ErrPermission):
			return fmt.Errorf("%s: %w", path, fs.ErrPermission)
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			total += uint64(info.Size())
		}
		return nil
	})
	return total, denied
}

func (e *exam) runningParty(text []byte, number ident.Party, signed *policy.Signed) {
	var s status.Party
	if json.Unmarshal(text, &s) != nil || s.Party != int(number) {
		e.add(Fail, "process", "something other than this party answers at the admin address", "give each node its own admin address")
		return
	}
	if s.Ready {
		e.add(OK, "process", fmt.Sprintf("incarnation %s is ready, keys: %d, nonces: %d", s.Incarnation, s.Keys, s.Pool), "")
	} else {
		e.add(Fail, "process", "it runs but is not ready: "+s.Reason, "mend any failed link below, then see docs/runbook.md")
	}
	if signed != nil && s.PolicyVersion != signed.Version() {
		e.add(Warn, "policy", fmt.Sprintf("version %d is in force, and the file holds %d", s.PolicyVersion, signed.Version()),
			"install the operator's latest policy file")
	}
	for _, alarm := range s.Alarms {
		e.add(Warn, "alarm", fmt.Sprintf("%s in party %d: %s", alarm.Kind, alarm.Party, alarm.Detail), "see docs/runbook.md")
	}
}
