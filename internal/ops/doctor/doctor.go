// Package doctor names what is wrong with a node, and the likely fix.
//
// It can run beside a live node. It dials only the addresses in the node's own
// manifest and configuration, and writes only one short-lived file.
package doctor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Verdict is how one check went.
type Verdict string

// The verdicts.
const (
	OK   Verdict = "ok"
	Warn Verdict = "warn" // the node can run, but someone should look
	Fail Verdict = "FAIL"
)

// Finding is the outcome of one check.
type Finding struct {
	Verdict Verdict
	Subject string
	Detail  string
	Fix     string // empty if there is nothing to do, or Detail says what
}

// Options narrow an examination.
type Options struct {
	Offline bool          // check files and disk only
	Timeout time.Duration // for each connection
}

type exam struct {
	Options
	findings []Finding
}

// partyField tells the two kinds of configuration apart even when neither loads.
var partyField = regexp.MustCompile(`(?mi)^\s*["']?(data_dir|policy)\b`)

// Examine checks the party or coordinator that a configuration file describes.
// A check that rests on one that failed is left out.
func Examine(ctx context.Context, path string, options Options) []Finding {
	e := &exam{Options: options}
	text, _ := os.ReadFile(path) // config.Load reports the error
	if partyField.Match(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		if cfg := new(config.Party); e.check("config", config.Load(path, cfg), "a party") {
			e.party(ctx, cfg)
		}
	} else if cfg := new(config.Coordinator); e.check("config", config.Load(path, cfg), "a coordinator") {
		e.coordinator(ctx, cfg)
	}
	return append(e.findings, thisBuild().finding())
}

func (e *exam) add(verdict Verdict, subject, detail, fix string) {
	e.findings = append(e.findings, Finding{verdict, subject, detail, fix})
}

// check records err, or else that all is well, and reports which.
func (e *exam) check(subject string, err error, well string) bool {
	if err == nil {
		e.add(OK, subject, well, "")
		return true
	}
	e.fail(subject, err)
	return false
}

func (e *exam) fail(subject string, err error) {
	var fix string
	switch {
	case errors.Is(err, fs.ErrNotExist):
		fix = "put it there, or correct its path; a relative path starts at the configuration file"
	case errors.Is(err, fs.ErrPermission):
		fix = "give it to the node's user with chown, and run doctor as that user"
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		fix = "free some space; a party can also lower journal_quota and results_quota"
	case errors.Is(err, syscall.EROFS):
		fix = "mount it for writing; a file system often turns read-only after disk errors"
	}
	e.add(Fail, subject, err.Error(), fix)
}

// manifest returns nil if the node has none that it could run under.
func (e *exam) manifest(path string) *manifest.Manifest {
	m, err := manifest.Load(path)
	if err != nil {
		e.fail("manifest", err)
		return nil
	}
	cluster := m.Cluster()
	e.add(OK, "manifest", fmt.Sprintf("revision %d of cluster %x, %d of %d", m.Revision, cluster.ID[:8], cluster.Threshold, cluster.Parties), "")
	return m
}

// owner warns if the checks prove little, because the node runs as someone else.
func (e *exam) owner(secretPath string) {
	if owner, other := OtherOwner(secretPath); other && owner != 0 { // an orchestrator mounts it as root's
		e.add(Warn, "user", fmt.Sprintf("the secret belongs to user %d, and doctor runs as user %d", owner, os.Geteuid()),
			"run doctor as the node's user, so that it meets the same permissions")
	}
}

// OtherOwner returns the owner of a file, if it exists and is another user's than this process's.
func OtherOwner(path string) (user int, other bool) {
	if info, err := os.Stat(path); err == nil {
		if stat, ok := info.Sys().(*syscall.Stat_t); ok {
			return int(stat.Uid), int(stat.Uid) != os.Geteuid()
		}
	}
	return 0, false
}

// within reports whether path lies under dir, once symbolic links are followed.
func within(dir, path string) bool {
	dir, dirErr := filepath.EvalSymlinks(dir)
	path, pathErr := filepath.EvalSymlinks(path)
	relative, err := filepath.Rel(dir, path)
	return errors.Join(dirErr, pathErr, err) == nil && filepath.IsLocal(relative)
}
