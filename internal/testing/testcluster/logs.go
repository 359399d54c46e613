package testcluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// KeepLogs saves the log of every node below dir if the test fails, and prints where. They go to a folder named for
// the test: in the directory that ONCESIG_TEST_LOGS names, or else in a temporary one that is left behind.
// Cleanups run last first, so call it after dir is made and before the nodes start.
func KeepLogs(t testing.TB, dir string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		kept, err := saveLogs(dir, t.Name())
		if err != nil {
			t.Errorf("keeping the nodes' logs: %v", err)
			return
		}
		t.Logf("the nodes' whole logs are in %s", kept)
	})
}

// saveLogs uses a new directory each time, since a test may have several clusters, and may be run again.
func saveLogs(dir, test string) (kept string, err error) {
	root := os.Getenv("ONCESIG_TEST_LOGS")
	if root == "" {
		root = filepath.Join(os.TempDir(), "oncesig-test-logs")
	}
	folder := filepath.Join(root, test)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	kept, err = os.MkdirTemp(folder, "cluster-")
	if err != nil {
		return "", err
	}
	return kept, fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !isNodeLog(filepath.Join(dir, name)) {
			return nil //nolint:nilerr // a test may have damaged or removed anything but a log
		}
		return copyFile(filepath.Join(dir, name), filepath.Join(kept, name))
	})
}

// isNodeLog tells those from the logs in a data directory. They lie together, or each beside its node's configuration.
func isNodeLog(path string) bool {
	stem, isLog := strings.CutSuffix(path, ".log")
	if !isLog {
		return false
	}
	_, err := os.Stat(stem + ".toml")
	return err == nil || filepath.Base(filepath.Dir(path)) == "logs"
}

func copyFile(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return os.WriteFile(to, text, 0o600)
}
