package manifest_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestOnlyMajorityThresholdsAreAccepted(t *testing.T) {
	for n := range 11 {
		for threshold := range n + 2 {
			_, err := fixture.New(rand.NewChaCha8([32]byte{}), threshold, n, 0, frost.FROST3)
			if want := 2*threshold > n && threshold < n && n <= 9; (err == nil) != want {
				t.Errorf("%d of %d: %v", threshold, n, err)
			}
		}
	}
}

// A stored manifest must keep its meaning: every pin depends on its ID.
func TestAStoredManifestKeepsItsID(t *testing.T) {
	m, err := manifest.Load("testdata/v1.toml")
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%x", m.Cluster().ID); got != "34ba4efd7c48dd454e94bbe9c4381571c216921a9b129498a9887372bbd26661" {
		t.Errorf("cluster %s", got)
	}
}

func TestEveryOperatorMustSign(t *testing.T) {
	c := fixture.Seeded(1)
	all, _ := manifest.New(c.Manifest.Contents)
	for _, admin := range c.Admins {
		if _, err := manifest.Parse(all.Bytes()); !errors.Is(err, manifest.ErrUnsigned) {
			t.Fatalf("signed by %v: %v", all.Signers(), err)
		}
		own, _ := manifest.New(c.Manifest.Contents)
		if err := errors.Join(admin.Sign(own), all.Merge(own)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := manifest.Parse(all.Bytes()); err != nil {
		t.Error(err)
	}
	stranger := fixture.Seeded(2)
	if err := all.Sign(stranger.Admins[0].Key()); !errors.Is(err, manifest.ErrStranger) {
		t.Errorf("a stranger signed: %v", err)
	}
	if err := all.Merge(stranger.Manifest); err == nil {
		t.Error("merged another cluster's signatures")
	}
}

func TestSignaturesCoverEveryField(t *testing.T) {
	m, other := fixture.Seeded(1).Manifest, fixture.Seeded(2).Manifest.Party(1)
	edits := [][2]string{
		{"revision = 1", "revision = 2"}, {"threshold = 4", "threshold = 5"}, {"number = 0", "number = 1"},
		{"number = 2", "number = 3"}, {"party3.invalid", "party8.invalid"}, {m.Binding.String(), (3 - m.Binding).String()},
	}
	swap := func(old, with []byte) {
		edits = append(edits, [2]string{fmt.Sprintf("%x", old), fmt.Sprintf("%x", with)})
	}
	for _, card := range slices.Concat(m.Parties, m.Coordinators) {
		swap(card.Identity, other.Identity)
		swap(card.Transport, other.Transport)
		swap(card.Approval.Bytes(), other.Approval.Bytes())
		if card.IsParty() {
			swap(card.Encryption.Bytes(), other.Encryption.Bytes())
			swap(card.Admin, other.Admin)
		}
	}
	for _, edit := range edits {
		text := strings.Replace(string(m.Bytes()), edit[0], edit[1], 1)
		if _, err := manifest.ParseDraft([]byte(text)); !errors.Is(err, manifest.ErrSignature) {
			t.Errorf("%s to %s: %v", edit[0], edit[1], err)
		}
	}
}

func TestARevisionKeepsTheCluster(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	before := m.Bytes()
	next, err := m.Revise(func(c *manifest.Contents) {
		c.Coordinators = c.Coordinators[1:]
		c.Cells[0].Addresses[0] = "[2001:db8::1]:7400"
	})
	if err != nil {
		t.Fatal(err)
	}
	if next.Cluster() != m.Cluster() || next.Revision != 2 || next.Signers() != 0 || next.Coordinator(1) != nil || next.Coordinator(2) == nil {
		t.Errorf("revised to\n%s", next.Bytes())
	}
	if !bytes.Equal(m.Bytes(), before) {
		t.Error("Revise changed the old revision")
	}
}

func TestARefusalNamesTheCause(t *testing.T) {
	m, stranger := fixture.Seeded(1).Manifest, fixture.Seeded(2).Manifest
	type contents = manifest.Contents
	address := func(a string) func(*contents) { return func(c *contents) { c.Cells[0].Addresses[1] = a } }
	for _, test := range []struct {
		want string
		edit func(*contents)
	}{
		{"cannot change the parties", func(c *contents) { c.Parties[2] = stranger.Parties[2] }},
		{"cannot change the parties", func(c *contents) { c.Threshold = 5 }},
		{"unknown binding", func(c *contents) { c.Binding = 0 }},
		{"two cards are for party 1", func(c *contents) { c.Parties[1] = stranger.Parties[0] }},
		{"no card is for party 1", func(c *contents) { c.Parties = c.Parties[1:] }},
		{"party 2 repeats a key of party 1", func(c *contents) { c.Parties[1].Transport = c.Parties[0].Transport }},
		{"coordinator 1 repeats a key of party 7", func(c *contents) { c.Coordinators[0].Transport = c.Parties[6].Identity }},
		{"party 7 is out of place", func(c *contents) { c.Coordinators[1] = stranger.Parties[6] }},
		{"1 to 256 cells, not 0", func(c *contents) { c.Cells = nil }},
		{"cell 0 is listed twice", func(c *contents) { c.Cells = append(c.Cells, c.Cells[0]) }},
		{"has 6 addresses", func(c *contents) { c.Cells[0].Addresses = c.Cells[0].Addresses[1:] }},
		{"another process has that address", address("PARTY1.invalid:7400")},
		{"host:port", address("example.com")},
		{"host:port", address("https://example.com:1")},
		{"1 to 65535", address("example.com:65536")},
		{"other nodes can dial", address("0.0.0.0:7400")},
		{"other nodes can dial", address(":7400")},
		{"other nodes can dial", address("a\nb:7400")},
	} {
		if _, err := m.Revise(test.edit); !errors.Is(err, manifest.ErrInvalid) || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

func TestACardWithAKeyOfSmallOrderIsRefused(t *testing.T) {
	card := fixture.Seeded(1).Manifest.Party(1)
	for _, key := range [][]byte{card.Identity, card.Transport, card.Admin, card.Approval.Bytes(), card.Encryption.Bytes()} {
		for _, weak := range []string{"00", "01"} {
			text := strings.Replace(string(card.Bytes()), fmt.Sprintf("%x", key), weak+strings.Repeat("0", 62), 1)
			if _, err := manifest.ParseCard([]byte(text)); !errors.Is(err, manifest.ErrWeakKey) {
				t.Errorf("%v for\n%s", err, text)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	stored, err := os.ReadFile("testdata/v1.toml")
	if err != nil {
		f.Fatal(err)
	}
	draft, _ := manifest.New(fixture.Seeded(1).Manifest.Contents)
	f.Add(stored)
	f.Add(append([]byte("\ufeff"), bytes.ReplaceAll(stored, []byte("\n"), []byte("\r\n\r\n"))...))
	f.Add(draft.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		m, err := manifest.ParseDraft(text)
		if err != nil {
			return
		}
		if again, err := manifest.ParseDraft(m.Bytes()); err != nil || again.Digest() != m.Digest() || again.Signers() != m.Signers() {
			t.Fatalf("a round trip changed the manifest: %v", err)
		}
	})
}

func FuzzParseCard(f *testing.F) {
	m := fixture.Seeded(1).Manifest
	f.Add(m.Party(1).Bytes())
	f.Add(m.Coordinator(1).Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		card, err := manifest.ParseCard(text)
		if err != nil {
			return
		}
		if again, err := manifest.ParseCard(card.Bytes()); err != nil || again.Fingerprint() != card.Fingerprint() {
			t.Fatalf("a round trip changed the card: %v", err)
		}
	})
}
