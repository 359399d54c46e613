package seal_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/crypto/seal"
)

var testKey = seal.Key(bytes.Repeat([]byte{0xab}, 32))

// The expected bytes come from Python's hmac module and OpenSSL's AES-CTR. If
// they change, stored records no longer open.
func TestKnownAnswers(t *testing.T) {
	derived := testKey.Derive("label", []byte("one"), nil)
	if got := hex.EncodeToString(derived[:]); got != "3e29782d071f689303d0316ae3fdf1ea88eb815f434ca1c6921654de920c4d6d" {
		t.Errorf("derived %s", got)
	}
	sealed := seal.NewBox(&testKey, 3, 258).Seal(nil, "kind", []byte("id"), []byte("more than one block of text"))
	if got := hex.EncodeToString(sealed); got != "0164a28e63d9a14c852f7591cd08a3ab2c6cc3186bebe060738ac68f461786e822504a108d70fb035a37383f" {
		t.Errorf("sealed %s", got)
	}
}

func TestDeriveKeepsArgumentsApart(t *testing.T) {
	ab, a, b := []byte("ab"), []byte("a"), []byte("b")
	seen := map[seal.Key]int{}
	for i, key := range []seal.Key{
		testKey.Derive("ab"), testKey.Derive("a", b), testKey.Derive("", ab), testKey.Derive("", a, b),
		testKey.Derive("", ab, nil), testKey.Derive("", nil, ab), testKey.Derive("ab", nil), new(seal.Key).Derive("ab"),
	} {
		if earlier, ok := seen[key]; ok {
			t.Errorf("cases %d and %d give one key", earlier, i)
		}
		seen[key] = i
	}
}

// Rule 4: a host that copies a sealed block to another place gains nothing.
func TestARecordOpensOnlyInItsOwnPlace(t *testing.T) {
	box := seal.NewBox(&testKey, 1, 1)
	sealed := box.Seal(nil, "block", []byte("12"), []byte("seed"))
	for name, place := range map[string]struct {
		box      *seal.Box
		kind, id string
	}{
		"key":      {seal.NewBox(new(seal.Key), 1, 1), "block", "12"},
		"party":    {seal.NewBox(&testKey, 2, 1), "block", "12"},
		"cell":     {seal.NewBox(&testKey, 1, 257), "block", "12"},
		"kind":     {box, "share", "12"},
		"id":       {box, "block", "13"},
		"boundary": {box, "block1", "2"},
	} {
		if got, err := place.box.Open(nil, place.kind, []byte(place.id), sealed); got != nil || !errors.Is(err, seal.ErrOpen) {
			t.Errorf("under another %s: %q, %v", name, got, err)
		}
	}
}

func TestDamageIsRefusedAndLeavesNoPlaintext(t *testing.T) {
	box := seal.NewBox(&testKey, 1, 1)
	sealed := box.Seal(nil, "block", nil, []byte("a secret seed, and another secret seed"))
	room := make([]byte, 64)
	for bit := range 8 * len(sealed) {
		flipped := bytes.Clone(sealed)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, sealed[:bit/8]} {
			if _, err := box.Open(room[:0], "block", nil, damaged); !errors.Is(err, seal.ErrOpen) {
				t.Fatalf("bit %d: %v", bit, err)
			}
			if bytes.Contains(room, []byte("secret")) {
				t.Fatalf("bit %d: unchecked plaintext was left behind", bit)
			}
		}
	}
}

// After a rollback a party seals new contents under an identity it has used.
func TestARepeatedIdentityRepeatsNoKeystream(t *testing.T) {
	box, zeros := seal.NewBox(&testKey, 1, 1), make([]byte, 64)
	first := box.Seal(nil, "block", []byte{1}, zeros)
	zeros[63] = 1
	if second := box.Seal(nil, "block", []byte{1}, zeros); bytes.Contains(second, first[seal.Overhead:][:8]) {
		t.Error("two records share a keystream")
	}
}

func TestABoxServesManyGoroutines(t *testing.T) {
	box := seal.NewBox(&testKey, 1, 1)
	var group sync.WaitGroup
	for g := range 8 {
		group.Go(func() {
			for i := range 200 {
				text := bytes.Repeat([]byte{byte(g)}, i)
				if got, err := box.Open(nil, "k", text, box.Seal(nil, "k", text, text)); err != nil || !bytes.Equal(got, text) {
					t.Errorf("opened %x, %v", got, err)
				}
			}
		})
	}
	group.Wait()
}

func TestKeysDoNotPrint(t *testing.T) {
	var out strings.Builder
	holder := struct{ Key seal.Key }{testKey}
	for _, v := range []any{testKey, &testKey, holder, seal.NewBox(&testKey, 1, 1)} {
		fmt.Fprintf(&out, "%v %+v %#v %x %d %s\n", v, v, v, v, v, v)
		slog.New(slog.NewTextHandler(&out, nil)).Info("", "v", v)
		if err := json.NewEncoder(&out).Encode(v); err != nil {
			t.Fatal(err)
		}
	}
	for _, leak := range []string{"abab", "171 171", "171,171", "0xab", "\xab"} {
		if strings.Contains(out.String(), leak) {
			t.Errorf("found %q in\n%s", leak, &out)
		}
	}
}

func FuzzOpen(f *testing.F) {
	box := seal.NewBox(&testKey, 1, 1)
	f.Add("", []byte{}, []byte{})
	f.Add("block", []byte{1}, box.Seal(nil, "block", []byte{1}, []byte("seed")))
	f.Fuzz(func(t *testing.T, kind string, id, data []byte) {
		if opened, err := box.Open(nil, kind, id, data); err == nil && !bytes.Equal(box.Seal(nil, kind, id, opened), data) {
			t.Fatal("opened a record that Seal would not write")
		}
		sealed := box.Seal([]byte("head"), kind, id, data)
		opened, err := box.Open([]byte("kept"), kind, id, sealed[4:])
		if err != nil || string(opened) != "kept"+string(data) || string(sealed[:4]) != "head" || len(sealed) != 4+seal.Overhead+len(data) {
			t.Fatalf("round trip gave %q, %v", opened, err)
		}
	})
}

func BenchmarkSeal(b *testing.B) {
	box := seal.NewBox(&testKey, 1, 1)
	for _, size := range []int{128, 64 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			text, dst := make([]byte, size), make([]byte, 0, size+seal.Overhead)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				box.Seal(dst, "block", text[:28], text)
			}
		})
	}
}
