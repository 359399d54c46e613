package mutants

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFailureOfTheNamedTestCatchesABreak(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":          "module m\n",
		"internal/p/p.go": "package p\n\nconst tested, untested = 1, 2\n",
		"internal/p/p_test.go": `package p
			import "testing"
			func TestOne(t *testing.T) { if tested != 1 { t.Fail() } }
			func TestNever(t *testing.T) { t.Fail() }`,
	} {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		test, old, new string
		want           error
	}{
		{"p.TestOne", "1", "0", nil},
		{"p.TestOne", "2", "0", ErrSurvived},
		{"p.TestOne", "1", "syntax error", ErrNoResult},
		{"p.TestOne", "3", "0", ErrStale},
		{"p.TestOne", "tested", "x", ErrStale},
		{"p.TestMissing", "1", "0", ErrNoResult},
		{"p.TestNever", "1", "0", ErrBaseline},
	} {
		b := Break{Test: c.test, Edits: []Edit{{"p/p.go", c.old, c.new}}}
		if err := b.Try(t.Context(), root); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
