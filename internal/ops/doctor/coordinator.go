package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/secret"
)

const expiryNotice = 14 * 24 * time.Hour

func (e *exam) coordinator(ctx context.Context, cfg *config.Coordinator) {
	m := e.manifest(cfg.Manifest)
	e.memory(&cfg.Node, func() error { return daemon.FitCoordinator(&cfg.Node) })
	sound := true
	for _, g := range cfg.AllGateways() {
		sound = e.gateway(g) && sound
	}
	if err := daemon.CheckGateways(cfg); err != nil && sound {
		e.fail("token", err)
	}
	if cfg.TLSCert != "" {
		e.certificate(cfg)
	}
	self, err := secret.LoadCoordinator(cfg.Secret)
	if err != nil {
		e.fail("secret", err)
		return
	}
	e.owner(cfg.Secret)
	note, err := seen.Load(cfg.KeysNote())
	e.check("keys_note", cmp.Or(err, note.Err()), "it is sound, or yet to be written")
	if m == nil || !e.check("secret", self.Check(m), fmt.Sprintf("coordinator %d", self.Number)) {
		return
	}
	if cfg.Cell != nil && m.Cell(*cfg.Cell) == nil {
		e.add(Warn, "cell", fmt.Sprintf("the manifest lists no cell %d", *cfg.Cell), "set cell to one that `oncesig manifest show` lists, or leave it out")
	}
	e.routes(m, cfg.Routes)
	if e.Offline {
		return
	}
	if cfg.Jobs != nil {
		standbys := store.CheckStandbys(ctx, *cfg.Jobs)
		if errors.Is(standbys, store.ErrAsynchronous) {
			e.add(Warn, "standbys", standbys.Error(), "set synchronous_standby_names, or never promote it")
			standbys = nil
		}
		err := store.Check(ctx, *cfg.Jobs)
		if err != nil {
			err = errors.Join(standbys, err)
		}
		e.check("jobs", err, "the store is the one that jobs.id names, and syncs its commits")
	}
	var cells []status.Coordinator
	var checks daemon.GatewayChecks
	text, err := e.askAdmin(ctx, cfg.Admin, "/status")
	stranger := err == nil && json.Unmarshal(text, &cells) != nil
	if text, err := e.askAdmin(ctx, cfg.Admin, "/checks"); err == nil && json.Unmarshal(text, &checks) == nil {
		stranger = stranger || checks.Number != 0 && checks.Number != self.Number
	}
	switch reason, err := e.askAdmin(ctx, cfg.Admin, "/readyz"); {
	case stranger:
		e.add(Fail, "process", "something other than this coordinator answers at the admin address", "give each node its own admin address")
		return
	case err == nil:
		e.add(OK, "process", "it is ready", "")
	case errors.Is(err, errNotOK):
		e.add(Fail, "process", fmt.Sprintf("it runs but is not ready: %.200s", reason), "mend any failed link below, then see docs/runbook.md")
	default:
		e.silentNode(cfg.Admin, cfg.Listen)
	}
	e.runningGateway(checks)
	for _, c := range cells {
		e.ways(c.Cell, c.Links)
	}
	var selves []ident.Peer
	for _, cell := range m.Cells {
		selves = append(selves, ident.Peer{Cell: cell.Number, Coordinator: self.Number})
	}
	e.links(ctx, m, self, cfg.Routes, selves...)
}

// runningGateway has the word of the process, whose user, connections and secrets may not be doctor's.
func (e *exam) runningGateway(checks daemon.GatewayChecks) {
	if checks.Refusing {
		e.add(Fail, "files", "the running coordinator refuses one of its files, and goes by what that had before", "its log says which, and why; mend it before any restart")
	}
	if checks.Jobs != "" {
		e.add(Fail, "jobs", "the running gateway cannot use the store: "+checks.Jobs, "")
	}
	if checks.Note != "" {
		e.add(Fail, "keys_note", "the running coordinator makes no key: "+checks.Note, "mount that disk, or set keys_note to a file that it can write")
	}
	for _, client := range checks.Denied {
		e.add(Fail, "client", "the parties refuse client "+client+": their policies have revoked it, or do not list it",
			"give the gateway that client's new secret, or have the operators run `oncesig policy add-client`")
	}
	if len(checks.Unheard) > 0 {
		e.add(Warn, "client", fmt.Sprintf("the parties have not said whether their policies list %d of its clients", len(checks.Unheard)), "mend any failed link, and run this again")
	}
}

// gateway reports whether its files can be read.
func (e *exam) gateway(cfg config.Gateway) bool {
	var clientErr error
	if cfg.Client != "" {
		var client *secret.Client
		if client, clientErr = secret.LoadClient(cfg.Client); clientErr != nil {
			e.fail("client", clientErr)
		} else {
			e.add(OK, "client", fmt.Sprintf("it approves requests as client %v", client.ID()), "")
		}
	}
	if _, err := daemon.LoadTokens(cfg.TokenFile); !e.check("token", err, "well formed") {
		return false
	}
	if info, err := os.Stat(cfg.TokenFile); err == nil && info.Mode().Perm()&0o007 != 0 {
		e.add(Warn, "token", cfg.TokenFile+" is open to every user of this machine", "run chmod 600 on it, and put in a new token")
	}
	return clientErr == nil
}

func (e *exam) certificate(cfg *config.Coordinator) {
	pair, err := tls.LoadX509KeyPair(cfg.TLSCert, cfg.TLSKey)
	if err != nil {
		e.fail("tls", fmt.Errorf("tls_cert and tls_key: %w", err))
		return
	}
	leaf := pair.Leaf
	detail := fmt.Sprintf("the certificate is valid from %s to %s", leaf.NotBefore.Format(time.DateOnly), leaf.NotAfter.Format(time.DateOnly))
	switch left := time.Until(leaf.NotAfter); {
	case left < 0 || time.Until(leaf.NotBefore) > 0:
		e.add(Fail, "tls", detail, "renew it, or set this machine's clock")
	case left < expiryNotice:
		e.add(Warn, "tls", detail, "renew it; the coordinator takes up the new files without a restart")
	default:
		e.add(OK, "tls", detail, "")
	}
}
