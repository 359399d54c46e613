package access

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// thieves have the worker's token, and the gateway's secret.
type thieves struct {
	*guarded
	token, secret *client.Client
	jobs          *client.GatewayJobs
	manifest      *manifest.Manifest
}

func (g *guarded) thieves() *thieves {
	token := g.Client(g.Coordinators...)
	return &thieves{g, token, g.as(g.operators.Client, g.Coordinators[1]), token.GatewayJobs(""), g.operators.Manifest}
}

func (g *guarded) approvedJob(by *client.Approver, j client.Job) client.Job {
	var err error
	j.Approval, err = by.ApproveJob(j)
	g.Must(err)
	return j
}

// asGateway is a request that a gateway might make for a job, under a new ID.
func (th *thieves) asGateway(j client.Job) client.Request {
	id, err := th.secret.NewRequestID(th.t.Context(), approval.JobPrefix+"/"+rand.Text()+approval.JobMark(j.ID))
	th.Must(err)
	r := client.Request{ID: id, Key: j.Key, Message: j.Message}
	if j.Path != nil {
		r.Path = *j.Path
	}
	parsed, idErr := ident.ParseRequestID(string(id))
	parts, err := approval.ReadOfJob(th.manifest, j.ID, j.Approval)
	th.Must(errors.Join(idErr, err))
	if tags := parts.In(parsed.Stamp.Cell); tags != nil {
		epoch := th.manifest.EpochOf(parsed.Stamp.Cell)
		if cluster := epoch.Cluster().ID; epoch.Predecessor != nil {
			r.Approval = cluster[:4]
		}
		for _, tag := range tags[:len(epoch.Parties)] {
			r.Approval = append(r.Approval, tag[:]...)
		}
	}
	return r
}

// rob has one job approved, and tries to get anything else for that approval. No party may release a share of it.
func (th *thieves) rob(name string, parties []*dev.Node) client.Job {
	ctx := th.t.Context()
	bare := client.Job{ID: name, Key: th.Keys[0].ID, Path: new("0/5"), Message: message}
	good := th.approvedJob(th.approver, bare)
	with := func(change func(*client.Job)) client.Job {
		j := good
		change(&j)
		return j
	}
	// A name is bound by its first call, so the token's thief is given the best chance: each fraud comes first under its name.
	frauds := map[string]func(*client.Job){
		"no approval":     func(j *client.Job) { j.Approval = nil },
		"another message": func(j *client.Job) { j.Message = []byte("pay 1000 to mallory") },
		"another name":    func(j *client.Job) { j.ID += "-again" },
		"another key":     func(j *client.Job) { j.Key = th.Keys[1].ID },
		"another path":    func(j *client.Job) { j.Path = new("0/6") },
		"the parent":      func(j *client.Job) { j.Path = nil },
		"another client's": func(j *client.Job) {
			*j = th.approvedJob(th.approverOf(th.identity, fixture.Seeded(202).Client), *j)
		},
	}
	th.noShares(parties, func() {
		for what, spoil := range frauds {
			j := th.approvedJob(th.approver, with(func(j *client.Job) { j.ID += "/" + what }))
			spoil(&j)
			for range 2 {
				_, err := th.jobs.Sign(ctx, j)
				th.denied(what+", with the token", err)
				_, err = th.secret.SignRequest(ctx, th.asGateway(j))
				th.denied(what+", with the secret", err)
			}
		}
		unmarked := th.asGateway(good)
		unmarked.ID = unmarked.ID[:strings.LastIndex(string(unmarked.ID), "@")]
		for _, thief := range []*client.Client{th.token, th.secret} {
			_, err := thief.SignRequest(ctx, unmarked)
			th.denied("an ID that is not the job's", err)
		}
		if _, err := th.token.SignRequest(ctx, th.asGateway(good)); !errors.Is(err, client.ErrInvalid) {
			th.t.Errorf("the token got round the job store: %v", err)
		}
		_, err := th.jobs.Sign(ctx, bare)
		th.denied("the job, before it has its approval", err)
	})
	first, err := th.jobs.Sign(ctx, good)
	th.Must(err)
	if again, err := th.jobs.Sign(ctx, good); !bytes.Equal(again, first) {
		th.t.Errorf("the job got a second signature: %v", err)
	}
	return good
}

