package manual_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`\bknown\.Bug\(\w+, "([a-z0-9-]+)"`)
	bugState        = regexp.MustCompile(`(?m)^State: (fixed|open|no bug|no fix|untraced)$`)
)

// expectedFailures is the bugs that some test is marked with, or that have a scripted case.
func expectedFailures(t *testing.T) map[string]bool {
	names := map[string]bool{}
	scripts, _ := filepath.Glob("test/open/testdata/*/*.mjs")
	for _, script := range scripts {
		names[strings.TrimSuffix(filepath.Base(script), ".mjs")] = true
	}
	for _, root := range []string{"client", "internal", "test"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := os.ReadFile(path)
			for _, m := range expectedFailure.FindAllSubmatch(text, -1) {
				names[string(m[1])] = true
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}

// A bug that has no fix is among the manual's limits, and may have such a test too.
func TestEachOpenBugHasAFailingTestAndIsAKnownIssue(t *testing.T) {
	t.Chdir("../..")
	issues := prose(t, "docs/guarantees.md#known-issues")
	tested := expectedFailures(t)
	for _, page := range pages(t, "journal/bugs/*.md") {
		name := strings.TrimSuffix(filepath.Base(page), ".md")
		if name == "README" {
			continue
		}
		state := bugState.FindStringSubmatch(prose(t, page))
		if state == nil {
			t.Errorf("%s has no line that gives its state", page)
		} else if open, listed := state[1] == "open", strings.Contains(issues, "](../"+page+")"); open != listed || open != tested[name] && state[1] != "no fix" {
			t.Errorf("%s is %s; among the known issues: %v; a test is expected to fail: %v", name, state[1], listed, tested[name])
		}
		delete(tested, name)
	}
	for name := range tested {
		t.Errorf("a test is expected to fail for %s, which has no page in the journal", name)
	}
}
