package interop_test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func TestAGatewayCarriesApprovalsAndCancels(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	key, m := cluster.Keys[0], cluster.Cluster.Manifest
	v := newTransitServer(newShell(t, cluster), cluster.Coordinators[0].URL(), cluster.Token)
	risk, err := secret.NewClient(rand.Reader)
	cluster.Must(err)
	for p := range m.Cluster().Everyone().All() {
		cluster.Must(cluster.Cluster.Amend(p, func(r *policy.Rules) { r.Clients[0].Guard([]string{policy.AnyGroup}, risk.Public()) }))
		cluster.Must(cluster.Cluster.Policies[p-1].Save(cluster.PolicyPath(p)))
	}
	for _, n := range cluster.Parties {
		cluster.Await(func() error {
			if got := cluster.Status(n).PolicyVersion; got != cluster.Cluster.Policies[n.Peer.Party-1].Version() {
				return fmt.Errorf("%s still obeys policy %d", n.Name, got)
			}
			return nil
		})
	}
	if status, reply := v.call("POST", "transit/sign/"+key.Label, `{"input":"aGk="}`); status != 403 || !strings.Contains(reply, "approval") {
		t.Errorf("Transit answers %d %s", status, reply)
	}

	ask := func(path string, id ident.RequestID, approved bool) (reply struct{ Code, Outcome, Signature string }) {
		body := fmt.Sprintf(`{"label":%q,"request_id":"%s","message":"aGk="`, key.Label, id)
		if approved {
			digest := approval.Second(cluster.Cluster.Client.ID(), approval.Sign(m.Cluster().ID, id, ident.Key(key.ID), "", sha256.Sum256([]byte("hi"))))
			body += `,"approval":"` + base64.StdEncoding.EncodeToString(approval.NewTagger(risk, m).AppendTags(nil, m, digest)) + `"`
		}
		_, text := v.call("POST", path, body+"}", "Authorization", "Bearer "+cluster.Token)
		cluster.Must(json.Unmarshal([]byte(text), &reply))
		return reply
	}
	text, err := cluster.Client().NewRequestID(t.Context(), "paid")
	cluster.Must(err)
	paid, err := ident.ParseRequestID(string(text))
	cluster.Must(err)
	dropped := ident.RequestID{Stamp: paid.Stamp, Name: "dropped"}

	if got := ask("sign", paid, false); got.Code != "denied" {
		t.Errorf("with no approval: %+v", got)
	}
	signature := ask("sign", paid, true).Signature
	v.wantValid(key.ID, "hi", signature)
	if found, got := ask("lookup", paid, false), ask("cancel", paid, false); found.Signature != signature || got.Outcome != "signed" || got.Signature != signature {
		t.Errorf("a signed ID was looked up as %+v, and cancelled as %+v", found, got)
	}
	if got, later := ask("cancel", dropped, false), ask("sign", dropped, true); got.Outcome != "never_signed" || later.Code != "cancelled" {
		t.Errorf("an unsent ID was cancelled as %+v, and then got %+v", got, later)
	}
}
