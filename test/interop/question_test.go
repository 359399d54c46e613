package interop_test

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// This file puts one question to any of the five clients.

// question is what a new client is asked to do. Its calls are named as in TypeScript, and signID signs under a new request ID.
// A call that takes one job is made for all the items at once.
type question struct {
	Call    string        `json:"call"`
	Items   []item        `json:"items"`
	URLs    []string      `json:"urls"`
	Token   string        `json:"token"`
	Space   *string       `json:"space,omitempty"`
	Curve   string        `json:"curve,omitempty"`
	Timeout time.Duration `json:"timeout"`
	Cancel  time.Duration `json:"cancel,omitempty"` // when the caller gives up

	// These are an approver's: its secret's file, the manifest's file and JSON, and whom it approves.
	Secret   string `json:"secret"`
	Manifest string `json:"-"`
	Verified string `json:"verified"`
	Client   string `json:"client"`

	afterwards func() // runs once the call has ended, while its client lives
}

// item is a job, a label or a target.
type item struct {
	Name    string       `json:"name"`
	Key     client.KeyID `json:"key"`
	Path    string       `json:"path,omitempty"`
	Message string       `json:"message"`
}

// clientKind returns each item's outcome, or the whole call's: an error, or "ok" and any value. It returns nil if it lacks the call.
type clientKind func(question, shell) []string

var clientKinds = map[string]clientKind{
	"Go": question.sdk, "command": question.command,
	"TypeScript":  func(q question, s shell) []string { return q.script(s, "ask.mjs") },
	"Python":      func(q question, s shell) []string { return q.script(s, "ask.py") },
	"AsyncClient": func(q question, s shell) []string { return q.script(s, "ask.py", "async") },
}

func (q question) script(s shell, name string, args ...string) (outcomes []string) {
	if q.Call == "signID" {
		return nil
	}
	argv := s.script(name, args...)
	cmd := exec.CommandContext(s.Context(), argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		return []string{err.Error()}
	}
	defer func() { _, _ = in.Close(), cmd.Wait() }()
	if err := errors.Join(json.NewEncoder(in).Encode(q), json.NewDecoder(out).Decode(&outcomes)); err != nil {
		return []string{err.Error()}
	}
	if q.afterwards != nil {
		q.afterwards()
	}
	return outcomes
}

func outcomeOf(value any, err error) string {
	if bytes, ok := value.([]byte); ok {
		value = fmt.Sprintf("%x", bytes)
	}
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint("ok ", value)
}

// command takes only what fits one command line.
func (q question) command(s shell) []string {
	one := q.Items[0]
	if q.Cancel > 0 || len(q.Items) > 1 && (one.Path != "" || q.Call != "freeze") {
		return nil
	}
	about := []string{"--key", one.Key.String(), "-m", one.Message}
	args, has := map[string][]string{
		"findKey": {"keys", "show", one.Name}, "createKeys": {"keys", "create", one.Name},
		"freeze": {"keys", "freeze"}, "thaw": {"keys", "thaw"}, "signID": append([]string{"sign"}, about...),
		"sign": nil, "lookup": nil, "cancel": nil, "approve": nil,
	}[q.Call]
	switch {
	case !has:
		return nil
	case args == nil:
		args = append([]string{q.Call, "--job", one.Name}, about...)
		if q.Space != nil && q.Call != "approve" {
			args = append(args, "--job-space", *q.Space)
		}
	case q.Call == "freeze" || q.Call == "thaw":
		for _, target := range q.Items {
			args = append(args, target.Key.String())
		}
	}
	if q.Call == "approve" {
		args = append(args, "--client", q.Secret, "--manifest", q.Manifest, "--card", q.Client)
	}
	if one.Path != "" {
		args = append(args, "--path", one.Path)
	}
	s.env = append(os.Environ(), "ONCESIG_URL="+strings.Join(q.URLs, ","), "ONCESIG_TOKEN="+q.Token, "ONCESIG_TIMEOUT="+q.Timeout.String(), "ONCESIG_CURVE="+q.Curve)
	out, err := s.tryOnce("", slices.Insert(args, 0, testcluster.Binary(s))...)
	value, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(out))
	return []string{outcomeOf(value, err)}
}

func (q question) sdk(s shell) []string {
	var curve client.Curve
	_ = curve.UnmarshalText([]byte(q.Curve))
	switch one := q.Items[0]; {
	case q.Call == "derive" && q.Curve == "":
		return nil // Go has no such call
	case q.Call == "derive":
		return []string{outcomeOf(curve.Derive(one.Key, one.Path))}
	case q.Call == "approve":
		return []string{outcomeOf(q.approve())}
	}
	c, err := client.New(client.Config{Coordinators: q.URLs, Access: client.Access{Token: q.Token, Curve: curve}})
	if err != nil {
		return []string{err.Error()}
	}
	defer c.Close()
	if q.afterwards != nil {
		defer q.afterwards()
	}
	ctx, cancel := context.WithTimeout(s.Context(), cmp.Or(q.Cancel, q.Timeout))
	defer cancel()
	if q.Call == "freeze" || q.Call == "thaw" || q.Call == "frozen" {
		return q.freezes(ctx, c)
	}
	jobs, outcomes := c.GatewayJobs(*cmp.Or(q.Space, new(""))), make([]string, len(q.Items))
	var calls sync.WaitGroup
	for i, one := range q.Items {
		calls.Go(func() { outcomes[i] = one.call(ctx, q.Call, c, jobs) })
	}
	calls.Wait()
	return outcomes
}

func (q question) approve() ([]byte, error) {
	own, err := client.LoadIdentity(q.Manifest, q.Secret)
	if err != nil {
		return nil, err
	}
	approver, err := client.NewApprover(own, q.Client)
	if err != nil {
		return nil, err
	}
	return approver.ApproveJob(q.Items[0].job())
}

func (q question) freezes(ctx context.Context, c *client.Client) (outcomes []string) {
	var targets []client.Target
	for _, one := range q.Items {
		targets = append(targets, client.Target{Key: one.Key, Path: one.Path})
	}
	switch q.Call {
	case "freeze":
		return []string{outcomeOf(c.Freeze(ctx, "", targets...))}
	case "thaw":
		return []string{outcomeOf(c.Thaw(ctx, "", targets...))}
	}
	states, err := c.Frozen(ctx, "", targets...)
	if err != nil {
		return []string{err.Error()}
	}
	for _, frozen := range states {
		outcomes = append(outcomes, outcomeOf(frozen, nil))
	}
	return outcomes
}

func (one item) job() client.Job {
	job := client.Job{ID: one.Name, Key: one.Key, Message: []byte(one.Message)}
	if one.Path != "" {
		job.Path = &one.Path
	}
	return job
}

func (one item) call(ctx context.Context, name string, c *client.Client, jobs *client.GatewayJobs) string {
	switch name {
	case "lookup":
		return outcomeOf(jobs.Lookup(ctx, one.job()))
	case "cancel":
		return outcomeOf(jobs.Cancel(ctx, one.job()))
	case "findKey":
		return outcomeOf(c.FindKey(ctx, "", one.Name))
	case "createKeys":
		return outcomeOf(c.CreateKeys(ctx, "", []string{one.Name}, nil))
	case "signID":
		_, signature, err := c.SignFresh(ctx, client.Request{Key: one.Key, Path: one.Path, Message: []byte(one.Message)}, func(client.RequestID) {})
		return outcomeOf(signature, err)
	}
	return outcomeOf(jobs.Sign(ctx, one.job()))
}
