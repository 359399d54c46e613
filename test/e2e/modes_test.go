package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var passedAround = regexp.MustCompile(`(?m)\A(#.*\n)*format = ['"]oncesig (card|client card|manifest|policy)['"]$`)

func TestOnlyFilesThatArePassedAroundAreOpenToOthers(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Jobs: true}}).own()
	c.postJSON("/v1/sign", `{"job": "pay", "label": "key-1", "message": "cGF5"}`, `"signature":"`)
	_, err := c.api.Freeze(t.Context(), "", client.Target{Key: c.Keys[0].ID, Path: "hidden"})
	c.Must(err)
	c.Await(func() error { return nothingBeside(c.keysNote(c.Coordinators[0])) })

	made := func(name string) string { return filepath.Join(c.Dir, name) }
	c.backup("export", c.Party(1), made("backup"), "that is all 3 keys")
	verify := []string{"audit", "verify", "--manifest", c.ManifestPath(), "--resume", made("summaries")}
	for _, n := range c.Parties {
		c.does("audit", "export", "--config", n.Config, "--out", made(n.Name+".jsonl"))
		verify = append(verify, made(n.Name+".jsonl"))
	}
	_, _ = c.Run(verify...) // only its files matter
	if summaries, _ := os.ReadDir(made("summaries")); len(summaries) < len(c.Parties) {
		t.Errorf("the summaries are %v", summaries)
	}
	c.Kill(c.Nodes()...) // which leaves their working files

	c.Must(filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		c.Must(err)
		info, err := entry.Info()
		c.Must(err)
		if path == c.Dir || entry.Type() == fs.ModeSymlink { // the test has made that, and a link has no mode
			return nil
		}
		var others fs.FileMode
		if text, _ := os.ReadFile(path); passedAround.Match(text) {
			others = 0o044
		}
		if info.Mode().Perm()&0o077 != others {
			t.Errorf("%s has mode %v", strings.TrimPrefix(path, c.Dir), info.Mode())
		}
		return nil
	}))
}

// nothingBeside is an error until a note has its copy of the freezes.
func nothingBeside(note string) error {
	if beside, _ := filepath.Glob(note + seen.FreezesSuffix); len(beside) == 0 {
		return fs.ErrNotExist
	}
	return nil
}
