package access

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

// guarded is a cluster whose own client needs an approver. Its thief has that client's token and secret.
type guarded struct {
	*cluster
	home     string // the approver's files
	identity *client.Identity
	approver *client.Approver
}

func (g *guarded) file(name string) string { return filepath.Join(g.home, name) }

func (c *cluster) command(args ...string) string {
	c.t.Helper()
	out, err := c.Run(args...)
	c.Must(err)
	return strings.TrimSpace(out)
}

func operator(l *dev.Layout, p ident.Party, args ...string) []string {
	return append(args, "--manifest", l.ManifestPath(), "--admin-key", l.AdminPath(p), "--policy", l.PolicyPath(p))
}

// startGuarded has the fewest operators that bind name the approver, by the manual's commands.
func startGuarded(t *testing.T, binding frost.Binding) *guarded {
	g, second := &guarded{cluster: start(t, dev.Plan{Jobs: true, Binding: binding}), home: t.TempDir()}, fixture.Seeded(201).Client
	g.Must(errors.Join(second.Save(g.file("secret")), second.Public().Save(g.file("card")),
		g.operators.Client.Public().Save(g.file("worker.card")), g.operators.Manifest.Save(g.file("manifest"))))
	for p := ident.Party(4); p <= 7; p++ {
		g.command(operator(g.Layout, p, "policy", "require-approver", fixture.ClientName, g.file("card"), "*")...)
	}
	g.command("policy", "await", "--manifest", g.ManifestPath(), "--admin-key", g.AdminPath(1),
		"--card", g.file("worker.card"), "--group", client.DefaultGroup, "--approver", g.file("card"))
	var err error
	g.identity, err = client.LoadIdentity(g.file("manifest"), g.file("secret"))
	g.Must(err)
	g.approver = g.approverOf(g.identity, g.operators.Client)
	return g
}

func (g *guarded) approverOf(own *client.Identity, of *secret.Client) *client.Approver {
	a, err := client.NewApprover(own, of.ID().String())
	g.Must(err)
	return a
}

func (g *guarded) request(api *client.Client) client.Request {
	id, err := api.NewRequestID(g.t.Context(), "")
	g.Must(err)
	return client.Request{ID: id, Key: g.Keys[0].ID, Message: message}
}

func (g *guarded) approved(by *client.Approver, r client.Request) client.Request {
	var err error
	r.Approval, err = by.Approve(r)
	g.Must(err)
	return r
}

// rob tries every way round the approver, and then signs what it did approve.
func (g *guarded) rob(thieves ...*client.Client) (client.Request, []byte) {
	ctx, bare := g.t.Context(), g.request(thieves[0])
	good, stranger := g.approved(g.approver, bare), fixture.Seeded(202).Client
	g.Must(os.RemoveAll(g.file("stranger")))
	g.Must(stranger.Save(g.file("stranger")))
	other, err := client.LoadIdentity(g.file("manifest"), g.file("stranger"))
	g.Must(err)
	with := func(change func(*client.Request)) client.Request {
		r := good
		change(&r)
		return r
	}
	frauds := map[string]client.Request{
		"no approval":                    bare,
		"another approver's":             g.approved(g.approverOf(other, g.operators.Client), bare),
		"an approval for another client": g.approved(g.approverOf(g.identity, stranger), bare),
		"another message":                with(func(r *client.Request) { r.Message = []byte("pay 10 to mallory") }),
		"another ID":                     with(func(r *client.Request) { r.ID += "-again" }),
		"another key":                    with(func(r *client.Request) { r.Key = g.Keys[1].ID }),
		"a derived key":                  with(func(r *client.Request) { r.Path = "child" }),
	}
	for what, r := range frauds {
		for _, thief := range thieves { // all but the first are retries
			_, err := thief.SignRequest(ctx, r)
			g.denied(what, err)
		}
		if _, err := thieves[0].Lookup(ctx, r.ID); !errors.Is(err, client.ErrNotFound) {
			g.t.Errorf("%s left a trace: %v", what, err)
		}
	}
	signature, err := thieves[0].SignRequest(ctx, good)
	g.Must(err)
	for what, r := range frauds {
		if again, err := thieves[1].SignRequest(ctx, r); err == nil && !bytes.Equal(again, signature) {
			g.t.Errorf("%s got a signature of its own, after the approved one", what)
		}
	}
	return good, signature
}

