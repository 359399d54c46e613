package curve

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func (exported) agree(shared [][32]byte, scalar *[32]byte, public [][32]byte) error {
	private, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		return err
	}
	return Agree(shared, private, public)
}

// strings32 returns any bytes. As public keys, half lie on the twist.
func (r *source) strings32(n int) [][32]byte {
	all := make([][32]byte, n)
	for i := range all {
		for j := range all[i] {
			all[i][j] = byte(r.Uint32())
		}
	}
	return all
}

func x25519Key(tb testing.TB, scalar [32]byte) *ecdh.PrivateKey {
	tb.Helper()
	private, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		tb.Fatal(err)
	}
	return private
}

func checkAgree(t *testing.T, b backend, scalar [32]byte, public [][32]byte) {
	t.Helper()
	want := make([][32]byte, len(public))
	wantErr := agreeInTurn(want, x25519Key(t, scalar), public)
	got := make([][32]byte, len(public))
	err := b.agree(got, &scalar, public)
	if !errors.Is(err, wantErr) || err == nil && !slices.Equal(got, want) {
		t.Fatalf("with %x it gives %x and %v, want %x and %v", public, got, err, want, wantErr)
	}
}

func TestAgreementsMatchTheStandardLibrary(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, r *source) {
		for n, scalar := range append(r.strings32(18), [32]byte{}, [32]byte(bytes.Repeat([]byte{0xff}, 32))) {
			checkAgree(t, b, scalar, r.strings32(n))
		}
	})
}

// oddPublicKeys has every one of small order, and those that are not reduced.
func oddPublicKeys(t *testing.T) (odd [][32]byte) {
	t.Helper()
	for _, small := range smallOrder {
		p, err := new(edwards25519.Point).SetBytes(small[32:])
		if err != nil {
			t.Fatal(err)
		}
		odd = append(odd, [32]byte(p.BytesMontgomery()))
	}
	for low := 0xeb; low <= 0xff; low++ {
		nearPrime := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		nearPrime[0] = byte(low)
		odd = append(odd, nearPrime)
	}
	return odd
}

func TestOddPublicKeysAreTakenAsTheStandardLibraryDoes(t *testing.T) {
	eachBackend(t, func(t *testing.T, b backend, r *source) {
		for i, odd := range oddPublicKeys(t) {
			public := r.strings32(maxLanes + 1)
			public[i%len(public)] = odd
			checkAgree(t, b, r.strings32(1)[0], public)
		}
	})
}

func TestTheLadderStaysInBoundsTakesOnePathAndLeavesNoTrace(t *testing.T) {
	e := newObserver()
	r := newSource(nil)
	run := func(scalar [32]byte) []step {
		observer.steps = nil
		checkAgree(t, e, scalar, r.strings32(7))
		return observer.steps
	}
	if !slices.Equal(run([32]byte{}), run(r.strings32(1)[0])) {
		t.Error("the operations or their addresses depend on the scalar")
	}
	if observer.largest > maxProduct || observer.largestDense > maxDenseProduct {
		t.Errorf("the largest product is %d times tight, or %d in integers", observer.largest, observer.largestDense)
	}
	if w := e.worker(); w.ladder != (ladder[observed, *observed]{}) || w.xs != (laneBytes{}) {
		t.Error("the scratch space still holds something derived from the scalar")
	}
}

func FuzzAgree(f *testing.F) {
	f.Add([]byte{9}, []byte{1})
	f.Fuzz(func(t *testing.T, u, k []byte) {
		var public, scalar [32]byte
		copy(public[:], u)
		copy(scalar[:], k)
		for _, b := range backends {
			checkAgree(t, b, scalar, [][32]byte{{9}, public})
		}
	})
}

// BenchmarkAgree times the seven agreements that open a transcript.
func BenchmarkAgree(b *testing.B) {
	public := newSource(nil).strings32(7)
	shared := make([][32]byte, len(public))
	scalar := public[0]
	private := x25519Key(b, scalar)
	b.Run("crypto/ecdh", func(b *testing.B) {
		for b.Loop() {
			_ = agreeInTurn(shared, private, public)
		}
	})
	for name, e := range backends {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = e.agree(shared, &scalar, public)
			}
		})
	}
}
