package load

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// secretPath is the file of a workload's client. The first is the layout's own.
func secretPath(l *dev.Layout, client int) string {
	if client == 1 {
		return l.ClientPath()
	}
	return filepath.Join(filepath.Dir(l.ClientPath()), fmt.Sprintf("client%d.secret", client))
}

// Enrol makes the secrets of clients 2 to n, and lets them use every key.
func Enrol(l *dev.Layout, n int) error {
	var added []policy.Client
	for i := 2; i <= n; i++ {
		s, err := secret.NewClient(rand.Reader)
		if err == nil {
			err = s.Save(secretPath(l, i))
		}
		if err != nil {
			return err
		}
		added = append(added, policy.Client{Name: fmt.Sprint("client", i), Key: s.Public(), Use: []string{policy.AnyGroup}})
	}
	if len(added) == 0 {
		return nil
	}
	return l.Amend(func(r *policy.Rules) { r.Clients = append(r.Clients, added...) })
}

// Forget undoes what Enrol, Guard and Amend did to a layout in an earlier run.
func Forget(l *dev.Layout) error {
	errs := []error{os.RemoveAll(l.ApproverPath())}
	for i := 2; i <= workload.MaxClients; i++ {
		errs = append(errs, os.RemoveAll(secretPath(l, i)))
	}
	return errors.Join(errors.Join(errs...), l.Amend(func(r *policy.Rules) {
		r.Clients = slices.DeleteFunc(r.Clients, func(c policy.Client) bool { return c.Name != fixture.ClientName })
		r.Clients[0].Approvers = nil
		r.Disabled = nil
	}))
}

// Dialers loads clients 1 to n. trust is for https URLs, and guarded for a layout after [dev.Layout.Guard].
func Dialers(l *dev.Layout, n int, trust *tls.Config, guarded bool) ([]Dialer, error) {
	dialers := make([]Dialer, n)
	for i := range dialers {
		c, err := LoadClient(l.ManifestPath(), secretPath(l, i+1), trust)
		if err != nil {
			return nil, err
		}
		if dialers[i] = c; guarded {
			approver, err := LoadApprover(l.ManifestPath(), l.ApproverPath(), c.Access.Identity)
			if err != nil {
				return nil, err
			}
			dialers[i] = approvedDialer{c, approver}
		}
	}
	return dialers, nil
}
