package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// certify writes a fresh certificate for loopback, and returns a configuration that trusts only it.
func (c *cluster) certify(cfg *config.Coordinator) *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	c.Must(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	c.Must(err)
	text, roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	c.Must(os.WriteFile(cfg.TLSCert, text, 0o600))
	c.Must(os.WriteFile(cfg.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return &tls.Config{RootCAs: roots}
}

func TestCertificateIsRenewedWithoutARestart(t *testing.T) {
	c := start(t, testcluster.Options{})
	n := c.Coordinators[1]
	var cfg config.Coordinator
	c.Must(config.Load(n.Config, &cfg))
	cfg.TLSCert, cfg.TLSKey = filepath.Join(c.Dir, "api.crt"), filepath.Join(c.Dir, "api.key")
	c.Must(config.Save(n.Config, &cfg))
	c.Stop(n)
	for range 2 {
		trust := c.certify(&cfg)
		c.Start(n)
		c.Await(func() error {
			api, err := client.New(client.Config{Coordinators: []string{"https://" + n.Address}, Access: client.Access{Token: c.Token, TLS: trust}})
			c.Must(err)
			defer api.Close()
			_, err = api.Sign(t.Context(), c.newID(c.api), c.Keys[0].ID, []byte("pay"))
			return err
		})
		c.awaitMetric(n, "oncesig_reload_failed 0")
	}
}

func TestNodesSayWhyTheyCannotStart(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.Must(os.WriteFile(filepath.Join(c.Dir, "short"), []byte("hunter2\n"), 0o600))
	party, coordinator := read(t, c.Party(1).Config), read(t, c.Coordinators[0].Config)
	for _, e := range []struct{ command, text, want string }{
		{"party", party, "another process is using this data directory"},
		{"party", strings.Replace(party, "p1.policy", "p2.policy", 1), "not this party's"},
		{"party", "cell = 9\n" + party, "lists no cell 9"},
		{"party", coordinator, "unknown field"},
		{"coordinator", coordinator, "address already in use"},
		{"coordinator", strings.Replace(coordinator, c.Coordinators[0].Address, "192.0.2.1:443", 1), "needs tls_cert"},
		{"coordinator", strings.Replace(coordinator, c.TokenPath(), "short", 1), "a token has 16 to 4096"},
	} {
		path := filepath.Join(c.Dir, "edited.toml")
		c.Must(os.WriteFile(path, []byte(e.text), 0o600))
		if out, err := c.Run(e.command, "--config", path); err == nil || !strings.Contains(out, e.want) {
			t.Errorf("got %q, want %q", out, e.want)
		}
	}
	c.signs(c.Keys[0])
}

func TestWebPagesCannotDrainAParty(t *testing.T) {
	c := start(t, testcluster.Options{})
	for _, disguise := range []func(*http.Request){
		func(r *http.Request) { r.Header.Set("Origin", "https://example.com") },
		func(r *http.Request) { r.Host = "rebound.example.com" },
	} {
		request, err := http.NewRequest(http.MethodPost, "http://"+c.Party(1).Admin+"/drain", nil)
		c.Must(err)
		disguise(request)
		response, err := web.Do(request)
		c.Must(err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden || c.Status(c.Party(1)).Draining {
			t.Errorf("got %s", response.Status)
		}
	}
}

func TestAnotherUserCannotDrainAParty(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can call as another user")
	}
	c := start(t, twoOfThree(1))
	n := c.Party(1)
	stranger := exec.CommandContext(t.Context(), "curl", "-sS", "--noproxy", "*", "-X", "POST", "http://"+n.Admin+"/drain")
	stranger.Dir, stranger.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if out, err := stranger.CombinedOutput(); !strings.Contains(string(out), "own user") || c.Status(n).Draining {
		t.Fatalf("got %q and %v", out, err)
	}
	c.does("party", "drain", "--config", n.Config)
}
