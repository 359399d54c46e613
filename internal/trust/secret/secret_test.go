package secret_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// hostsManifest keeps one party's card and surrounds it with a host's own witnesses.
func hostsManifest(t *testing.T, party *secret.Party, admin *secret.Admin, hostSeed byte) *manifest.Manifest {
	t.Helper()
	host := fixture.Seeded(hostSeed)
	contents := host.Manifest.Contents
	contents.Parties[party.Number-1], host.Admins[party.Number-1] = *party.Card(), admin
	m := must(manifest.New(contents))
	for _, a := range host.Admins {
		if err := a.Sign(m); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

func TestAPartyRunsOnlyInTheClusterItWasPinnedTo(t *testing.T) {
	party, admin, err := secret.NewOperator(rand.Reader, 3)
	path := filepath.Join(t.TempDir(), "party.secret")
	if err = errors.Join(err, party.Save(path)); err != nil {
		t.Fatal(err)
	}
	ours, theirs := hostsManifest(t, party, admin, 1), hostsManifest(t, party, admin, 2)
	if err := must(secret.LoadParty(path)).Check(ours); !errors.Is(err, secret.ErrUnpinned) {
		t.Errorf("before pinning: %v", err)
	}
	if _, err := secret.PinFile(path, must(manifest.New(ours.Contents))); !errors.Is(err, manifest.ErrUnsigned) {
		t.Errorf("pinning to a draft: %v", err)
	}
	if _, err := secret.PinFile(path, fixture.Seeded(1).Manifest); !errors.Is(err, secret.ErrCard) {
		t.Errorf("pinning to a cluster without the party: %v", err)
	}
	must(secret.PinFile(path, ours))
	must(secret.PinFile(path, ours))
	if _, err := secret.PinFile(path, theirs); !errors.Is(err, secret.ErrCluster) {
		t.Errorf("pinning again: %v", err)
	}
	pinned := must(secret.LoadParty(path))
	if err := pinned.Check(ours); err != nil {
		t.Error(err)
	}
	if err := pinned.Check(theirs); !errors.Is(err, secret.ErrCluster) {
		t.Errorf("among other witnesses: %v", err)
	}
	if err := pinned.Check(must(ours.Revise(func(*manifest.Contents) {}))); !errors.Is(err, manifest.ErrUnsigned) {
		t.Errorf("under an unsigned revision: %v", err)
	}
	if elsewhere := must(party.Pin(theirs)); *elsewhere.Sealing() == *pinned.Sealing() || *elsewhere.Nonces() == *pinned.Nonces() {
		t.Error("an early copy pinned elsewhere has this cluster's keys")
	}
}

func TestNobodyVouchesForAnImpostor(t *testing.T) {
	c, other := fixture.Seeded(1), fixture.Seeded(2)
	contents := c.Manifest.Contents
	contents.Parties[0].Encryption = other.Manifest.Parties[0].Encryption
	if err := c.Admins[0].Sign(must(manifest.New(contents))); !errors.Is(err, secret.ErrCard) {
		t.Errorf("signing for a swapped encryption key: %v", err)
	}
	if err := c.Coordinators[0].Check(other.Manifest); !errors.Is(err, secret.ErrCard) {
		t.Errorf("a coordinator in another's place: %v", err)
	}
}

func TestEachUseHasItsOwnKey(t *testing.T) {
	p := fixture.Seeded(1).Parties[0]
	seen := map[string]bool{}
	for _, key := range partyKeys(p) {
		seen[string(key)] = true
	}
	if len(seen) != len(partyKeys(p)) {
		t.Error("two uses share a key")
	}
}

func partyKeys(p *secret.Party) [][]byte {
	return [][]byte{p.Identity().Seed(), p.Transport().Seed(), p.Encryption().Bytes(), p.Approval().Bytes(), p.Sealing()[:], p.Nonces()[:]}
}

// kinds loads each kind of file and describes what it got.
var kinds = map[string]func(path string) (string, error){
	"party.secret": describe(secret.LoadParty, func(p *secret.Party) any {
		if !p.Pinned() {
			return "unpinned"
		}
		card := p.Card().Fingerprint()
		return [32]byte(p.Sealing().Derive("test", p.Nonces()[:], card[:]))
	}),
	"admin.key":          describe(secret.LoadAdmin, func(a *secret.Admin) any { return a.Key().Public() }),
	"coordinator.secret": describe(secret.LoadCoordinator, func(c *secret.Coordinator) any { return c.Card().Fingerprint() }),
	"client.secret":      describe(secret.LoadClient, func(c *secret.Client) any { return c.ID() }),
	"client.card":        describe(secret.LoadClientCard, func(k secret.ClientKey) any { return k.ID() }),
}

func describe[T any](load func(string) (T, error), summary func(T) any) func(string) (string, error) {
	return func(path string) (string, error) {
		value, err := load(path)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("%x", summary(value)), nil
	}
}

func saveAll(tb testing.TB) string {
	c, dir := fixture.Seeded(1), tb.TempDir()
	for name, save := range map[string]func(string) error{
		"party.secret": c.Parties[0].Save, "admin.key": c.Admins[0].Save, "coordinator.secret": c.Coordinators[0].Save,
		"client.secret": c.Client.Save, "client.card": c.Client.Public().Save,
	} {
		if err := save(filepath.Join(dir, name)); err != nil {
			tb.Fatal(err)
		}
		if err := save(filepath.Join(dir, name)); !errors.Is(err, fs.ErrExist) {
			tb.Fatalf("%s was overwritten: %v", name, err)
		}
	}
	return dir
}

func TestDamageNeverYieldsAnotherSecretNorShowsTheRoot(t *testing.T) {
	dir := saveAll(t)
	for name, load := range kinds {
		path := filepath.Join(dir, name)
		text, want := must(os.ReadFile(path)), must(load(path))
		_, root, _ := strings.Cut(string(text), "root = '")
		for i := range text {
			flipped := bytes.Clone(text)
			flipped[i] ^= 1 << (i % 8)
			for _, damaged := range [][]byte{flipped, text[:i]} {
				if err := os.WriteFile(path, damaged, 0o600); err != nil {
					t.Fatal(err)
				}
				got, err := load(path)
				if err == nil && got != want {
					t.Fatalf("%s loaded as another secret:\n%s", name, damaged)
				}
				if err != nil && root != "" && (strings.Contains(err.Error(), root[:8]) || strings.Contains(err.Error(), root[56:64])) {
					t.Fatalf("%s: the error shows the root: %v", name, err)
				}
			}
		}
	}
}

// If these change, stored secrets no longer open their data.
func TestStoredSecretsKeepTheirKeys(t *testing.T) {
	want := map[string]string{
		"party.secret":       "d53910f6ef7f6e441f757ab5f4af3f8a98b302e5ed75a27a59a8967c0448fcc3",
		"admin.key":          "583d050c012896fbcdedac04fd9a7105fb91f40f033a54356b170067fe37b673",
		"coordinator.secret": "fdc56a683c8faf2f0e7ba2e498fdc4c22cbc59fed7a14aca7ff8cfe1987f13eb",
		"client.secret":      "6465393833313737363739626336386130366535663962646235623936353762",
		"client.card":        "6465393833313737363739626336386130366535663962646235623936353762",
	}
	for name, load := range kinds {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, must(os.ReadFile(filepath.Join("testdata", name))), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := load(path); err != nil || got != want[name] {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	c := fixture.Seeded(1)
	var out strings.Builder
	party := c.Parties[0]
	for _, v := range []any{party, *party, c.Admins[0], c.Coordinators[0], c.Client, c, struct{ hidden secret.Party }{*party}} {
		fmt.Fprintf(&out, "%v %+v %#v %x %s\n", v, v, v, v, v)
		slog.New(slog.NewTextHandler(&out, nil)).Info("", "v", v)
		slog.New(slog.NewJSONHandler(&out, nil)).Info("", "v", v)
	}
	for _, key := range append(partyKeys(party), c.Admins[0].Key().Seed(), c.Coordinators[0].Transport().Seed(), c.Client.Approval().Bytes()) {
		for _, spelling := range []string{string(key), fmt.Sprintf("%x", key), fmt.Sprintf("%d", key), string(must(json.Marshal(key)))} {
			if strings.Contains(out.String(), spelling[1:20]) {
				t.Fatalf("a key was printed as %q", spelling)
			}
		}
	}
}

func FuzzLoad(f *testing.F) {
	for name := range kinds {
		f.Add(must(os.ReadFile(filepath.Join("testdata", name))))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		accepted := 0
		for _, load := range kinds {
			if _, err := load(path); err == nil {
				accepted++
			}
		}
		if accepted > 1 {
			t.Fatal("one file passed for two kinds")
		}
	})
}
