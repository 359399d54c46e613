package dev

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// trustDir holds what is not on any party's disk: manifest, secrets and policies.
const trustDir = "cluster"

func (l *Layout) file(name string) string { return filepath.Join(l.Dir, trustDir, name) }

// ManifestPath is the manifest that every node reads.
func (l *Layout) ManifestPath() string { return l.file("manifest.toml") }

// ClientPath is the secret of the client that may do everything.
func (l *Layout) ClientPath() string { return l.file("client.secret") }

// ApproverPath is the secret that Guard makes.
func (l *Layout) ApproverPath() string { return l.file("approver.secret") }

// TokenPath is the file that holds Token.
func (l *Layout) TokenPath() string { return l.file("token") }

// PolicyPath is a party's policy, in every cell.
func (l *Layout) PolicyPath(p ident.Party) string { return l.file(fmt.Sprintf("p%d.policy", p)) }

// AdminPath is the key of a party's operator.
func (l *Layout) AdminPath(p ident.Party) string { return l.file(fmt.Sprintf("p%d.admin", p)) }

// SecretPath is a party's or a coordinator's secret.
func (l *Layout) SecretPath(node ident.Peer) string {
	if node.IsParty() {
		return l.file(fmt.Sprintf("p%d.secret", node.Party))
	}
	return l.file(fmt.Sprintf("c%d.secret", node.Coordinator))
}

func (l *Layout) random() io.Reader { return cmp.Or(l.plan.Rand, rand.Reader) }

func (l *Layout) openSecrets() error {
	if _, err := os.Stat(l.file("")); errors.Is(err, fs.ErrNotExist) {
		if err := l.makeSecrets(); err != nil {
			return err
		}
	}
	if err := l.loadSecrets(); err != nil {
		return err
	}
	m, plan := l.Cluster.Manifest, l.plan
	if cmp.Or(plan.Threshold, m.Threshold) != m.Threshold || cmp.Or(plan.Parties, len(m.Parties)) != len(m.Parties) ||
		cmp.Or(plan.Binding, m.Binding) != m.Binding {
		return fmt.Errorf("%s holds a %d-of-%d cluster with binding %v, which cannot change; use another directory",
			l.Dir, m.Threshold, len(m.Parties), m.Binding)
	}
	return nil
}

// makeSecrets writes them elsewhere first, so that a crash leaves all or none.
func (l *Layout) makeSecrets() error {
	binding := cmp.Or(l.plan.Binding, manifest.DefaultBinding)
	c, err := fixture.New(l.random(), cmp.Or(l.plan.Threshold, 4), cmp.Or(l.plan.Parties, 7), cmp.Or(l.plan.Coordinators, 2), binding)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(l.Dir, ".setup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	draft := &Layout{Dir: scratch}
	if err := os.Mkdir(draft.file(""), 0o700); err != nil {
		return err
	}
	if err := draft.saveSecrets(c, rand.Text()); err != nil {
		return err
	}
	return os.Rename(draft.file(""), l.file(""))
}

func (l *Layout) saveSecrets(c *fixture.Cluster, token string) error {
	errs := []error{
		c.Manifest.Save(l.ManifestPath()),
		c.Client.Save(l.ClientPath()),
		disk.WriteFile(l.TokenPath(), []byte(token+"\n")),
	}
	for i, s := range c.Parties {
		path := l.SecretPath(ident.Peer{Party: s.Number})
		errs = append(errs, s.Save(path), secret.MarkFirstStart(path),
			c.Admins[i].Save(l.AdminPath(s.Number)), c.Policies[i].Save(l.PolicyPath(s.Number)))
	}
	for _, s := range c.Coordinators {
		errs = append(errs, s.Save(l.SecretPath(ident.Peer{Coordinator: s.Number})))
	}
	return errors.Join(errs...)
}

func (l *Layout) loadSecrets() error {
	m, err := manifest.Load(l.ManifestPath())
	if err != nil {
		return err
	}
	client, clientErr := secret.LoadClient(l.ClientPath())
	token, tokenErr := os.ReadFile(l.TokenPath())
	c := &fixture.Cluster{Manifest: m, Client: client}
	errs := []error{clientErr, tokenErr}
	for p := range m.Cluster().Everyone().All() {
		s, secretErr := secret.LoadParty(l.SecretPath(ident.Peer{Party: p}))
		admin, adminErr := secret.LoadAdmin(l.AdminPath(p))
		signed, policyErr := policy.Load(m, p, l.PolicyPath(p))
		c.Parties, c.Admins, c.Policies = append(c.Parties, s), append(c.Admins, admin), append(c.Policies, signed)
		errs = append(errs, secretErr, adminErr, policyErr)
	}
	l.Cluster, l.Token = c, strings.TrimSpace(string(token))
	return errors.Join(errs...)
}

// coordinatorCards loads each coordinator's secret, making those that are new.
func (l *Layout) coordinatorCards() (cards []manifest.Card, err error) {
	l.Cluster.Coordinators = nil
	for _, n := range l.Coordinators {
		path := l.SecretPath(n.Peer)
		s, err := secret.LoadCoordinator(path)
		if errors.Is(err, fs.ErrNotExist) {
			if s, err = secret.NewCoordinator(l.random(), n.Peer.Coordinator); err == nil {
				err = s.Save(path)
			}
		}
		if err != nil {
			return nil, err
		}
		l.Cluster.Coordinators, cards = append(l.Cluster.Coordinators, s), append(cards, *s.Card())
	}
	return cards, nil
}

// Amend signs and installs the next version of every party's policy.
func (l *Layout) Amend(change func(*policy.Rules)) error {
	var errs []error
	for p := range l.Cluster.Manifest.Cluster().Everyone().All() {
		errs = append(errs, l.Cluster.Amend(p, change), l.Cluster.Policies[p-1].Save(l.PolicyPath(p)))
	}
	return errors.Join(errs...)
}

// Guard makes every client need a second approver for every key.
func (l *Layout) Guard() error {
	s, err := secret.LoadClient(l.ApproverPath())
	if errors.Is(err, fs.ErrNotExist) {
		if s, err = secret.NewClient(l.random()); err == nil {
			err = s.Save(l.ApproverPath())
		}
	}
	if err != nil {
		return err
	}
	return l.Amend(func(r *policy.Rules) {
		for i := range r.Clients {
			r.Clients[i].Guard([]string{policy.AnyGroup}, s.Public())
		}
	})
}
