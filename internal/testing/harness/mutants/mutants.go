// Package mutants tests the tests. It plants breaks of the protocol's numbered
// rules in the source, one at a time, and demands that a named test then fails.
// The breaks reach the compiler through `go test -overlay`, so no file changes.
package mutants

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Rules is the highest number of a rule in docs/design/protocol.md, which has none from firstUnused to lastUnused.
const Rules, firstUnused, lastUnused = 46, 37, 39

// The ways in which a list of breaks fails.
var (
	ErrStale    = errors.New("the substitution no longer applies")
	ErrSurvived = errors.New("the test passes with the break in place")
	ErrNoResult = errors.New("the test did not run to a result")
	ErrBaseline = errors.New("the test fails without any break")
	ErrUnbroken = errors.New("a rule has no break")
)

// Edit replaces the one occurrence of Old in a file under internal/.
type Edit struct{ File, Old, New string }

// Break is a way to violate one rule.
type Break struct {
	Rule int
	What string
	// Test is a package under internal/, a dot, and the test that catches the break.
	Test string
	// Workloads names safety workloads, and for each the check that it must then fail.
	Workloads map[string]string
	Edits     []Edit
}

func (b *Break) String() string { return fmt.Sprintf("rule %d, %s", b.Rule, b.What) }

// Load reads every list of breaks in dir. Together they must leave no rule out.
func Load(dir string) ([]Break, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.toml"))
	if err != nil {
		return nil, err
	}
	var breaks []Break
	for _, path := range paths {
		var file struct{ Break []Break }
		if err := decode(path, &file); err != nil {
			return nil, err
		}
		breaks = append(breaks, file.Break...)
	}
	for rule := 1; rule <= Rules; rule++ {
		if (rule < firstUnused || rule > lastUnused) && !slices.ContainsFunc(breaks, func(b Break) bool { return b.Rule == rule }) {
			return nil, fmt.Errorf("%s: %w: %d", dir, ErrUnbroken, rule)
		}
	}
	slices.SortStableFunc(breaks, func(a, b Break) int { return a.Rule - b.Rule })
	return breaks, nil
}

// Package is the directory of the break's test, from the module's root.
func (b *Break) Package() string {
	return filepath.Join("internal", b.Test[:max(strings.LastIndex(b.Test, "."), 0)])
}

func (b *Break) testName() string { return b.Test[strings.LastIndex(b.Test, ".")+1:] }

func decode[T any](path string, into *T) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Apply returns the broken text of each file, by its path under the module at root.
func (b *Break) Apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.Edits {
		path := filepath.Join(root, "internal", e.File)
		if _, read := files[path]; !read {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrStale, err)
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			return nil, fmt.Errorf("%w: %s has %q %d times", ErrStale, e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Build writes the product and the harness, with the break in them, into dir.
func (b *Break) Build(ctx context.Context, root, dir string) error {
	files, err := b.Apply(root)
	if err != nil {
		return err
	}
	overlay, err := writeOverlay(dir, files)
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "go", "build", "-trimpath", "-overlay", overlay, "-o", dir, "./cmd/oncesig", "./cmd/oncesig-harness")
	cmd.Dir, cmd.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w:\n%.2000s", err, out)
	}
	return nil
}

func writeOverlay(dir string, files map[string]string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range files {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[original], []byte(text), 0o600))
	}
	text, _ := json.Marshal(struct{ Replace map[string]string }{replace}) // strings always encode
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, text, 0o600))
}

// Table lists rule against break against test, in Markdown.
func Table(breaks []Break) string {
	var table strings.Builder
	table.WriteString("| Rule | Break | Caught by |\n|---|---|---|\n")
	for _, b := range breaks {
		fmt.Fprintf(&table, "| %d | %s | `%s` |\n", b.Rule, b.What, b.Test)
	}
	return table.String()
}
