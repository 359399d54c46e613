package manifest_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

// revised is the next revision of m, signed by four of c's operators and read back from its file.
func revised(c *fixture.Cluster, m *manifest.Manifest, edit func(*manifest.Contents)) *manifest.Manifest {
	next := must(m.Revise(edit))
	_ = signed(next, c.Admins[:4]...)
	return must(manifest.Parse(next.Bytes()))
}

func nothing(*manifest.Contents) {}

func TestEveryRevisionOfASuccessorListsWhatWasRemovedBefore(t *testing.T) {
	old := fixture.Seeded(1)
	next := successor(old, 1).Manifest
	later := revised(old, old.Manifest, func(c *manifest.Contents) { c.Coordinators = c.Coordinators[1:] })
	if _, err := next.Revise(func(c *manifest.Contents) { c.Predecessor = later }); !errors.Is(err, manifest.ErrInvalid) {
		t.Errorf("a revision keeps a coordinator that its predecessor has removed: %v", err)
	}
	contents := next.Contents
	contents.Predecessor, contents.Coordinators = later, later.Coordinators
	if _, err := manifest.New(contents); !errors.Is(err, manifest.ErrInvalid) {
		t.Errorf("a successor forgets a removal: %v", err)
	}
}

func TestNoRivalRevisionUndoesARemoval(t *testing.T) {
	c := successor(fixture.Seeded(1), 1)
	first := c.Manifest
	removal := revised(c, first, func(c *manifest.Contents) { c.Coordinators = c.Coordinators[1:] })
	retirement := revised(c, first, func(c *manifest.Contents) { c.Retired = true })
	rival := revised(c, first, nothing)
	highest := revised(c, rival, nothing)
	files, random := []*manifest.Manifest{first, removal, retirement, rival, highest}, rand.New(rand.NewPCG(1, 2))
	for range 30 {
		random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		h := manifest.NewHistory(files[0])
		for _, m := range files {
			h, _ = h.With(m)
		}
		m := h.InForce()
		if h.Latest() != highest || len(h.Files()) != 3 || m.Coordinator(1) != nil || m.Coordinator(2) == nil || !m.Retired {
			t.Fatalf("kept %d files, which come to\n%s", len(h.Files()), m.Bytes())
		}
		if _, kept := h.With(must(manifest.Parse(removal.Bytes()))); kept {
			t.Fatal("a copy is news")
		}
		if h, _ = h.With(revised(c, m, nothing)); len(h.Files()) != 1 || h.InForce().Coordinator(1) != nil {
			t.Fatal("the next revision does not list all that was removed")
		}
	}
	if !errors.Is(highest.Revises(removal), manifest.ErrInvalid) || !errors.Is(highest.Revises(retirement), manifest.ErrInvalid) {
		t.Error("an operator would sign a revision that undoes a removal")
	}
}

func TestOfRivalRevisionsTheHigherDigestWins(t *testing.T) {
	c := fixture.Seeded(1)
	a := revised(c, c.Manifest, nothing)
	b := revised(c, c.Manifest, func(c *manifest.Contents) { c.Cells[0].Addresses[0] = "elsewhere.invalid:1" })
	ab, _ := manifest.NewHistory(a).With(b)
	ba, _ := manifest.NewHistory(b).With(a)
	if ab.Latest() != ba.Latest() || ab.Latest().Edition().Compare(a.Edition())+ab.Latest().Edition().Compare(b.Edition()) != 1 {
		t.Error("the order in which they were seen decides")
	}
}

func TestARemovedCardNeverComesBack(t *testing.T) {
	c := fixture.Seeded(1)
	card := c.Manifest.Coordinators[0]
	removal := revised(c, c.Manifest, func(c *manifest.Contents) { c.Coordinators = c.Coordinators[1:] })
	_, again := removal.Revise(func(c *manifest.Contents) { c.Coordinators = append(c.Coordinators, card) })
	forgotten := must(removal.Revise(func(c *manifest.Contents) { c.Coordinators, c.Removed = append(c.Coordinators, card), nil })).Revises(removal)
	_, inherited := removal.Succeed(successor(c, 1).Manifest.Contents)
	for i, err := range []error{again, forgotten, inherited} {
		if !errors.Is(err, manifest.ErrInvalid) {
			t.Errorf("case %d: %v", i, err)
		}
	}
	text := removal.Bytes()
	start := bytes.Index(text, []byte("removed_cards"))
	unlisted := slices.Delete(text, start, start+bytes.IndexByte(text[start:], ']')+1)
	if _, err := manifest.Parse(unlisted); !errors.Is(err, manifest.ErrSignature) {
		t.Errorf("without its list: %v", err)
	}
}

func TestARevisionKeepsACellThatHasTheKeys(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	err := must(m.Revise(func(c *manifest.Contents) { c.Cells[0].Number = 1 })).Revises(m)
	if !errors.Is(err, manifest.ErrInvalid) {
		t.Errorf("the only cell was replaced: %v", err)
	}
}

