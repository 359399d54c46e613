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

func TestTokensFollowTheirFiles(t *testing.T) {
	dir := t.TempDir()
	a, b, c := strings.Repeat("a", 16), strings.Repeat("b", 16), strings.Repeat("c", 16)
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
	own := gs.watchers()[0]
	for _, step := range []struct {
		text string
		want []string
	}{
		{"\uFEFF" + a + "\r\n\r\n" + b + "\r\n", []string{a, b}}, {b, []string{b}}, {"short", nil}, {a, []string{a}}, {c, nil}, {b, []string{b}},
		{strings.Repeat("#", 20) + "\n#" + a + "\n" + b, []string{b}}, {strings.Repeat("=", 20) + "\n;" + a + "\n //" + a + "\n--" + a + "\n# was leaked\n" + b, []string{b}},
		{"#" + a, nil}, {"removed", nil},
	} {
		if err := os.WriteFile(cfg.TokenFile, []byte(step.text), 0o600); err != nil || step.text == "removed" && os.Remove(cfg.TokenFile) != nil {
			t.Fatal(err)
		}
		_, err := own.check()
		var got []string
		for _, bearer := range bearers {
			if got = append(got, bearer.Token); (bearer.Client != nil) != (bearer.Token == c) {
				t.Errorf("after %q a token has the wrong client", step.text)
			}
		}
		if !slices.Equal(got, append(step.want, c)) || (err != nil) != (step.want == nil) {
			t.Errorf("after %q: %q, %v", step.text, got, err)
		}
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
