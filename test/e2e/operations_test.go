package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/policy"
)

func (c *cluster) metrics(n *dev.Node) string {
	c.t.Helper()
	response, err := web.Get("http://" + n.Admin + "/metrics")
	c.Must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		c.t.Fatalf("%s: %v\n%s", response.Status, err, text)
	}
	return string(text)
}

func (c *cluster) awaitMetric(n *dev.Node, line string) {
	c.t.Helper()
	c.Await(func() error {
		if !strings.Contains(c.metrics(n), "\n"+line+"\n") {
			return fmt.Errorf("%s never showed %s", n.Name, line)
		}
		return nil
	})
}

func TestRefusalsThatReachNoCellAreCounted(t *testing.T) {
	c := start(t, twoOfThree(1))
	via := c.Coordinators[0]
	c.post(via, client.RequestID(ident.Stamp{Cell: 9}.String()+".job"), "of a cell that is not listed")
	c.awaitMetric(via, `oncesig_coordinator_refused_total{cell="none",code="retry"} 1`)

	c.Kill(c.Parties...)
	request, err := http.NewRequest(http.MethodPost, via.URL()+"/v1/sign", strings.NewReader(`{"label": "that nobody can look up", "message": ""}`))
	c.Must(err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := web.Do(request)
	c.Must(err)
	response.Body.Close()
	c.awaitMetric(via, `oncesig_coordinator_refused_total{cell="none",code="retry"} 2`)
}

func TestPolicyIsReloadedAndNeverGoesBack(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.signs(c.Keys[0])
	old := c.Cluster.Cluster.Policies[0]
	for _, n := range c.Parties {
		p := n.Peer.Party
		c.Must(c.Cluster.Cluster.Amend(p, func(r *policy.Rules) { r.Disabled = []ident.Key{ident.Key(c.Keys[0].ID)} }))
		c.Must(c.Cluster.Cluster.Policies[p-1].Save(c.PolicyPath(p)))
	}
	for _, n := range c.Parties {
		c.awaitMetric(n, fmt.Sprintf(`oncesig_party_policy_version{cell="0",party="%d"} 2`, n.Peer.Party))
	}
	if _, err := c.api.Sign(t.Context(), c.newID(c.api), c.Keys[0].ID, []byte("hello")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("with a disabled key: %v", err)
	}

	c.Must(old.Save(c.PolicyPath(1)))
	c.Must(os.WriteFile(c.PolicyPath(2), []byte("half a fi"), 0o600))
	c.Must(os.Remove(c.PolicyPath(3)))
	for _, n := range c.Parties[:3] {
		c.awaitMetric(n, "oncesig_reload_failed 1")
		if s := c.Status(n); s.PolicyVersion != 2 || !s.Ready {
			t.Errorf("after a bad policy file: %+v", s)
		}
		c.Must(c.Cluster.Cluster.Policies[n.Peer.Party-1].Save(c.PolicyPath(n.Peer.Party)))
		c.awaitMetric(n, "oncesig_reload_failed 0")
	}
	c.signs(c.Keys[1])
}
