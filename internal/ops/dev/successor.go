package dev

import (
	"cmp"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/policy"
)

// Succeed writes into dir the secrets of a successor that every old operator has
// signed, for [Write] to lay out. It keeps the coordinators, the client and the token.
func (l *Layout) Succeed(dir string, threshold, parties int) error {
	old := l.Cluster.Manifest.Cluster()
	next, err := l.Cluster.Succeed(l.random(), cmp.Or(threshold, old.Threshold), cmp.Or(parties, old.Parties), old.Everyone())
	if err != nil {
		return err
	}
	for p := range next.Manifest.Cluster().Everyone().All() {
		rules := l.Cluster.Policies[min(p, ident.Party(old.Parties))-1].Rules()
		if err := next.Amend(p, func(r *policy.Rules) { *r = rules }); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Join(dir, trustDir), 0o700); err != nil {
		return err
	}
	return (&Layout{Dir: dir}).saveSecrets(next, l.Token)
}
