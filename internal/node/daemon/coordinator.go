package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/rawconn"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/metrics"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	coordinatorMemory = 512 << 20
	minToken          = 16
)

// RunCoordinator runs a coordinator until ctx ends, and then answers the calls under way.
func RunCoordinator(ctx context.Context, cfg *config.Coordinator) error {
	if err := console.ShowTracebacks(); err != nil {
		return err
	}
	tuneRuntime(ctx, &cfg.Node, coordinatorRole)
	log := newLogger(&cfg.Node)
	api, err := loadCoordinator(cfg)
	if err != nil {
		return err
	}
	var watchers []*watcher
	if cfg.TLSCert != "" {
		if api.TLS, watchers, err = loadCertificate(cfg, log); err != nil {
			return err
		}
	}
	credentials, err := transport.NewCredentials(api.Secret)
	if err != nil {
		return err
	}
	listener, err := listen(cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	r, latency := newRouter(cfg, api.Secret.Number, credentials, log), metrics.NewLatency()
	r.Adopt(api.Manifest)
	defer r.Close()
	watchers = append(watchers, watchManifest(cfg.Manifest, api.Manifest, log, api.Secret.Check, r.Adopt))
	stopAdmin, err := admin[[]status.Coordinator]{
		status: r.Local, unready: r.Unready, metrics: metrics.Coordinator(api.Manifest.Cluster(), r.Local, r.Ready, latency, anyRefused(watchers)),
	}.serve(&cfg.Node)
	if err != nil {
		return err
	}
	defer stopAdmin()

	api.Signer, api.Keys, api.Log = timedSigner{r, latency}, r.Keys(), log
	server := apiserver.New(api)
	ctx, cancel := context.WithCancel(ctx)
	var serveErr error
	var running sync.WaitGroup
	running.Go(func() {
		defer cancel()
		serveErr = server.Serve(rawconn.Listener{TCPListener: listener})
	})
	running.Go(func() { r.Tend(ctx) })
	log.Info("coordinator started", "version", status.Version, "listen", listener.Addr().String(), "arithmetic", curve.Backend(), "tls", api.TLS != nil,
		"holds_client_key", api.Client != nil, "manifest_revision", api.Manifest.Revision)

	watch(ctx, log, watchers...)
	r.Drain()
	patience, giveUp := context.WithTimeout(context.Background(), stopWait)
	defer giveUp()
	if err := server.Shutdown(patience); err != nil {
		log.Warn("closed connections that were still busy", "cause", err)
	}
	running.Wait()
	log.Info("coordinator stopped")
	return serveErr
}

func loadCoordinator(cfg *config.Coordinator) (api apiserver.Config, err error) {
	if api.Manifest, err = manifest.Load(cfg.Manifest); err != nil {
		return api, err
	}
	if api.Secret, err = secret.LoadCoordinator(cfg.Secret); err != nil {
		return api, err
	}
	if err := api.Secret.Check(api.Manifest); err != nil {
		return api, fmt.Errorf("%s: %w", cfg.Secret, err)
	}
	if cfg.Client != "" {
		if api.Client, err = secret.LoadClient(cfg.Client); err != nil {
			return api, err
		}
	}
	if cfg.TokenFile != "" {
		api.Token, err = LoadToken(cfg.TokenFile)
	}
	return api, err
}

// LoadToken reads the bearer token of the public API.
func LoadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF"))
	if len(token) < minToken || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s: a token is one word of %d or more ASCII characters; try `openssl rand -hex 32`", path, minToken)
	}
	return token, nil
}

// loadCertificate also returns watchers that take up a renewed certificate.
func loadCertificate(cfg *config.Coordinator, log *slog.Logger) (*tls.Config, []*watcher, error) {
	var current atomic.Pointer[tls.Certificate]
	files := []*watcher{{path: cfg.TLSCert}, {path: cfg.TLSKey}}
	load := func([]byte) error {
		pair, err := tls.LoadX509KeyPair(cfg.TLSCert, cfg.TLSKey)
		if err != nil {
			return fmt.Errorf("tls_cert and tls_key: %w", err)
		}
		if old := current.Swap(&pair); old != nil && !old.Leaf.Equal(pair.Leaf) {
			log.Info("reloaded the certificate", "expires", pair.Leaf.NotAfter)
		}
		// The two files change one after the other, and only the second makes a pair.
		for _, w := range files {
			w.refused.Store(false)
		}
		return nil
	}
	files[0].apply, files[1].apply = load, load
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil },
	}, files, load(nil)
}