func TestAStolenWorkerSignsOnlyWhatItsApproverApproved(t *testing.T) {
	g := startGuarded(t, frost.FROST3)
	gateway, direct := g.Client(g.Coordinators[0]), g.as(g.operators.Client, g.Coordinators[1])
	signed, signature := g.rob(gateway, direct)

	signed.Approval = nil
	if found, err := direct.LookupMessage(t.Context(), signed); err != nil || !bytes.Equal(found, signature) {
		t.Errorf("a lookup needs no approval: %v", err)
	}
	if end, err := direct.Cancel(t.Context(), g.request(direct)); err != nil || end.Outcome != client.NeverSigned {
		t.Errorf("a cancel needs no approval: %v, %v", end, err)
	}
	own := g.connect(g.Coordinators[1], client.Access{Identity: g.identity})
	_, err := own.SignRequest(t.Context(), g.approved(g.approver, g.request(own)))
	g.denied("the approver's own request", err)

	// The one lane that is left has just one operator who named the approver.
	g.Kill(g.Parties[4:]...)
	g.Await(func() error {
		_, err := gateway.SignRequest(t.Context(), g.approved(g.approver, g.request(gateway)))
		return err
	})
	// Only under a stamp that was made without the three can a lookup prove that there is no trace.
	g.Await(func() error {
		brief, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if _, err := gateway.Lookup(brief, g.request(gateway).ID); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("a lookup of a new ID: %w", err)
		}
		return nil
	})
	g.rob(gateway, direct)
}

func TestASuccessorStillNeedsTheApprover(t *testing.T) {
	g := startGuarded(t, frost.FROST3)
	following := g.connect(g.Coordinators[0], client.Access{Identity: g.identity})
	gateway, direct := g.Client(g.Coordinators[0]), g.as(g.operators.Client, g.Coordinators[1])
	g.succeed(gateway, direct, following)
	g.rob(gateway, direct)
}

// succeed returns once the callers' new IDs are of the successor.
func (g *guarded) succeed(callers ...*client.Client) *testcluster.Cluster {
	dir := g.t.TempDir()
	g.Must(g.Succeed(dir, 0, 0))
	next := testcluster.Open(g.t, dir, dev.Plan{Coordinators: len(g.Coordinators)})
	for p := range next.Cluster.Manifest.Cluster().Everyone().All() {
		g.Must(os.Remove(next.PolicyPath(p)))
		g.command(operator(next.Layout, p, "succession", "policy", "--like", "1")...) // who named no approver
	}
	next.Start(next.Parties...)
	_, err := g.HandOver(next, "--timeout", "3m")
	g.Must(err)
	g.MoveTo(next, g.Coordinators...)
	for _, c := range g.Coordinators { // each moves by itself, and a job may go to any
		callers = append(callers, g.Client(c))
	}
	for _, api := range callers {
		g.Await(func() error {
			if id, _ := ident.ParseRequestID(string(g.request(api).ID)); id.Stamp.Cell < next.Cluster.Manifest.FirstCell {
				return errors.New("new IDs still go to the old epoch")
			}
			return nil
		})
	}
	return next
}

func (g *guarded) post(path, body string) (status int, reply string) {
	g.Await(func() error {
		r, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.Coordinators[0].URL()+path, strings.NewReader(body))
		g.Must(err)
		r.Header = http.Header{"Authorization": {"Bearer " + g.Token}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(r)
		g.Must(err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if status, reply = response.StatusCode, string(text); status == http.StatusServiceUnavailable {
			return errors.New(reply)
		}
		return err
	})
	return status, reply
}

func TestAnApprovalPassesThroughTheCommandLineAndJSONButNotTransit(t *testing.T) {
	const reason = "second client's approval"
	g := startGuarded(t, frost.FROST3)
	key, text := g.Keys[0], base64.StdEncoding.EncodeToString(message)
	approve := func(more ...string) string {
		return g.command(append([]string{
			"approve", "--client", g.file("secret"), "--manifest", g.file("manifest"),
			"--card", g.file("worker.card"), "--key", key.ID.String(), "-m", string(message),
		}, more...)...)
	}
	id := g.command("request-id")
	sign := []string{"sign", "--request-id", id, "--key", key.Label, "--path", "child", "-m", string(message)}
	if _, err := g.Run(sign...); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("sign without an approval: %v", err)
	}
	g.command(append(sign, "--approval", approve(id, "--path", "child"))...)

	id = g.command("request-id")
	fields := fmt.Sprintf(`"key": "%s", "request_id": %q, "message": %q`, key.ID, id, text)
	for path, body := range map[string]string{"/v1/sign": fields, "/v1/transit/sign/" + key.Label: fmt.Sprintf(`"input": %q`, text)} {
		if status, reply := g.post(path, "{"+body+"}"); status != http.StatusForbidden || !strings.Contains(reply, reason) {
			t.Errorf("%s without an approval: %d %s", path, status, reply)
		}
	}
	if status, reply := g.post("/v1/sign", fmt.Sprintf(`{%s, "approval": %q}`, fields, approve(id))); status != http.StatusOK {
		t.Errorf("JSON with an approval: %d %s", status, reply)
	}
	g.jobPassesThroughTheCommandLineAndJSON(approve)
}
