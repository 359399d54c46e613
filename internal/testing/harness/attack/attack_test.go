package attack

import (
	"bytes"
	"debug/elf"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/arena"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/hosted"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

func runMake(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command("make", append([]string{"-C", "../../../..", "--no-print-directory"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("make %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// traces lists what a binary shows of the switches, in its symbols and its bytes.
func traces(t *testing.T, path string) (symbols, texts []string) {
	t.Helper()
	file, err := elf.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	table, tableErr := file.Symbols()
	contents, readErr := os.ReadFile(path)
	if err := errors.Join(tableErr, readErr); err != nil {
		t.Fatal(err)
	}
	for _, s := range table {
		if strings.Contains(strings.ToLower(s.Name), "unprotected") || strings.Contains(s.Name, "oncesig/internal/testing/harness") {
			symbols = append(symbols, s.Name)
		}
	}
	for _, text := range append(hosted.Protections, "UNPROTECTED", "NoDrawWitnesses", "NoSpendWitnesses", "seatsOnDisk") {
		if bytes.Contains(contents, []byte(text)) {
			texts = append(texts, string(text))
		}
	}
	return symbols, texts
}

func TestBuilds(t *testing.T) {
	if testing.Short() {
		t.Skip("builds three binaries")
	}
	dir := t.TempDir()
	runMake(t, "build", "BIN="+dir)
	binaries := arena.Binaries{
		Product: filepath.Join(dir, "oncesig"), Harness: filepath.Join(dir, "oncesig-harness"), Unprotected: filepath.Join(dir, "oncesig-UNPROTECTED"),
	}

	// With no variable and no code behind a switch, no flag, file or environment can set one.
	t.Run("the product has no switch", func(t *testing.T) {
		if symbols, texts := traces(t, binaries.Product); symbols != nil || texts != nil {
			t.Errorf("found the symbols %q and the texts %q", symbols, texts)
		}
		out, err := exec.Command(binaries.Product, "party", "--without", string(hosted.SpendWitnesses)).CombinedOutput()
		if err == nil || !bytes.Contains(out, []byte("unknown flag")) {
			t.Errorf("--without gave %v: %s", err, out)
		}
	})
	t.Run("the same search finds them in the unprotected binary", func(t *testing.T) {
		symbols, texts := traces(t, binaries.Unprotected)
		for _, want := range []string{"unprotected.NoDrawWitnesses", "unprotected.NoSpendWitnesses"} {
			if !slices.Contains(symbols, "keelway.example/oncesig/internal/safety/"+want) {
				t.Errorf("no symbol %s", want)
			}
		}
		if len(texts) != len(hosted.Protections)+4 {
			t.Errorf("found only %q", texts)
		}
	})
	t.Run("no release holds the unprotected binary", func(t *testing.T) {
		if plan := runMake(t, "--dry-run", "dist", "install"); strings.Contains(strings.ToLower(plan), "unprotected") {
			t.Error(plan)
		}
	})
	// `oncesig-harness control` runs every attack, under the default binding.
	t.Run("memory clones under the other binding", func(t *testing.T) {
		a := &All[slices.IndexFunc(All, func(a Attack) bool { return a.Name == "clones" })]
		for _, without := range []hosted.Protection{a.StoppedBy, ""} {
			outcome, err := a.Run(t.Context(), arena.Config{Binaries: binaries, Without: without, Binding: frost.RFC9591})
			if err == nil {
				err = outcome.Check()
			}
			if err != nil {
				t.Errorf("without %q: %v", without, err)
			}
		}
	})
}

func TestOnlyAConclusiveOutcomePasses(t *testing.T) {
	robbed := func(o *Outcome) { o.Reused, o.Solution.Stolen = 1, make([]solver.Stolen, 1) }
	for name, c := range map[string]struct {
		without hosted.Protection
		change  func(*Outcome)
		want    error
	}{
		"refused and unharmed":    {"", func(*Outcome) {}, nil},
		"never refused":           {"", func(o *Outcome) { o.DrawsRefused = 0 }, ErrNotReached},
		"nothing captured":        {"", func(o *Outcome) { o.Shares = 0 }, ErrNotReached},
		"reused":                  {"", func(o *Outcome) { o.Reused = 1 }, capture.ErrReuse},
		"unaccounted":             {"", func(o *Outcome) { o.Orphans = 1 }, capture.ErrUnaccounted},
		"invalid":                 {"", func(o *Outcome) { o.Invalid = 1 }, ErrInvalid},
		"unapproved":              {"", func(o *Outcome) { o.Unapproved = 1 }, ErrUnapproved},
		"control robbed":          {hosted.DrawWitnesses, robbed, nil},
		"control unharmed":        {hosted.DrawWitnesses, func(*Outcome) {}, ErrNothingStolen},
		"control reused, no more": {hosted.DrawWitnesses, func(o *Outcome) { o.Reused = 1 }, ErrNothingStolen},
	} {
		o := &Outcome{
			Attack: &All[0], Without: c.without,
			Counts: arena.Counts{Signatures: 1, DrawsRefused: 1}, Verdict: &capture.Verdict{Tally: capture.Tally{Shares: 4}},
		}
		if c.change(o); !errors.Is(o.Check(), c.want) {
			t.Errorf("%s: got %v, want %v", name, o.Check(), c.want)
		}
	}
}
