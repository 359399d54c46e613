package access

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

func (c *cluster) card(of *secret.Client) string {
	path := filepath.Join(c.t.TempDir(), "client.card")
	c.Must(of.Public().Save(path))
	return path
}

// approve is what an approver hands back for a client's request.
func (c *cluster) approve(by, worker *secret.Client, r client.Request) []byte {
	id, err := ident.ParseRequestID(string(r.ID))
	c.Must(err)
	m := c.operators.Manifest
	request := approval.Sign(m.Cluster().ID, id, ident.Key(r.Key), r.Path, sha256.Sum256(r.Message))
	return approval.NewTagger(by, m).AppendTags(nil, m, approval.Second(worker.ID(), request))
}

func TestFourOperatorsMakeAClientNeedItsApprover(t *testing.T) {
	c := start(t, dev.Plan{})
	worker, risk, key := c.guest("*"), fixture.Seeded(201).Client, c.Keys[0]
	api, awaited := c.as(worker, c.Coordinators[0]), []string{"--card", c.card(worker), "--approver", c.card(risk)}
	c.signs(api, key)
	c.says(false, "NOT in force")(c.await(0, append(awaited, "--wait", "0s")...))
	c.fourOperators("require-approver", "guest", c.card(risk), client.DefaultGroup)
	c.says(true, "withstands: 3")(c.await(0, append(awaited, "--group", client.DefaultGroup, "--hosts", "3", "--wait", "1m")...))
	c.says(false, "NOT in force")(c.await(0, append(awaited, "--wait", "0s")...)) // other groups are open

	// Only one of the four is left, and the three that named no approver refuse too.
	c.Kill(c.Parties[:3]...)
	stop := c.pester(api, key)
	var r client.Request
	c.Await(func() (err error) {
		r = client.Request{Key: key.ID, Path: "a/1", Message: message}
		if r.ID, err = api.NewRequestID(t.Context(), ""); err == nil {
			r.Approval = c.approve(risk, worker, r)
			_, err = api.SignRequest(t.Context(), r)
		}
		return err
	})
	c.noShares(c.Parties[3:], func() {
		for what, spoil := range map[string]func(*client.Request){
			"no approval":     func(r *client.Request) { r.Approval = nil },
			"its own":         func(r *client.Request) { r.Approval = c.approve(worker, worker, *r) },
			"another ID's":    func(spoilt *client.Request) { spoilt.Approval = r.Approval },
			"another message": func(r *client.Request) { r.Message = []byte("pay 10 to mallory") },
			"another path":    func(r *client.Request) { r.Path = "a/2" },
			"another key":     func(r *client.Request) { r.Key = c.Keys[1].ID },
		} {
			spoilt := r
			id, err := api.NewRequestID(t.Context(), "")
			c.Must(err)
			spoilt.ID = id
			spoilt.Approval = c.approve(risk, worker, spoilt)
			spoil(&spoilt)
			if _, err = api.SignRequest(t.Context(), spoilt); !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), "approv") {
				t.Errorf("%s: %v", what, err)
			}
		}
	})
	stop()
	_, err := api.Lookup(t.Context(), r.ID)
	c.Must(err)
}

func TestARefusalCanBeExplainedAfterwards(t *testing.T) {
	c := start(t, dev.Plan{})
	stranger := fixture.Seeded(201).Client
	c.amend(c.Parties, disable(c.Keys[0]))
	disabled, disabledErr := attempt(t.Context(), c.Client(), c.Keys[0])
	unlisted, unlistedErr := attempt(t.Context(), c.as(stranger, c.Coordinators[0]), c.Keys[0])
	c.denied("a disabled key", disabledErr)
	c.denied("an unlisted client", unlistedErr)
	if t.Failed() || !strings.Contains(disabledErr.Error(), "disabled") || strings.Contains(unlistedErr.Error(), "disabled") {
		t.Fatalf("a disabled key: %v; an unlisted client: %v", disabledErr, unlistedErr)
	}
	for id, cause := range map[client.RequestID]string{disabled: "the key is disabled", unlisted: "does not list the client"} {
		c.Await(func() error {
			for _, n := range c.Parties {
				text, _ := os.ReadFile(c.Host(n).Log)
				for line := range strings.Lines(string(text)) {
					if strings.Contains(line, string(id)) && strings.Contains(line, cause) && strings.Contains(line, c.Keys[0].ID.String()) {
						return nil
					}
				}
			}
			return errors.New("no party has logged that " + cause)
		})
	}
}
