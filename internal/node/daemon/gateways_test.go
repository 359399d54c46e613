package daemon

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/secret"
)

// watchFiles is watchConfig for a configuration that never changes.
func watchFiles(gs *gateways) *watcher {
	w := gs.watchConfig(os.DevNull, config.Coordinator{})
	w.sum, _ = w.read(io.Discard)
	return w
}

// Each setting of the tokens costs time for every client, and the next round waits for it.
func TestARoundOfChangesSetsTheTokensOnce(t *testing.T) {
	cfg := &config.Coordinator{}
	for range 20 {
		dir := t.TempDir()
		g := config.Gateway{Client: filepath.Join(dir, "client"), TokenFile: filepath.Join(dir, "tokens")}
		client, err := secret.NewClient(rand.Reader)
		must(t, err)
		must(t, client.Save(g.Client))
		cfg.Gateways = append(cfg.Gateways, g)
	}
	write := func(word string) {
		for i, g := range cfg.Gateways {
			must(t, os.WriteFile(g.TokenFile, fmt.Appendf(nil, "%s-%d-%s", word, i, tokenTail), 0o600))
		}
	}
	write("first")
	gs, err := loadGateways(cfg, quiet)
	must(t, err)
	var sets [][]apiserver.Bearer
	gs.serve(func(now []apiserver.Bearer) { sets = append(sets, now) })
	w := watchFiles(gs)
	for _, word := range []string{"first", "second"} {
		sets = nil
		write(word)
		checkAll(quiet, w)
		checkAll(quiet, w)
		if len(sets) != 1 || len(sets[0]) != 20 || slices.ContainsFunc(sets[0], func(b apiserver.Bearer) bool { return !strings.HasPrefix(b.Token, word) }) {
			t.Errorf("the %s tokens were set %d times, or wrongly", word, len(sets))
		}
	}
}

func TestTokensOutlastAShortageOfDescriptorsButNotTheirFile(t *testing.T) {
	cfg := &config.Coordinator{TokenFile: filepath.Join(t.TempDir(), "tokens")}
	must(t, os.WriteFile(cfg.TokenFile, []byte("a"+tokenTail), 0o600))
	gs, err := loadGateways(cfg, quiet)
	must(t, err)
	var bearers []apiserver.Bearer
	gs.serve(func(now []apiserver.Bearer) { bearers = now })
	w := watchFiles(gs)
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	round := func(descriptors uint64, want string) {
		t.Helper()
		must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: limit.Max}))
		checkAll(quiet, w)
		must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		if got := map[bool]string{true: "retry", false: "taken"}[len(bearers) > 0 && bearers[0].Unsure]; len(bearers) == 0 && want != "denied" || len(bearers) > 0 && got != want {
			t.Errorf("with %d descriptors there are %d tokens, which are not %s", descriptors, len(bearers), want)
		}
	}
	round(0, "retry")
	round(limit.Cur, "taken")
	round(0, "retry")
	must(t, os.Remove(cfg.TokenFile))
	round(limit.Cur, "denied")
	round(0, "denied")
}

func TestATokenFileThatCouldNotBeWatchedPreventsAStart(t *testing.T) {
	cfg := &config.Coordinator{TokenFile: filepath.Join(t.TempDir(), "tokens")}
	must(t, os.WriteFile(cfg.TokenFile, []byte("a"+tokenTail+strings.Repeat("\n", maxWatched)), 0o600))
	if _, err := loadGateways(cfg, quiet); !strings.Contains(fmt.Sprint(err), "over 16 MiB") {
		t.Errorf("got %v", err)
	}
}
