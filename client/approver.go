package client

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Approver is the second client whose word the operators' policies may demand for
// another client's requests (rule 28). It needs no connection to the cluster, and its
// secret gives no use of any key. It is safe for concurrent use.
type Approver struct {
	identity *line.Identity
	client   ident.Client
}

// NewApprover approves with its own identity the requests of one client. That
// client's ID is the `id` in its card, and what its [Identity.String] returns.
func NewApprover(own *Identity, clientID string) (*Approver, error) {
	id, err := hex.DecodeString(strings.TrimSpace(clientID))
	switch {
	case own == nil:
		return nil, errors.New("an approver needs an identity of its own")
	case err != nil || len(id) != len(ident.Client{}):
		return nil, fmt.Errorf("a client's ID is the %d hex digits of `id` in its card", 2*len(ident.Client{}))
	case ident.Client(id) == own.inner().Client():
		return nil, errors.New("a client cannot be its own approver; give the approver's secret and the other client's ID")
	}
	return &Approver{own.inner(), ident.Client(id)}, nil
}

// ApproveJob returns the Approval for the ID, key, path and message of a job at a gateway. It judges nothing.
//
// An approval cannot be withdrawn, even by a cancel. To enforce a limit, count those four durably before
// handing it out, and give nothing back. It holds in the epochs that the approver has followed.
func (a *Approver) ApproveJob(j Job) ([]byte, error) {
	r, err := j.request()
	if err != nil {
		return nil, err
	}
	if err := ident.CheckNewName(j.ID); err != nil {
		return nil, invalid("job", err)
	}
	return a.identity.SecondOfJob(a.client, j.ID, ident.Key(r.Key), r.Path, r.Message)
}

// Approve is ApproveJob for a request, under its ID alone. ErrRetry means
// that the ID is of a later epoch, whose manifest [Approver.Follow] needs.
func (a *Approver) Approve(r Request) ([]byte, error) {
	if no := r.check(); no != nil {
		return nil, no
	}
	id, err := ident.ParseRequestID(string(r.ID))
	if err == nil {
		err = ident.CheckNewName(id.Name)
	}
	if err != nil {
		return nil, invalid("request_id", err)
	}
	return a.identity.Second(a.client, id, ident.Key(r.Key), r.Path, r.Message)
}

// Follow moves on to a manifest if it is a signed successor of the one in use, and never goes
// back. So the text may come from anyone, such as the client's [Identity.Manifest]. An
// approver whose identity also serves a connected [Client] follows by itself.
func (a *Approver) Follow(manifestText []byte) error {
	m, err := manifest.Parse(manifestText)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	return a.identity.Adopt(m)
}
