package manifest_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

func successor(c *fixture.Cluster, seed byte) *fixture.Cluster {
	return must(c.Succeed(rand.NewChaCha8([32]byte{1, seed}), 4, 7, c.Manifest.Cluster().Everyone()))
}

func signed(m *manifest.Manifest, admins ...*secret.Admin) error {
	for _, admin := range admins {
		if err := admin.Sign(m); err != nil {
			return err
		}
	}
	_, err := manifest.Parse(m.Bytes())
	return err
}

func TestARevisionNeedsTheThreshold(t *testing.T) {
	first := fixture.Seeded(1)
	for _, c := range []*fixture.Cluster{first, successor(first, 1)} {
		next := must(c.Manifest.Revise(func(c *manifest.Contents) { c.Coordinators = nil }))
		if err := signed(next, c.Admins[:3]...); !errors.Is(err, manifest.ErrUnsigned) {
			t.Errorf("with three signatures: got %v", err)
		}
		if err := errors.Join(signed(next, c.Admins[5]), c.Parties[6].Check(next)); err != nil {
			t.Errorf("with four: got %v", err)
		}
	}
}

func TestASuccessorNeedsFourOldOperatorsAndEveryNewOne(t *testing.T) {
	old := fixture.Seeded(1)
	next := successor(old, 1)
	for _, revision := range []uint64{1, 2} {
		for _, c := range []struct {
			givers, takers int
			want           error
		}{{3, 7, manifest.ErrUnsigned}, {7, 6, manifest.ErrUnsigned}, {4, 7, nil}} {
			contents := next.Manifest.Contents
			contents.Revision = revision
			if err := signed(must(manifest.New(contents)), append(old.Admins[:c.givers:c.givers], next.Admins[:c.takers]...)...); !errors.Is(err, c.want) {
				t.Errorf("revision %d, %+v: got %v", revision, c, err)
			}
		}
	}
}

func TestASuccessorRepeatsNoSecretAndNoCell(t *testing.T) {
	first := fixture.Seeded(1)
	second := successor(first, 1)
	for name, edit := range map[string]func(*manifest.Contents){
		"a card":              func(c *manifest.Contents) { c.Parties[2] = second.Manifest.Parties[2] },
		"an admin key":        func(c *manifest.Contents) { c.Parties[2].Admin = second.Manifest.Parties[4].Admin },
		"a first epoch's key": func(c *manifest.Contents) { c.Parties[2].Encryption = first.Manifest.Parties[2].Encryption },
		"a cell":              func(c *manifest.Contents) { c.Cells[0].Number = second.Manifest.Cells[0].Number },
		"an address":          func(c *manifest.Contents) { c.Cells[0].Addresses[0] = second.Manifest.Cells[0].Addresses[3] },
	} {
		contents := successor(second, 2).Manifest.Contents
		edit(&contents)
		if _, err := second.Manifest.Succeed(contents); !errors.Is(err, manifest.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnEpochsIDCoversItsPredecessor(t *testing.T) {
	next := successor(fixture.Seeded(1), 1)
	grafted := must(fixture.Seeded(2).Manifest.Succeed(next.Manifest.Contents))
	if grafted.Cluster().ID == next.Manifest.Cluster().ID || !errors.Is(next.Parties[0].Check(grafted), secret.ErrCluster) {
		t.Error("a host can give a party another predecessor")
	}
}

func TestAChainSurvivesItsFile(t *testing.T) {
	first := fixture.Seeded(1)
	second := successor(first, 1)
	if err := second.Revise(func(c *manifest.Contents) { c.Retired = true }); err != nil {
		t.Fatal(err)
	}
	third := successor(second, 2).Manifest
	m := must(manifest.Parse(third.Bytes()))
	if m.Digest() != third.Digest() || !bytes.Equal(m.Bytes(), third.Bytes()) || m.Epoch() != 3 || len(m.Living()) != 2 {
		t.Fatalf("got\n%s", m.Bytes())
	}
	for cell, want := range map[ident.Cell]int{0: 1, 99: 1, 100: 2, 199: 2, 200: 3, 9999: 3} {
		if got := m.EpochOf(cell).Epoch(); got != want {
			t.Errorf("cell %d is of epoch %d, want %d", cell, got, want)
		}
	}
	if _, err := manifest.Parse(bytes.Replace(third.Bytes(), []byte("earlier_retired = true"), nil, 1)); !errors.Is(err, manifest.ErrSignature) {
		t.Errorf("without the retirement: got %v", err)
	}
}

func TestFollowingNeverGoesBackAndStopsAtRivals(t *testing.T) {
	first := fixture.Seeded(1)
	second := successor(first, 1)
	a, b, c, rival := first.Manifest, second.Manifest, successor(second, 2).Manifest, successor(first, 3).Manifest
	for i, step := range []struct {
		pinned, at, seen, want *manifest.Manifest
		err                    error
	}{
		{a, a, c, c, nil}, {a, c, a, c, nil}, {a, c, b, c, nil},
		{a, c, rival, nil, manifest.ErrRivals}, {b, c, rival, nil, manifest.ErrUnrelated},
		{a, a, successor(fixture.Seeded(2), 4).Manifest, nil, manifest.ErrUnrelated},
	} {
		if got, err := step.at.Follow(step.pinned, step.seen); got != step.want || !errors.Is(err, step.err) {
			t.Errorf("case %d: got another manifest, or %v", i, err)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestASuccessorKeepsItsCurve(t *testing.T) {
	old := fixture.Seeded(1).Manifest
	contents := fixture.Seeded(2).Manifest.Contents
	contents.Coordinators, contents.Cells[0].Number = old.Coordinators, old.NextCell()
	for i := range contents.Cells[0].Addresses {
		contents.Cells[0].Addresses[i] = "next-" + contents.Cells[0].Addresses[i]
	}
	for binding, refused := range map[frost.Binding]bool{frost.FROST3: false, frost.RFC9591: false, frost.BIP445: true} {
		contents.Binding = binding
		if _, err := old.Succeed(contents); (err != nil) != refused || refused && !strings.Contains(err.Error(), "secp256k1") {
			t.Errorf("%v: got %v", binding, err)
		}
	}
}
