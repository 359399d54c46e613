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
)

var (
	fenced      = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	citation    = regexp.MustCompile(`\bjournal/[a-z0-9./-]+\.md\b`)
	standing    = regexp.MustCompile(`^# .+\n\n\*\*(Stands|Replaced)\b`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	return fenced.ReplaceAllString(string(text), "")
}

func anchors(t *testing.T, page string) (all []string) {
	for _, h := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return all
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
	checkLinks(t)
}

func TestAReleaseHasEveryPageThatItLinksTo(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "make", "-C", "../..", "pages", "PAGES_DIR="+dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Chdir(dir)
	checkLinks(t)
}

func checkLinks(t *testing.T) {
	for _, page := range slices.Concat(pages(t, "*.md"), pages(t, "docs/*.md"), pages(t, "journal/*.md"), pages(t, "journal/*/*.md")) {
		for _, link := range localLink.FindAllStringSubmatch(prose(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func TestTheReadmeListsEveryPage(t *testing.T) {
	t.Chdir("../..")
	readme := prose(t, "README.md")
	for _, page := range pages(t, "docs/*.md") {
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

func TestEveryEntryThatTheCodeCitesExists(t *testing.T) {
	t.Chdir("../..")
	for _, root := range []string{"Makefile", "client", "cmd", "internal"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || path != "Makefile" && filepath.Ext(path) != ".go" {
				return err
			}
			text, err := os.ReadFile(path)
			for _, entry := range citation.FindAllString(string(text), -1) {
				if _, err := os.Stat(entry); err != nil {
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
