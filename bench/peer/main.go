// Command peer measures github.com/jeremyhahn/go-frost, the library that oncesig
// is compared with, on whole 4-of-7 Ed25519 signatures: four commitments, four
// shares, aggregation and one verification, with no network or storage. It is a
// module of its own so that oncesig does not depend on it.
//
//	go -C bench/peer run .
package main

import (
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log"
	"syscall"
	"time"

	"github.com/jeremyhahn/go-frost/pkg/frost"
	"github.com/jeremyhahn/go-frost/pkg/frost/ciphersuite"
	"github.com/jeremyhahn/go-frost/pkg/frost/ciphersuite/ed25519_sha512"
	"github.com/jeremyhahn/go-frost/pkg/frost/ciphersuite/secp256k1_sha256"
	"github.com/jeremyhahn/go-frost/pkg/frost/service"
)

// Signing and verifying take turns, so that a drifting machine affects both alike.
const (
	signaturesPerTurn    = 20
	verificationsPerTurn = 200
)

func main() {
	turns := flag.Int("turns", 50, fmt.Sprintf("how many times to make %d signatures", signaturesPerTurn))
	secp := flag.Bool("secp256k1", false, "use the suite of RFC 9591 for that curve, which is not BIP 340's and has no tweaks")
	flag.Parse()
	if err := run(max(*turns, 1), *secp); err != nil {
		log.Fatal(err)
	}
}

func run(turns int, secp bool) error {
	var suite ciphersuite.Ciphersuite = ed25519_sha512.New()
	if secp {
		suite = secp256k1_sha256.New()
	}
	signer := service.NewFrostService(suite)
	config := frost.Configuration{MinSigners: 4, MaxSigners: 7, Group: suite.Group()}
	packages, key, err := signer.GenerateKeys(config, []frost.Identifier{1, 2, 3, 4, 5, 6, 7})
	if err != nil {
		return err
	}
	// The library takes the threshold from the number of verification shares.
	four := packages[:4]
	for i := range four {
		four[i].VerificationShares = four[i].VerificationShares[:4]
	}
	public, message := ed25519.PublicKey(key.Bytes()), make([]byte, 32)
	var signature []byte
	if secp { // V is still Ed25519's
		private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		public, signature = ed25519.PublicKey(private[ed25519.SeedSize:]), ed25519.Sign(private, message)
	}
	verify := func() error {
		if !ed25519.Verify(public, message, signature) {
			return errors.New("the peer made an invalid signature")
		}
		return nil
	}
	sign := func() error {
		made, err := signer.Sign(four, message)
		if err != nil {
			return err
		}
		if secp {
			return signer.Verify(message, made, key)
		}
		signature = append(made.R.Bytes(), made.Z.Bytes()...)
		return verify()
	}
	var signing, verifying meter
	for range turns {
		if err := signing.run(signaturesPerTurn, sign); err != nil {
			return err
		}
		if err := verifying.run(verificationsPerTurn, verify); err != nil {
			return err
		}
	}
	each, v := signing.microseconds(), verifying.microseconds()
	fmt.Printf("go-frost 4-of-7: %.1f V a signature (%.0f us of CPU; V = %.1f us)\n", each/v, each, v)
	return nil
}

// meter adds up the CPU time of the whole process, garbage collection included.
type meter struct {
	used  time.Duration
	calls int
}

func (m *meter) run(calls int, f func() error) error {
	start := cpuTime()
	for range calls {
		if err := f(); err != nil {
			return err
		}
	}
	m.used, m.calls = m.used+cpuTime()-start, m.calls+calls
	return nil
}

func (m *meter) microseconds() float64 { return m.used.Seconds() * 1e6 / float64(m.calls) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
