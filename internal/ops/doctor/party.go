package doctor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func (e *exam) party(ctx context.Context, cfg *config.Party) {
	m := e.manifest(cfg.Manifest)
	self, m := e.partySecret(cfg, m)
	e.memory(&cfg.Node, func() error { return daemon.FitParty(cfg) })
	e.disk(cfg)
	if self == nil {
		return
	}
	e.contents(cfg, self)
	e.firstStart(cfg, self)
	signed := e.policy(cfg.Policy, m, self.Number)
	cell := m.Cell(cfg.Cell)
	if cell == nil {
		e.add(Fail, "cell", fmt.Sprintf("the manifest lists no cell %d", cfg.Cell), "set cell to one that `oncesig manifest show` lists")
		return
	}
	e.routes(m, cfg.Routes)
	if e.Offline {
		return
	}
	if text, err := e.askAdmin(ctx, cfg.Admin, "/status"); err == nil {
		e.runningParty(text, self.Number, cfg.Cell, signed)
	} else {
		e.silentNode(cfg.Admin, cmp.Or(cfg.Listen, cell.Addresses[self.Number-1]))
	}
	e.links(ctx, m, self, cfg.Routes, ident.Peer{Cell: cfg.Cell, Party: self.Number})
}

// partySecret returns the secret and its epoch, or nothing unless the party could run under m.
func (e *exam) partySecret(cfg *config.Party, m *manifest.Manifest) (*secret.Party, *manifest.Manifest) {
	self, err := secret.LoadParty(cfg.Secret)
	if err == nil && m != nil {
		m, err = self.EpochIn(m)
	}
	if err != nil {
		e.fail("secret", err)
		return nil, nil
	}
	if within(cfg.DataDir, cfg.Secret) {
		e.add(Fail, "secret", "it is inside data_dir, where any snapshot of the data would hold it", "move it out of data_dir")
	}
	adminPath := filepath.Join(filepath.Dir(cfg.Secret), "admin.key")
	if _, err := os.Stat(adminPath); err == nil {
		e.add(Warn, "admin key", adminPath+" would let this host sign a policy of its own", "move it to the operator's own machine")
	}
	e.owner(cfg.Secret)
	if m == nil {
		return nil, nil
	}
	e.add(OK, "secret", fmt.Sprintf("party %d, pinned to this cluster", self.Number), "")
	return self, m
}

func (e *exam) policy(path string, m *manifest.Manifest, party ident.Party) *policy.Signed {
	signed, err := policy.Load(m, party, path)
	if err != nil {
		e.fail("policy", err)
		return nil
	}
	if clients := len(signed.Rules().Clients); clients == 0 {
		e.add(Warn, "policy", "it lists no client, so the party signs nothing", "run `oncesig policy add-client`")
	} else {
		e.add(OK, "policy", fmt.Sprintf("version %d, clients: %d", signed.Version(), clients), "")
	}
	return signed
}

func (e *exam) runningParty(text []byte, number ident.Party, cell ident.Cell, signed *policy.Signed) {
	var s status.Party
	if json.Unmarshal(text, &s) != nil || s.Party != int(number) || s.Cell != int(cell) {
		e.add(Fail, "process", "something other than this party answers at the admin address", "give each node its own admin address")
		return
	}
	switch {
	case s.Draining:
		e.add(Fail, "process", "it has been drained, and takes no new work", "restart it")
	case s.Ready:
		e.add(OK, "process", fmt.Sprintf("incarnation %s is ready, keys: %d, nonces: %d", s.Incarnation, s.Keys, s.Pool), "")
	default:
		e.add(Fail, "process", "it runs but is not ready: "+s.Reason, "mend any failed link below, then see docs/runbook.md")
	}
	if signed != nil && s.PolicyVersion != signed.Version() {
		e.add(Warn, "policy", fmt.Sprintf("version %d is in force, and the file holds %d", s.PolicyVersion, signed.Version()),
			"install the operator's latest policy file")
	}
	e.ways(s.Cell, s.Links)
	e.retention(s.Storage)
	e.keyObstacles(s.KeyObstacles)
	for _, alarm := range s.Alarms {
		e.add(Warn, "alarm", fmt.Sprintf("%s in party %d: %s", alarm.Kind, alarm.Party, alarm.Detail), "see docs/runbook.md")
	}
}