// An approval names no ID, so no cancel can show that the gateway's secret has not used it, or will not.
func TestNoJobThatMayHaveAnApprovalIsCalledNeverSigned(t *testing.T) {
	th := startGuarded(t, frost.FROST3).thieves()
	var fault error
	for _, name := range []string{"unsent", "begun"} {
		job := client.Job{ID: name, Key: th.Keys[0].ID, Message: message}
		if name == "begun" {
			_, err := th.jobs.Sign(t.Context(), job)
			th.denied("the job, before it has its approval", err)
		}
		approved := th.approvedJob(th.approver, job)
		if end, err := th.jobs.Cancel(t.Context(), job); err != nil || end.Outcome != client.Withdrawn {
			t.Errorf("the cancel of the job %q gave %q and %v", name, end.Outcome, err)
		}
		if _, err := th.secret.SignRequest(t.Context(), th.asGateway(approved)); err == nil {
			fault = errors.New("the gateway's secret signed a withdrawn job's message")
		} else {
			th.denied("a withdrawn job", err)
		}
	}
	known.Bug(t, "stolen-secret-reuses-job-approval", fault)
}

func TestNeitherATokenNorASecretGetsMoreThanTheApprovedJobs(t *testing.T) {
	th := startGuarded(t, frost.FROST3).thieves()
	before := th.rob("first", th.Parties)
	signature, err := th.jobs.Lookup(t.Context(), before)
	th.Must(err)
	held := th.approvedJob(th.approver, client.Job{ID: "held back", Key: th.Keys[0].ID, Message: message})
	cancelled := th.approvedJob(th.approver, client.Job{ID: "cancelled", Key: th.Keys[0].ID, Message: message})
	_, err = th.jobs.Cancel(t.Context(), cancelled)
	th.Must(err)

	th.Restart(th.Nodes()...)
	th.AwaitReady(th.Nodes()...)
	th.AwaitSeated(th.Parties...)
	th.rob("after a restart", th.Parties)
	if _, err := th.jobs.Sign(t.Context(), cancelled); !errors.Is(err, client.ErrCancelled) {
		t.Errorf("a cancelled job with its approval: %v", err)
	}

	next := th.succeed(th.token, th.secret)
	th.manifest = next.Cluster.Manifest
	if _, err := th.jobs.Sign(t.Context(), held); !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), "latest manifest") {
		t.Errorf("an approval of the old epoch alone: %v", err)
	}
	th.Must(th.approver.Follow(th.manifest.Bytes()))
	_, err = th.jobs.Sign(t.Context(), th.approvedJob(th.approver, held))
	th.Must(err)
	robbed := th.rob("after a succession", next.Parties)
	// While this bug is open, it shows that the thief's requests were sound but for their frauds.
	var fault error
	if _, err := th.secret.SignRequest(t.Context(), th.asGateway(robbed)); err == nil {
		fault = errors.New("the gateway's secret signed a job's message again")
	}
	known.Bug(t, "stolen-secret-reuses-job-approval", fault)
	if again, err := th.jobs.Sign(t.Context(), before); !bytes.Equal(again, signature) {
		t.Errorf("the first job got another answer after the succession: %v", err)
	}
}

func TestBitcoinsKeysNeedTheirApproverToo(t *testing.T) {
	th := startGuarded(t, frost.BIP445).thieves()
	th.rob("payout", th.Parties)
	r := th.request(th.secret)
	_, err := th.secret.SignRequest(t.Context(), r)
	th.denied("a request ID with no approval", err)
	_, err = th.secret.SignRequest(t.Context(), th.approved(th.approver, r))
	th.Must(err)
}

func (g *guarded) jobPassesThroughTheCommandLineAndJSON(approve func(...string) string) {
	g.command("sign", "--job", "by hand", "--key", g.Keys[0].Label, "-m", string(message), "--approval", approve("--job", "by hand"))
	request := func(job, approval string) string {
		return fmt.Sprintf(`{"job": %q, "key": "%s", "message_hex": "%x", "approval": %q}`, job, g.Keys[0].ID, message, approval)
	}
	for want, body := range map[string]string{
		`"signature"`:        request("by JSON", approve("--job", "by JSON")),
		`"denied"`:           request("by a thief", approve("--job", "by JSON")),
		`"field":"approval"`: request("by mistake", approve(g.command("request-id"))),
	} {
		for path, body := range map[string]string{"/v1/sign": body, "/v1/sign/batch": `{"requests": [` + body + `]}`} {
			g.Await(func() error {
				_, reply := g.post(path, body)
				if strings.Contains(reply, `"retry"`) {
					return errors.New(reply)
				}
				if !strings.Contains(reply, want) {
					g.t.Errorf("%s: want %s in %s", path, want, reply)
				}
				return nil
			})
		}
	}
}
