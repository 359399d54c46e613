package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/secret"
)

// tokenTail makes a token of a word.
const tokenTail = "9f2c41d07be35a68"

func TestTokensFollowTheirFiles(t *testing.T) {
	dir := t.TempDir()
	a, b, c := "a"+tokenTail, "b"+tokenTail, "c"+tokenTail
	cfg := &config.Coordinator{TokenFile: filepath.Join(dir, "own"), Gateways: []config.Gateway{{Client: filepath.Join(dir, "client"), TokenFile: filepath.Join(dir, "theirs")}}}
	client, err := secret.NewClient(rand.Reader)
	if err := errors.Join(err, client.Save(cfg.Gateways[0].Client), os.WriteFile(cfg.TokenFile, []byte(a), 0o600), os.WriteFile(cfg.Gateways[0].TokenFile, []byte(c), 0o600)); err != nil {
		t.Fatal(err)
	}
	gs, err := loadGateways(cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var bearers []apiserver.Bearer
	gs.serve(func(now []apiserver.Bearer) { bearers = now })
	watchers := []*watcher{watchFiles(gs)}
	for _, step := range []struct {
		text string
		want []string
	}{
		{"\uFEFF" + a + "\r\n\r\n" + b + "\r\n", []string{a, b}}, {b, []string{b}}, {"short", nil}, {a, []string{a}}, {c, nil}, {b, []string{b}},
		{strings.Repeat("#", 20) + "\n#" + a + "\n" + b, []string{b}}, {strings.Repeat("=", 20) + "\n;" + a + "\n //" + a + "\n--" + a + "\n# was leaked\n" + b, []string{b}},
		{"#" + a, nil}, {"payments-workers\n" + a, nil}, {a + "\r" + b, []string{a, b}}, {"removed", nil},
	} {
		if err := os.WriteFile(cfg.TokenFile, []byte(step.text), 0o600); err != nil || step.text == "removed" && os.Remove(cfg.TokenFile) != nil {
			t.Fatal(err)
		}
		checkAll(quiet, watchers...)
		refused := gs.list[0].watcher.refused.Load()
		var got []string
		for _, bearer := range bearers {
			if got = append(got, bearer.Token); (bearer.Client != nil) != (bearer.Token == c) {
				t.Errorf("after %q a token has the wrong client", step.text)
			}
		}
		if !slices.Equal(got, append(step.want, c)) || refused != (step.want == nil) {
			t.Errorf("after %q: %q, and refused is %t", step.text, got, refused)
		}
	}
}

func TestATokenCanBeMovedBetweenFilesInAnyOrder(t *testing.T) {
	dir := t.TempDir()
	cfg := &config.Coordinator{TokenFile: filepath.Join(dir, "first"), Gateways: []config.Gateway{{Client: filepath.Join(dir, "client"), TokenFile: filepath.Join(dir, "second")}}}
	write := func(lists ...string) { // a letter stands for each token
		for i, path := range []string{cfg.TokenFile, cfg.Gateways[0].TokenFile} {
			var text strings.Builder
			for _, letter := range lists[i] {
				text.WriteString(string(letter) + tokenTail + "\n")
			}
			if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	write("am", "b")
	client, err := secret.NewClient(rand.Reader)
	if err := errors.Join(err, client.Save(cfg.Gateways[0].Client)); err != nil {
		t.Fatal(err)
	}
	gs, err := loadGateways(cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var working map[bool]string // by whether it is the second file's
	gs.serve(func(bearers []apiserver.Bearer) {
		working = map[bool]string{}
		for _, b := range bearers {
			working[b.Client != nil] += b.Token[:1]
		}
	})
	watchers := []*watcher{watchFiles(gs)}
	for _, step := range []struct {
		first, second, want string
		refused             bool
	}{
		{"am", "bm", "am b", true}, {"a", "bm", "a bm", false}, // one file, and then the other
		{"am", "b", "am b", false}, // both at once
	} {
		write(step.first, step.second)
		checkAll(quiet, watchers...)
		if got := working[false] + " " + working[true]; got != step.want || anyRefused(watchers)() != step.refused {
			t.Errorf("with %q and %q, the tokens %q work, and a file is refused: %t", step.first, step.second, got, anyRefused(watchers)())
		}
	}
	write("am", "bm")
	if _, err := loadGateways(cfg, slog.New(slog.DiscardHandler)); err == nil {
		t.Error("it starts with a token in two files")
	}
}

func TestAValidCertificateIsKeptUntilAnotherIsValid(t *testing.T) {
	dir, now := t.TempDir(), time.Now().Truncate(time.Second)
	cfg := &config.Coordinator{TLSCert: filepath.Join(dir, "crt"), TLSKey: filepath.Join(dir, "key")}
	issue := func(from, to time.Duration) {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{NotBefore: now.Add(from), NotAfter: now.Add(to)}
		cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
		key, keyErr := x509.MarshalPKCS8PrivateKey(private)
		if err := errors.Join(certErr, keyErr, os.WriteFile(cfg.TLSCert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600),
			os.WriteFile(cfg.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	log := slog.New(slog.DiscardHandler)
	issue(-2*time.Hour, -time.Hour)
	if _, err := loadCertificate(cfg, log); err == nil {
		t.Error("it starts with an expired certificate")
	}
	issue(-time.Hour, 5*time.Hour)
	c, err := loadCertificate(cfg, log)
	if err != nil {
		t.Fatal(err)
	}
	expiry := func(at time.Duration) time.Duration { return c.at(now.Add(at)).Leaf.NotAfter.Sub(now) }
	for _, span := range [][2]time.Duration{{-2 * time.Hour, -time.Hour}, {time.Hour, 9 * time.Hour}} {
		if issue(span[0], span[1]); c.load(now) == nil || expiry(0) != 5*time.Hour {
			t.Errorf("one for %v replaced the valid certificate, or was not reported", span)
		}
	}
	if expiry(time.Hour) != 9*time.Hour {
		t.Error("the next certificate was not served when it became valid")
	}
}
