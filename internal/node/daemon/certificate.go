package daemon

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"keelway.example/oncesig/internal/node/config"
)

// certificate is the API's, kept in step with its two files. One that is valid
// is never given up for one that is not.
type certificate struct {
	cfg   *config.Coordinator
	log   *slog.Logger
	files []*watcher

	mu      sync.Mutex
	current *tls.Certificate
	next    *tls.Certificate // in the files, but not valid yet
}

func loadCertificate(cfg *config.Coordinator, log *slog.Logger) (*certificate, error) {
	c := &certificate{cfg: cfg, log: log}
	reload := func([]byte) error { return c.load(time.Now()) }
	c.files = []*watcher{{path: cfg.TLSCert, apply: reload}, {path: cfg.TLSKey, apply: reload}}
	return c, reload(nil)
}

func (c *certificate) load(now time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next = nil
	pair, err := tls.LoadX509KeyPair(c.cfg.TLSCert, c.cfg.TLSKey)
	switch {
	case err != nil:
		return fmt.Errorf("tls_cert and tls_key: %w", err)
	case now.After(pair.Leaf.NotAfter):
		return fmt.Errorf("tls_cert expired at %s; renew it, or set this machine's clock", pair.Leaf.NotAfter.Format(time.RFC3339))
	case now.Before(pair.Leaf.NotBefore) && c.current != nil && !c.current.Leaf.Equal(pair.Leaf):
		c.next = &pair
		return fmt.Errorf("tls_cert will be served from %s, when it becomes valid", pair.Leaf.NotBefore.Format(time.RFC3339))
	}
	c.adopt(&pair)
	return nil
}

func (c *certificate) adopt(pair *tls.Certificate) {
	if c.current != nil && !c.current.Leaf.Equal(pair.Leaf) {
		c.log.Info("reloaded the certificate", "expires", pair.Leaf.NotAfter)
	}
	c.current, c.next = pair, nil
	// The two files change one after the other, and only the second makes a pair.
	for _, w := range c.files {
		w.refused.Store(false)
	}
}

func (c *certificate) at(now time.Time) *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next != nil && !now.Before(c.next.Leaf.NotBefore) {
		c.adopt(c.next)
	}
	return c.current
}

func (c *certificate) config() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.at(time.Now()), nil },
	}
}
