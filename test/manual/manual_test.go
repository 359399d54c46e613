// Package manual_test checks the pages that people read.
package manual_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/manual"
)

var (
	fenced    = regexp.MustCompile("(?s)```.*?```")
	localLink = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	citation  = regexp.MustCompile(`\b(journal|docs)/[a-z0-9./-]+\.md(#[a-z0-9_-]+)?`)
	standing  = regexp.MustCompile(`^# .+\n\n\*\*(Stands|Replaced)\b`)
)

func prose(t *testing.T, page string) string {
	text, err := manual.Read(page)
	if err != nil {
		t.Fatal(err)
	}
	return fenced.ReplaceAllString(text, "")
}

func pages(t *testing.T, pattern string) []string {
	found, _ := filepath.Glob(pattern)
	if len(found) == 0 {
		t.Fatalf("no page matches %s", pattern)
	}
	return found
}

func TestNoLinkIsDead(t *testing.T) {
	t.Chdir("../..")
	checkLinks(t, slices.Concat(pages(t, "journal/*.md"), pages(t, "journal/*/*.md"))...)
}

// A release has no journal, so the manual must stand without it.
func TestAReleaseHasEveryPageThatItLinksTo(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "make", "-C", "../..", "pages", "PAGES_DIR="+dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Chdir(dir)
	checkLinks(t)
}

// checkLinks checks the manual, and any further pages.
func checkLinks(t *testing.T, more ...string) {
	for _, page := range slices.Concat(pages(t, "*.md"), pages(t, "docs/*.md"), pages(t, "docs/*/*.md"), more) {
		for _, link := range localLink.FindAllStringSubmatch(prose(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if _, err := manual.Read(target + "#" + anchor); anchor != "" && err != nil {
				t.Errorf("%s: %v", page, err)
			}
		}
	}
}

func TestTheReadmeListsEveryPage(t *testing.T) {
	t.Chdir("../..")
	readme := prose(t, "README.md")
	for _, page := range slices.Concat(pages(t, "docs/*.md"), pages(t, "docs/*/*.md")) {
		if !strings.Contains(readme, "]("+page) {
			t.Errorf("README.md has no link to %s", page)
		}
	}
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	t.Chdir("../..")
	for _, entry := range slices.Concat(pages(t, "journal/*.md"), pages(t, "journal/*/*.md")) {
		dir, name := filepath.Split(entry)
		index := dir + "README.md"
		if entry != index && !strings.Contains(prose(t, index), "]("+name) {
			t.Errorf("%s has no link to %s", index, name)
		}
	}
}

func TestEveryDecisionSaysWhetherItStands(t *testing.T) {
	t.Chdir("../../journal")
	for _, entry := range pages(t, "*.md") {
		if entry != "README.md" && !standing.MatchString(prose(t, entry)) {
			t.Errorf("journal/%s needs **Stands.**, **Stands in part.** or **Replaced.** under its title", entry)
		}
	}
}

func TestEveryPageThatTheCodeCitesExists(t *testing.T) {
	t.Chdir("../..")
	for _, root := range []string{"Makefile", "client", "cmd", "deploy", "internal"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || path != "Makefile" && !slices.Contains([]string{".go", ".cfg", ".service", ".yaml", ".yml"}, filepath.Ext(path)) {
				return err
			}
			text, err := os.ReadFile(path)
			for _, entry := range citation.FindAllString(string(text), -1) {
				if _, err := manual.Read(entry); err != nil {
					t.Errorf("%s: %v", path, err)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
