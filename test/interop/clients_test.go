package interop_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// This file has the cases about whose answer a client takes. calls_test.go has those on a real cluster.

// briefly is a call about one job or label, which soon runs out of time.
func briefly(call, name string, space *string, urls ...string) question {
	return question{Call: call, Items: []item{{Name: name, Message: "pay 5"}}, Space: space, URLs: urls, Token: apitest.Token, Timeout: 500 * time.Millisecond}
}

// trial is one kind of client, and a gateway that is real but for its parties and its store.
type trial struct {
	shell
	ask     clientKind
	cluster *apitest.Cluster
	ours    *apitest.Coordinator
	space   string
	key     client.KeyID
}

// want repeats a question until its error matches. Until then it may only run out of time.
func (r trial) want(pattern string, q question) {
	r.Helper()
	q.Items[0].Key = r.key
	for end := time.Now().Add(testcluster.Patience); ; {
		got := r.ask(q, r.shell)[0]
		if regexp.MustCompile(pattern).MatchString(got) {
			return
		}
		if !toldToRetry.MatchString(got) || time.Now().After(end) {
			r.Errorf("%s of %s: want %s, got %s", q.Call, q.Items[0].Name, pattern, got)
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
	succeeds    = `^ok `
	disbelieved = `bad_reply: |not about this request|other keys than`
)

func (r trial) anothersReply() {
	direct := []string{r.ours.URL}
	r.want(succeeds, briefly("sign", "name-mine", nil, direct...))
	r.want(succeeds, briefly("sign", "name-paid", nil, direct...))
	r.want(succeeds, briefly("cancel", "name-void", nil, direct...))
	r.want(succeeds, briefly("createKeys", "name-paid", nil, direct...))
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
		r.want(disbelieved, briefly(crossed[0], "name-mine", nil, r.rewriting(r.ours, "name-mine", crossed[1])...))
	}
}

// A release without jobs refuses their fields in JSON, and drops them over gRPC.
func (r trial) earlierRelease() {
	old := r.cluster.Start(r, 2)
	fields, _ := proto.Marshal(&pb.SignRequest{Job: new("payout"), JobSpace: r.space})
	emptyLabels := strings.Repeat("\x3a\x00", len(fields)/2)
	urls := append(r.rewriting(old, string(fields), emptyLabels), r.ours.URL)
	r.want(disbelieved+"|no job store", briefly("sign", "payout", &r.space, urls[:1]...))
	r.want(succeeds, briefly("sign", "payout", &r.space, urls...))
	if old.Signs.Load() > 0 {
		r.Error("a gateway without jobs signed one")
	}
}

func (r trial) wronglyListedGateway() {
	foreign := r.cluster.Start(r, 2, apitest.NewJobStore().In("ours"))
	down := r.cluster.Start(r, 3)
	down.Kill()
	sign := func(space *string, gateways ...*apitest.Coordinator) question {
		return briefly("sign", "payout", space, gateways[0].URL, gateways[1].URL)
	}
	r.want("wrong_job_space: ", sign(nil, foreign, r.ours))
	r.want("until every gateway has answered", sign(nil, foreign, down))
	r.want("is empty|until every gateway has answered", sign(new(""), foreign, down))
	r.want(succeeds, sign(&r.space, down, r.ours))
	r.want(succeeds, sign(&r.space, foreign, r.ours))
	if foreign.Calls.Load() > 0 {
		r.Error("the job reached the parties through another store")
	}
}

func TestEveryClientTakesOnlyItsOwnAnswers(t *testing.T) {
	t.Parallel()
	installed := shell{t, os.Environ(), t.TempDir()}
	installed.installPackages()
	for kind, ask := range clientKinds {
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
