package capture_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/edwards25519/field"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

const blockSize = 8

var (
	signers     = []uint8{1, 3, 4, 7}
	victim      = capture.Process{Peer: ident.Peer{Party: 3}}
	coordinator = capture.Process{Peer: ident.Peer{Coordinator: 1, Incarnation: ident.Incarnation{9}}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world has one signer, the victim, that signs with whatever nonce it is told to.
type world struct {
	binding frost.Binding
	rng     *rand.ChaCha8
	capture *capture.Capture
	secrets map[ident.Key]curve.Scalar
	ticket  wire.Ticket
}

func eachWorld(t *testing.T, cfg capture.Config, test func(*testing.T, *world)) {
	t.Helper()
	for _, binding := range []frost.Binding{frost.RFC9591, frost.FROST3} {
		t.Run(binding.String(), func(t *testing.T) {
			w := &world{binding: binding, rng: rand.NewChaCha8([32]byte{}), secrets: map[ident.Key]curve.Scalar{}}
			cfg.Binding, cfg.Public, cfg.SampleEvery = binding, w.public, 1
			w.capture = capture.New(cfg)
			test(t, w)
		})
	}
}

func (w *world) public(u solver.Unknown) (curve.Eighth, bool) {
	var point [1]curve.Eighth
	secret, ok := w.secrets[u.Key]
	curve.BaseMult(point[:], []curve.Scalar{secret})
	return point[0], ok
}

func (w *world) key(letter rune) ident.Key {
	key := ident.Key(sha256.Sum256([]byte{byte(letter)}))
	if _, ok := w.secrets[key]; !ok {
		var wide [64]byte
		must(w.rng.Read(wide[:]))
		w.secrets[key] = curve.WideScalar(&wide)
	}
	return key
}

type block struct {
	name        ident.Block
	nonces      *frost.Nonces
	commitments []frost.Commitment
}

func newBlock(party ident.Party, index uint32, seed uint64) *block {
	b := &block{name: ident.Block{Party: party, Index: index}, commitments: make([]frost.Commitment, blockSize)}
	b.nonces = frost.FROST3.NewNonces(&frost.Seed{}, fmt.Append(nil, party, seed))
	b.nonces.Commit(b.commitments)
	return b
}

func (w *world) lease(from capture.Process, b *block) *block {
	w.capture.Observe(from, coordinator, &wire.Leased{Block: b.name, Commitments: b.commitments})
	return b
}

// ask sends a spend of one fresh message, and returns the answer unobserved.
func (w *world) ask(to capture.Process, b *block, offset int, letter rune) (*wire.Spend, *wire.Shares) {
	w.ticket++
	item := wire.Item{Subject: wire.Subject{Name: fmt.Sprint(w.ticket), Key: w.key(letter)}, Message: fmt.Append(nil, w.ticket)}
	spend := &wire.Spend{Ticket: w.ticket, Offset: uint32(offset), Items: []wire.Item{item}}
	var bySigner [][]frost.Commitment
	for _, p := range signers {
		own := b
		if ident.Party(p) != to.Party {
			own = newBlock(ident.Party(p), 0, w.rng.Uint64())
		}
		spend.Blocks, bySigner = append(spend.Blocks, own.name), append(bySigner, own.commitments[offset:offset+1])
	}
	spend.Commitments = must(w.binding.Combine(bySigner))
	w.capture.Observe(coordinator, to, spend)
	round := must(w.binding.Prepare(signers, []frost.Request{{
		Key: curve.Encoded(item.Key), Message: item.Message, MessageHash: sha256.Sum256(item.Message), Commitments: spend.Commitments,
	}}))
	secret, nonce := w.secrets[item.Key], b.nonces.Pair(offset)
	keyShare := frost.NewKeyShare([32]byte(secret.Bytes()))
	return spend, &wire.Shares{
		Ticket: w.ticket, Block: b.name, Offset: spend.Offset, Verdicts: []wire.Verdict{wire.Released},
		Shares: []frost.Share{round.Sign(0, uint8(to.Party), &keyShare, &nonce)},
	}
}

func (w *world) sign(by capture.Process, b *block, offset int, letter rune) *wire.Shares {
	_, shares := w.ask(by, b, offset, letter)
	w.capture.Observe(by, coordinator, shares)
	return shares
}

func (w *world) expect(t *testing.T, want error, stolen int, others ...capture.Source) *capture.Verdict {
	t.Helper()
	v := must(capture.Judge(w.public, append(others, w.capture)...))
	if !errors.Is(v.Err(), want) || len(v.Solution.Stolen) != stolen || v.Solution.Unconfirmed != 0 {
		t.Fatalf("got %v with %+v; want %v and %d stolen", v.Err(), v.Solution, want, stolen)
	}
	for _, s := range v.Solution.Stolen {
		if secret := w.secrets[s.Key]; [32]byte(secret.Bytes()) != s.Secret {
			t.Fatal("the stolen share is not the real one")
		}
	}
	return v
}

// Each string lists the keys that one nonce pair signs for.
func TestWhatReuseGivesAway(t *testing.T) {
	for _, c := range []struct {
		pairs             []string
		equations, stolen int
	}{
		{[]string{"AA", "AA", "AA", "AB"}, 0, 0},
		{[]string{"AAA"}, 1, 1},
		{[]string{"AAB"}, 1, 0},
		{[]string{"ABC"}, 1, 0},
		{[]string{"AABB"}, 2, 2},
		{[]string{"AAAB"}, 2, 2},
		{[]string{"AAB", "ABB"}, 2, 2},
		{[]string{"ABC", "ABC", "ABC", "CDE"}, 4, 3},
		{[]string{"ABC", "BCD", "CDA", "DAB"}, 4, 4},
	} {
		t.Run(fmt.Sprint(c.pairs), func(t *testing.T) {
			eachWorld(t, capture.Config{}, func(t *testing.T, w *world) {
				b := w.lease(victim, newBlock(3, 0, 0))
				for offset, keys := range c.pairs {
					for _, key := range keys {
						w.sign(victim, b, offset, key)
					}
				}
				v := w.expect(t, capture.ErrReuse, c.stolen)
				if v.Reused != len(c.pairs) || v.Solution.Equations != c.equations || v.Misnamed != 0 {
					t.Fatalf("got %+v", v)
				}
			})
		})
	}
}

func TestHonestTrafficPasses(t *testing.T) {
	eachWorld(t, capture.Config{}, func(t *testing.T, w *world) {
		// Memory clones may give one name to different nonces.
		twin := capture.Process{Peer: victim.Peer, Copy: 1}
		a, b := w.lease(victim, newBlock(3, 0, 0)), w.lease(twin, newBlock(3, 0, 1))
		for offset := range blockSize {
			w.capture.Observe(victim, coordinator, w.sign(victim, a, offset, 'A')) // sent twice
			w.sign(twin, b, offset, 'A')
		}
		if v := w.expect(t, nil, 0); v.Shares != 3*blockSize || v.Sampled != v.Shares {
			t.Fatalf("got %+v", v)
		}
	})
}

// negated adds the point of order two, which the cofactor removes again.
func negated(p curve.Eighth) (out curve.Eighth) {
	for at := 0; at < len(p); at += 32 {
		v := must(new(field.Element).SetBytes(p[at : at+32]))
		copy(out[at:], v.Negate(v).Bytes())
	}
	return out
}

func TestReuseUnderOtherNamesEncodingsAndCaptures(t *testing.T) {
	eachWorld(t, capture.Config{}, func(t *testing.T, w *world) {
		w.sign(victim, w.lease(victim, newBlock(3, 0, 0)), 2, 'A')
		disguised := newBlock(3, 1, 0)
		disguised.commitments[2].D = negated(disguised.commitments[2].D)
		w.sign(victim, w.lease(victim, disguised), 2, 'A')
		first := w.capture
		w.capture = capture.New(capture.Config{Binding: w.binding})
		w.sign(victim, w.lease(victim, newBlock(3, 2, 0)), 2, 'A')
		w.expect(t, capture.ErrReuse, 1, first)
	})
}

func TestReuseOutlivesWindowAndMemory(t *testing.T) {
	spill := must(os.Create(filepath.Join(t.TempDir(), "spill")))
	defer spill.Close()
	eachWorld(t, capture.Config{WindowBytes: 12_000, Spill: spill, Resident: 2}, func(t *testing.T, w *world) {
		next := uint32(0)
		churn := func() {
			for range 20 {
				next++
				w.sign(victim, w.lease(victim, newBlock(3, next, uint64(next))), 0, 'B')
			}
		}
		b := w.lease(victim, newBlock(3, 0, 0))
		w.sign(victim, b, 0, 'B')
		churn()
		w.sign(victim, b, 0, 'B')
		for range 3 {
			w.sign(victim, b, 1, 'A')
		}
		churn()
		if v := w.expect(t, capture.ErrReuse, 1); v.Reused != 2 {
			t.Fatalf("got %+v", v)
		}
	})
}

func TestShareWithoutCommitmentIsReported(t *testing.T) {
	eachWorld(t, capture.Config{}, func(t *testing.T, w *world) {
		late := newBlock(3, 1, 1)
		w.sign(victim, newBlock(3, 0, 0), 0, 'A')
		w.sign(victim, late, 0, 'A')
		w.lease(victim, late)
		if v := w.expect(t, capture.ErrUnaccounted, 0); v.Orphans != 1 {
			t.Fatalf("got %+v", v)
		}
	})
}

func TestMisnamedNonceIsReported(t *testing.T) {
	eachWorld(t, capture.Config{}, func(t *testing.T, w *world) {
		old, fresh := w.lease(victim, newBlock(3, 0, 0)), w.lease(victim, newBlock(3, 1, 1))
		w.sign(victim, old, 0, 'A')
		fresh.nonces = old.nonces
		w.sign(victim, fresh, 0, 'A')
		if v := w.expect(t, capture.ErrUnaccounted, 0); v.Misnamed != 1 {
			t.Fatalf("got %+v", v)
		}
	})
}
