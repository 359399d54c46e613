package load

import (
	"context"

	"keelway.example/oncesig/client"
)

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
