package textfile_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/textfile"
)

// again runs the calling test in another process, which finds path in its environment.
func again(t *testing.T, path string, under ...string) error {
	argv := append(under, os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gocritic // under is not used again
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "TEXTFILE_PATH="+path)
	return cmd.Run()
}

func TestAKilledWriterLeavesNoSecret(t *testing.T) { killWriter(t, textfile.CreateSecretWith, 0) }

// As on a FAT stick.
func TestAKilledWriterHidesNoSecretWhereFilesNeedNames(t *testing.T) {
	killWriter(t, textfile.CreateNamedSecret, 1)
}

// killWriter demands that a writer which dies leaves so many files, and that the next clears up.
func killWriter(t *testing.T, with func(string, func(io.Writer) error) error, files int) {
	create := func(path string, then func()) error {
		return with(path, func(w io.Writer) error {
			defer then()
			_, err := io.WriteString(w, "shares")
			return err
		})
	}
	if path := os.Getenv("TEXTFILE_PATH"); path != "" {
		t.Fatal(create(path, func() { os.Exit(9) }))
	}
	dir := t.TempDir()
	path := filepath.Join(dir, "shares [1]")
	died := again(t, path)
	if left, _ := os.ReadDir(dir); len(left) != files || died == nil || files > 0 && !strings.HasPrefix(left[0].Name(), "shares") {
		t.Errorf("after %v, it left %v", died, left)
	}
	if err := os.WriteFile(path+".unfinished-1", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	err := create(path, func() {})
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 1 {
		t.Errorf("the next writer left %v, %v", left, err)
	}
}

func TestFinishSyncsTheFileAndItsName(t *testing.T) {
	if path := os.Getenv("TEXTFILE_PATH"); path != "" {
		if err := textfile.Finish(path); err != nil {
			t.Fatal(err)
		}
		return
	}
	if err := exec.CommandContext(t.Context(), "strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skipf("programs cannot be traced here: %v", err)
	}
	dir := t.TempDir()
	path, trace := filepath.Join(dir, "shares"), filepath.Join(dir, "trace")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	failed := again(t, path, "strace", "-fy", "-e", "trace=fsync", "-o", trace)
	if syncs, _ := os.ReadFile(trace); failed != nil || !strings.Contains(string(syncs), path+">") || !strings.Contains(string(syncs), dir+">") {
		t.Errorf("it synced %s, %v", syncs, failed)
	}
}
