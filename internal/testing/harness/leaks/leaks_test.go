package leaks_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/testing/harness/leaks"
)

var random = rand.NewChaCha8([32]byte{})

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = random.Read(b)
	return b
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func somewhere() string { return "a message" }

// scanner knows a thousand secrets, and has been shown the early traffic.
func scanner(t *testing.T, secret []byte, early ...[]byte) *leaks.Scanner {
	t.Helper()
	s, err := leaks.New(filepath.Join(t.TempDir(), "early"))
	check(t, err)
	secrets := []leaks.Secret{{Bytes: [32]byte(secret)}}
	for range 1000 {
		secrets = append(secrets, leaks.Secret{Bytes: [32]byte(noise(32))})
	}
	for _, message := range early {
		s.Traffic(message, somewhere)
	}
	check(t, s.Learn(secrets))
	return s
}

func TestTrafficAtEveryOffset(t *testing.T) {
	secret := noise(32)
	s := scanner(t, secret, noise(100), slices.Concat(noise(7), secret))
	if s.Result().Found != 1 {
		t.Fatal("missed a secret that was sent before the keys existed")
	}
	for offset := range 100 {
		before := s.Result().Found
		between := noise(offset)
		for offset > 0 && (between[0] == secret[31] || between[offset-1] == secret[0]) { // which would make it whole
			between = noise(offset)
		}
		if s.Traffic(slices.Concat(noise(offset), secret[:31], between, secret[1:]), somewhere); s.Result().Found != before && offset > 0 {
			t.Fatalf("found part of a secret at %d", offset)
		}
		if s.Traffic(slices.Concat(noise(offset), secret), somewhere); s.Result().Found == before {
			t.Fatalf("missed a secret at %d", offset)
		}
	}
}

func TestPiecesInAStream(t *testing.T) {
	secret := noise(32)
	s := scanner(t, secret)
	for offset := range 25 {
		s.Stream(slices.Concat(noise(1<<16+offset), secret[offset:offset+8], noise(offset)), somewhere)
		if found := s.Result().Found; found != offset+1 {
			t.Fatalf("%d found after the piece at %d", found, offset)
		}
	}
}

func TestDisksAndLogs(t *testing.T) {
	secret := noise(32)
	secret[31] = 0 // as a scalar's top digits may be
	reversed := slices.Clone(secret)
	slices.Reverse(reversed)
	for name, c := range map[string]struct {
		text []byte
		log  bool
		leak bool
	}{
		"clean disk":          {noise(1 << 20), false, false},
		"across two pieces":   {slices.Concat(noise(256<<10-9), secret, noise(5)), false, true},
		"big-endian":          {slices.Concat(noise(3), reversed), false, true},
		"clean log":           {fmt.Appendf(nil, "%x %v", noise(64), noise(64)), true, false},
		"hex":                 {fmt.Appendf(nil, "share=a%X", secret), true, true},
		"base64":              {[]byte(`"x` + base64.URLEncoding.EncodeToString(append(noise(1), secret...))), true, true},
		"a traceback's word":  {fmt.Appendf(nil, "f({%#x?, 0x0})", binary.LittleEndian.Uint64(secret[24:])), true, true},
		"a traceback's array": {bytes.ReplaceAll(fmt.Appendf(nil, "%#v", secret[:10]), []byte(","), []byte("?,")), true, true},
		"a signed number":     {fmt.Append(nil, "n=", int64(binary.LittleEndian.Uint64(secret[3:]))), true, true},
		"a piece in hex":      {fmt.Appendf(nil, "%x", secret[9:17]), true, true},
		"a piece in base64":   {[]byte(base64.StdEncoding.EncodeToString(secret[:8])), true, true},
		"less than a piece":   {fmt.Appendf(nil, "%x", secret[:7]), true, false},
		"decimal":             {fmt.Append(nil, secret), true, true},
	} {
		s, dir := scanner(t, secret), t.TempDir()
		check(t, os.WriteFile(dir+"/file", c.text, 0o600))
		if c.log {
			check(t, s.Log(dir+"/file"))
		} else {
			check(t, s.Disk(dir))
		}
		if found := s.Result().Found > 0; found != c.leak {
			t.Errorf("%s: found = %t", name, found)
		}
	}
}

func BenchmarkTraffic(b *testing.B) {
	s, err := leaks.New(filepath.Join(b.TempDir(), "early"))
	secrets := make([]leaks.Secret, 8*60_000)
	for i := range secrets {
		secrets[i].Bytes = [32]byte(noise(32))
	}
	if err := errors.Join(err, s.Learn(secrets)); err != nil {
		b.Fatal(err)
	}
	traffic := noise(64 << 20)
	for name, search := range map[string]func([]byte, func() string){"whole": s.Traffic, "pieces": s.Stream} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(traffic)))
			for b.Loop() {
				search(traffic, somewhere)
			}
		})
	}
}
