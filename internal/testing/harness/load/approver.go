package load

import (
	"context"
	"crypto/rand"
	"path/filepath"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// ApproverPath is the secret that Guard makes.
func ApproverPath(l *dev.Layout) string {
	return filepath.Join(filepath.Dir(l.ClientPath()), "approver.secret")
}

// Guard makes every client need a second approver for every key.
func Guard(l *dev.Layout) error {
	s, err := secret.NewClient(rand.Reader)
	if err == nil {
		err = s.Save(ApproverPath(l))
	}
	if err != nil {
		return err
	}
	return Amend(l, func(r *policy.Rules) {
		for i := range r.Clients {
			r.Clients[i].Approvers = []policy.Approver{{Group: policy.AnyGroup, Key: s.Public()}}
		}
	})
}

// LoadApprover reads the secret that approves a client's requests.
func LoadApprover(manifestPath, secretPath string, of *client.Identity) (*client.Approver, error) {
	own, err := client.LoadIdentity(manifestPath, secretPath)
	if err != nil {
		return nil, err
	}
	return client.NewApprover(own, of.String())
}

// approvedDialer opens links that put an approval on every request.
type approvedDialer struct {
	Dialer
	approver *client.Approver
}

func (d approvedDialer) Dial(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	link, err := d.Dialer.Dial(ctx, to, answers)
	if err != nil {
		return nil, err
	}
	return approvedLink{link, d.approver}, nil
}

type approvedLink struct {
	Link
	approver *client.Approver
}

func (l approvedLink) Send(r client.Request) (err error) {
	if r.Approval, err = l.approver.Approve(r); err != nil {
		return err
	}
	return l.Link.Send(r)
}