func TestPinningTakesEverySignature(t *testing.T) {
	c := fixture.Seeded(1)
	second := revised(c, c.Manifest, nothing)
	unpinned, _, _ := secret.NewOperator(rand.NewChaCha8([32]byte{1}), 1) // the fixture's first
	for i, earlier := range [][]*manifest.Manifest{nil, {second}, {fixture.Seeded(2).Manifest}} {
		if _, err := unpinned.Pin(second, earlier...); !errors.Is(err, manifest.ErrUnsigned) {
			t.Errorf("case %d: %v", i, err)
		}
	}
	if _, err := unpinned.Pin(second, c.Manifest); err != nil {
		t.Errorf("with the first revision: %v", err)
	}
}

func TestAdminKeysAloneLeadNobodyToASuccessor(t *testing.T) {
	old := fixture.Seeded(1)
	next := successor(old, 1)
	m, pinned := must(manifest.New(next.Manifest.Contents)), old.Manifest
	if err := signed(m, slices.Concat(old.Admins, next.Admins)...); err != nil {
		t.Fatalf("whoever is pinned to such a successor cannot open it: %v", err)
	}
	next.Manifest = m
	further := successor(next, 2).Manifest
	if got, err := m.Follow(m, further); got != further {
		t.Errorf("an epoch at the pin was checked again: %v", err)
	}
	if got, err := pinned.Resume(pinned, m); got != m {
		t.Errorf("a client went back from what it had stored: %v", err)
	}
	for p := range 4 {
		_, followed := pinned.Follow(pinned, m)
		_, beyond := pinned.Follow(pinned, further)
		_, stopped := successor(old, 3).Manifest.Follow(pinned, m)
		for i, err := range []error{m.Follows(pinned), followed, beyond, stopped} {
			if !errors.Is(err, manifest.ErrUnsealed) || m.Givers().Len() != p {
				t.Errorf("with %d parties' secrets, case %d: %v", p, i, err)
			}
		}
		if old.Admins[p].HandOver(m, old.Parties[p+1]) == nil || old.Admins[p].HandOver(m, old.Parties[p]) != nil {
			t.Fatal("an admin key goes with another party's secret, or not with its own")
		}
	}
	if err := must(manifest.Parse(m.Bytes())).Follows(pinned); err != nil {
		t.Errorf("with four: %v", err)
	}
}

func TestASuccessorOfAnUnfinishedEpochNeedsBothEarlierOnes(t *testing.T) {
	whole := fixture.Seeded(1)
	unfinished, four := successor(whole, 1), ident.PartySet(0b11110)
	rescue := must(unfinished.Rescue(rand.NewChaCha8([32]byte{5}), 4, 7, four, whole))
	m := must(manifest.Parse(rescue.Manifest.Bytes()))
	if m.Source().Cluster() != whole.Manifest.Cluster() || m.Givers() != four || m.Follows(whole.Manifest) != nil || len(m.Living()) != 3 {
		t.Fatalf("got\n%s", m.Bytes())
	}
	if got, err := unfinished.Manifest.Follow(whole.Manifest, m); got != m {
		t.Errorf("a client that followed the unfinished epoch: %v", err)
	}
	for name, givers := range map[string]*fixture.Cluster{"whole": whole, "unfinished": unfinished} {
		if err := signed(must(manifest.New(m.Contents)), slices.Concat(givers.Admins, rescue.Admins)...); err == nil {
			t.Errorf("the %s epoch's operators were enough", name)
		}
	}
	plain := m.Contents
	if plain.Unfinished = false; must(manifest.New(plain)).Cluster() == m.Cluster() {
		t.Error("the ID does not say where the keys come from")
	}
	if _, err := whole.Rescue(rand.NewChaCha8([32]byte{5}), 4, 7, four, whole); !errors.Is(err, manifest.ErrInvalid) {
		t.Errorf("the first epoch as unfinished: %v", err)
	}
}

// An earlier release wrote this: a revision that drops a coordinator without listing it, a
// successor that admin keys alone signed, and a retirement with no certificate.
func TestAStoredChainStillOpensAndStopsNoParty(t *testing.T) {
	const path = "testdata/v1-retired.toml"
	m := must(manifest.Load(path))
	if !bytes.Equal(m.Bytes(), must(os.ReadFile(path))) || m.Founded() != nil || len(m.Living()) != 1 || m.Predecessor.Revision != 2 {
		t.Fatalf("got\n%s", m.Bytes())
	}
	if m.Retires(m.Predecessor) || !errors.Is(m.Follows(m.Predecessor), manifest.ErrUnsealed) {
		t.Error("admin keys alone lead the old parties on")
	}
	if err := must(m.Revise(nothing)).Revises(m); err != nil {
		t.Errorf("it cannot be revised: %v", err)
	}
}
