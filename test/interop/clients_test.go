package interop_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// This file has the cases that every client must pass.

// question is one call of a new client. Its name is a job's or a label's.
type question struct {
	call, name string
	key        client.KeyID
	space      []string // at most one
	urls       []string
}

func (q question) run(s shell, argv ...string) error {
	s.env = append(os.Environ(), "ONCESIG_URL="+strings.Join(q.urls, ","), "ONCESIG_TOKEN="+apitest.Token, "ONCESIG_TIMEOUT=500ms")
	_, err := s.tryOnce("", argv...)
	return err
}

func (q question) script(s shell, name string) error {
	return q.run(s, append(s.script(name, q.call, q.name, q.key.String()), q.space...)...)
}

func (q question) command(s shell) error {
	args, aboutKey := map[string][]string{"findKey": {"keys", "show", q.name}, "createKeys": {"keys", "create", q.name}}[q.call]
	if !aboutKey {
		args = []string{q.call, "--job", q.name, "--key", q.key.String(), "-m", "pay 5"}
	}
	for _, space := range q.space {
		args = append(args, "--job-space", space)
	}
	return q.run(s, slices.Insert(args, 0, testcluster.Binary(s))...)
}

func (q question) sdk(s shell) error {
	c, err := client.New(client.Config{Coordinators: q.urls, Access: client.Access{Token: apitest.Token}, Timeout: 500 * time.Millisecond})
	if err != nil {
		return err
	}
	defer c.Close()
	jobs, job := c.GatewayJobs(strings.Join(q.space, "")), client.Job{ID: q.name, Key: q.key, Message: []byte("pay 5")}
	switch q.call {
	case "sign":
		_, err = jobs.Sign(s.Context(), job)
	case "lookup":
		_, err = jobs.Lookup(s.Context(), job)
	case "cancel":
		_, err = jobs.Cancel(s.Context(), job)
	case "findKey":
		_, err = c.FindKey(s.Context(), "", q.name)
	case "createKeys":
		_, err = c.CreateKeys(s.Context(), "", []string{q.name}, nil)
	}
	return err
}

// trial is one kind of client, and a gateway that is real but for its parties and its store.
type trial struct {
	shell
	ask     func(question, shell) error
	cluster *apitest.Cluster
	ours    *apitest.Coordinator
	space   string
	key     client.KeyID
}

// want repeats a question until its error matches. Until then it may only run out of time.
func (r trial) want(pattern string, q question) {
	r.Helper()
	q.key = r.key
	for end := time.Now().Add(testcluster.Patience); ; {
		got := fmt.Sprint(r.ask(q, r.shell))
		if regexp.MustCompile(pattern).MatchString(got) {
			return
		}
		if !toldToRetry.MatchString(got) || time.Now().After(end) {
			r.Errorf("%s of %s: want %s, got %s", q.call, q.name, pattern, got)
			return
		}
	}
}

// rewriting returns a URL at which a gateway gets other bytes in place of some, in JSON and gRPC alike.
func (r trial) rewriting(gateway *apitest.Coordinator, sent, got string) []string {
	listener, err := new(net.ListenConfig).Listen(r.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := new(net.Dialer).DialContext(r.Context(), "tcp", gateway.Address)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for buffer := make([]byte, 64<<10); err == nil; {
			var n int
			n, err = near.Read(buffer)
			_, _ = far.Write(bytes.ReplaceAll(buffer[:n], []byte(sent), []byte(got)))
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return []string{"http://" + listener.Addr().String()}
}

const (
	succeeds    = `^<nil>$`
	disbelieved = `bad_reply: |not about this request|other keys than`
)

func (r trial) anothersReply() {
	direct := []string{r.ours.URL}
	r.want(succeeds, question{call: "sign", name: "name-mine", urls: direct})
	r.want(succeeds, question{call: "sign", name: "name-paid", urls: direct})
	r.want(succeeds, question{call: "cancel", name: "name-void", urls: direct})
	r.want(succeeds, question{call: "createKeys", name: "name-paid", urls: direct})
	for _, crossed := range [][2]string{
		{"sign", "name-paid"},
		{"sign", "name-void"},
		{"lookup", "name-paid"},
		{"lookup", "name-none"},
		{"cancel", "name-void"},
		{"findKey", "name-paid"},
		{"findKey", "name-none"},
		{"createKeys", "name-paid"},
	} {
		r.want(disbelieved, question{call: crossed[0], name: "name-mine", urls: r.rewriting(r.ours, "name-mine", crossed[1])})
	}
}

// A release without jobs refuses their fields in JSON, and drops them over gRPC.
func (r trial) earlierRelease() {
	old := r.cluster.Start(r, 2)
	fields, _ := proto.Marshal(&pb.SignRequest{Job: new("payout"), JobSpace: r.space})
	emptyLabels := strings.Repeat("\x3a\x00", len(fields)/2)
	urls := append(r.rewriting(old, string(fields), emptyLabels), r.ours.URL)
	r.want(disbelieved+"|no job store", question{call: "sign", name: "payout", space: []string{r.space}, urls: urls[:1]})
	r.want(succeeds, question{call: "sign", name: "payout", space: []string{r.space}, urls: urls})
	if old.Signs.Load() > 0 {
		r.Error("a gateway without jobs signed one")
	}
}

func (r trial) wronglyListedGateway() {
	foreign := r.cluster.Start(r, 2, apitest.NewJobStore().In("ours"))
	down := r.cluster.Start(r, 3)
	down.Kill()
	sign := func(space []string, gateways ...*apitest.Coordinator) question {
		return question{call: "sign", name: "payout", space: space, urls: []string{gateways[0].URL, gateways[1].URL}}
	}
	r.want("wrong_job_space: ", sign(nil, foreign, r.ours))
	r.want("until every gateway has answered", sign(nil, foreign, down))
	r.want("is empty|until every gateway has answered", sign([]string{""}, foreign, down))
	r.want(succeeds, sign([]string{r.space}, down, r.ours))
	r.want(succeeds, sign([]string{r.space}, foreign, r.ours))
	if foreign.Calls.Load() > 0 {
		r.Error("the job reached the parties through another store")
	}
}

func TestEveryClientTakesOnlyItsOwnAnswers(t *testing.T) {
	t.Parallel()
	installed := shell{t, os.Environ(), t.TempDir()}
	installed.installPackages()
	for kind, ask := range map[string]func(question, shell) error{
		"Go": question.sdk, "command": question.command,
		"TypeScript": func(q question, s shell) error { return q.script(s, "ask.mjs") },
		"Python":     func(q question, s shell) error { return q.script(s, "ask.py") },
	} {
		for name, test := range map[string]func(trial){
			"another's reply": trial.anothersReply, "an earlier release": trial.earlierRelease, "a wrongly listed gateway": trial.wronglyListedGateway,
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				cluster, jobs := apitest.NewCluster(t), apitest.NewJobStore()
				key := client.KeyID(cluster.Key(client.DefaultGroup, "name-mine").ID)
				test(trial{shell{t, nil, installed.dir}, ask, cluster, cluster.Start(t, 1, jobs.In("ours")), jobs.Space("ours"), key})
			})
		}
	}
}
