package testcluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// ended is a test that has already passed or failed.
type ended struct {
	testing.TB
	failed bool
}

func (e ended) Failed() bool { return e.failed }

func (ended) Cleanup(f func()) { f() }

func TestOnlyAFailedTestKeepsItsNodesLogs(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"logs/p1.log", "p1.secret", "journal/1.log"} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("whole"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	root := t.TempDir()
	t.Setenv("ONCESIG_TEST_LOGS", root)
	KeepLogs(ended{t, false}, dir)
	KeepLogs(ended{t, true}, dir)

	kept, _ := filepath.Glob(filepath.Join(root, t.Name(), "*", "*", "*"))
	if len(kept) != 1 || filepath.Base(kept[0]) != "p1.log" {
		t.Fatalf("it kept %q", kept)
	}
	text, err := os.ReadFile(kept[0])
	if string(text) != "whole" {
		t.Errorf("the log holds %q: %v", text, err)
	}
}
