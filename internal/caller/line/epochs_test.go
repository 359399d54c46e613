package line

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

// home is a client's files, which several processes may share.
type home struct {
	*testing.T
	manifest, secret string
}

func newHome(t *testing.T, c *fixture.Cluster) home {
	dir := t.TempDir()
	h := home{t, filepath.Join(dir, "manifest.toml"), filepath.Join(dir, "client.secret")}
	h.check(errors.Join(c.Manifest.Save(h.manifest), c.Client.Save(h.secret)))
	return h
}

func (h home) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h home) start() *Identity {
	h.Helper()
	id, err := h.load()
	h.check(err)
	return id
}

func (h home) load() (*Identity, error) {
	m, err := manifest.Load(h.manifest)
	h.check(err)
	client, err := secret.LoadClient(h.secret)
	h.check(err)
	id := NewIdentity(m, client)
	return id, id.Recall(h.manifest)
}

func (h home) succeed(c *fixture.Cluster, seed byte) *fixture.Cluster {
	h.Helper()
	next, err := c.Succeed(rand.NewChaCha8([32]byte{9, seed}), 4, 7, c.Manifest.Cluster().Everyone())
	h.check(err)
	return next
}

func TestProcessesThatShareAManifestStopAtEachOthersRivals(t *testing.T) {
	first := fixture.Seeded(1)
	h := newHome(t, first)
	one, other := h.start(), h.start()
	one.follow(h.succeed(first, 1).Manifest)
	other.follow(h.succeed(first, 2).Manifest)
	if _, err := h.load(); !errors.Is(err, errDenied) || other.Stopped() == nil {
		t.Errorf("the second process says %v, and a restart %v", other.Stopped(), err)
	}
}

func TestRivalsThatAreStoredAtOnceStopTheNextRun(t *testing.T) {
	first := fixture.Seeded(1)
	rivals := []*manifest.Manifest{home{T: t}.succeed(first, 1).Manifest, home{T: t}.succeed(first, 2).Manifest}
	for range 10 {
		h := newHome(t, first)
		var following sync.WaitGroup
		for i, id := range []*Identity{h.start(), h.start()} {
			following.Go(func() { id.follow(rivals[i]) })
		}
		following.Wait()
		if _, err := h.load(); !errors.Is(err, errDenied) {
			t.Fatalf("a restart says %v", err)
		}
	}
	h := newHome(t, first)
	h.start().follow(rivals[0])
	if left, _ := filepath.Glob(h.manifest + seenFile + "*"); len(left) > 0 {
		t.Errorf("with no rival, it leaves %v", left)
	}
}

func TestAStoredRevisionIsNotReplacedByAnOlder(t *testing.T) {
	first := fixture.Seeded(1)
	h := newHome(t, first)
	one, other, next := h.start(), h.start(), h.succeed(first, 1)
	older := next.Manifest
	h.check(next.Revise(func(c *manifest.Contents) { c.Retired = true }))
	one.follow(next.Manifest)
	other.follow(older)
	if got := h.start().chain.Load(); got.Digest() != next.Manifest.Digest() {
		t.Errorf("a restart went back to revision %d", got.Revision)
	}
}

func TestAThiefsLongChainDoesNotOutlastANewPin(t *testing.T) {
	first := fixture.Seeded(1)
	h := newHome(t, first)
	h.start().follow(h.succeed(h.succeed(h.succeed(first, 1), 2), 3).Manifest)
	second := h.succeed(first, 4)
	third := h.succeed(second, 5).Manifest
	h.check(second.Manifest.Save(h.manifest))
	h.start().follow(third)
	if got := h.start().chain.Load(); got.Cluster() != third.Cluster() {
		t.Errorf("a restart went back to epoch %d", got.Epoch())
	}
}
