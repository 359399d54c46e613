// Package e2e tests real processes, sockets and disks, as their users see them.
package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

type cluster struct {
	*testcluster.Cluster
	t   *testing.T
	api *client.Client
}

func start(t *testing.T, o testcluster.Options) *cluster {
	c := startUnseated(t, o)
	c.AwaitSeated(c.Parties...)
	return c
}

// startUnseated is for a cluster in which a coordinator does not reach every party.
func startUnseated(t *testing.T, o testcluster.Options) *cluster {
	t.Parallel()
	c := &cluster{Cluster: testcluster.Start(t, o), t: t}
	c.api = c.Client()
	return c
}

// reply is the body of a JSON answer, whether signature or refusal.
type reply struct {
	RequestID client.RequestID `json:"request_id"`
	Signature []byte           `json:"signature"`
	Code      client.Code      `json:"code"`
	Message   string           `json:"message"`
	InDoubt   bool             `json:"in_doubt"`
}

func (r reply) err() error {
	if r.Signature != nil {
		return nil
	}
	return fmt.Errorf("%w: %s", r.Code, r.Message)
}

var web = &http.Client{Timeout: testcluster.Patience, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// post makes one JSON call with no retry, and verifies a signature if it gets one.
func post(url, token string, key client.KeyID, id client.RequestID, message string) (r reply) {
	fields := map[string]any{"key": key, "message": []byte(message)}
	if id != "" {
		fields["request_id"] = id
	}
	body, _ := json.Marshal(fields)
	request, _ := http.NewRequest(http.MethodPost, url+"/v1/sign", bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&r)
	}
	if err != nil {
		return reply{Code: "no answer", Message: err.Error()}
	}
	if r.Signature != nil && !ed25519.Verify(key.PublicKey(), []byte(message), r.Signature) {
		panic(fmt.Sprintf("%s returned an invalid signature for %s", url, r.RequestID))
	}
	return r
}

func (c *cluster) post(via *dev.Node, id client.RequestID, message string) reply {
	return post(via.URL(), c.Token, c.Keys[0].ID, id, message)
}

// signs waits until a new request for the key is signed. Until then, the only
// acceptable refusals are those that tell the caller to come back.
func (c *cluster) signs(key client.Key) (r reply) {
	c.t.Helper()
	c.Await(func() error {
		r = post(c.Coordinators[0].URL(), c.Token, key.ID, "", "hello")
		if r.Code != "" && r.Code != client.ErrRetry && r.Code != client.ErrOutcomeUnknown {
			c.t.Fatal(r.err())
		}
		return r.err()
	})
	return r
}

// awaitOutput runs a command until it succeeds or fails as wanted, and prints a text so
// many times. What a command says of the parties leaves out any that answered late.
func (c *cluster) awaitOutput(succeeds bool, text string, times int, args ...string) {
	c.t.Helper()
	c.Await(func() error {
		if out, err := c.Run(args...); (err == nil) != succeeds || strings.Count(out, text) < times {
			return fmt.Errorf("oncesig %q: want success %t and %q %d times, got %v:\n%s", args, succeeds, text, times, err, out) //nolint:errorlint // may be nil
		}
		return nil
	})
}

func (c *cluster) newID(via *client.Client) client.RequestID {
	c.t.Helper()
	id, err := via.NewRequestID(c.t.Context(), "")
	c.Must(err)
	return id
}

func (c *cluster) status() *status.Cluster { return c.statusAt(c.api) }

func (c *cluster) statusAt(via *client.Client) *status.Cluster {
	c.t.Helper()
	s, err := oncall.Fetch(c.t.Context(), via)
	c.Must(err)
	return s
}

// settle waits until every pool is full, and every reserve and stamp has all its parties.
func (c *cluster) settle() {
	c.t.Helper()
	const slowestFill = 10_000 // nonces a second
	c.AwaitFor(testcluster.Patience+time.Duration(c.Status(c.Party(1)).PoolTarget/slowestFill)*time.Second, func() error {
		s := c.status()
		if reasons := oncall.Obstacles(s, oncall.Restart{}); len(reasons) > 0 {
			return fmt.Errorf("not settled: %q", reasons)
		}
		for _, p := range s.Cells[0].Parties {
			if !p.PoolFull {
				return fmt.Errorf("party %d is still filling its pool: %+v", p.Party, p)
			}
		}
		return nil
	})
	c.AwaitSeated(c.Parties...)
}

// load signs through the SDK until stop is called, and fails the test for any
// request that does not end in a signature.
type load struct {
	c      *cluster
	signed []atomic.Int64 // by each session
	stop   func()
}

func (c *cluster) startLoad() *load {
	l := &load{c: c, signed: make([]atomic.Int64, 8)}
	var stopped atomic.Bool
	var sessions sync.WaitGroup
	for i := range l.signed {
		api, key := c.Client(c.Coordinators[i%len(c.Coordinators)]), c.Keys[i%len(c.Keys)].ID
		sessions.Go(func() {
			for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
				id, err := api.NewRequestID(c.t.Context(), "")
				if err == nil {
					_, err = api.Sign(c.t.Context(), id, key, []byte(id))
				}
				if err != nil && c.t.Context().Err() == nil {
					c.t.Errorf("a request failed under load: %s: %v", id, err)
					return
				}
				l.signed[i].Add(1)
			}
		})
	}
	l.stop = func() { stopped.Store(true); sessions.Wait() }
	c.t.Cleanup(l.stop)
	l.advance()
	return l
}

// advance waits for some more signatures in every session. No request that was under
// way before then meets the test's next fault as well, and no client has an older stamp.
func (l *load) advance() {
	l.c.t.Helper()
	goals := make([]int64, len(l.signed))
	for i := range goals {
		goals[i] = l.signed[i].Load() + int64(1+100/len(goals))
	}
	l.c.Await(func() error {
		for i, goal := range goals {
			if missing := goal - l.signed[i].Load(); missing > 0 && !l.c.t.Failed() {
				return fmt.Errorf("session %d has stalled %d signatures short", i, missing)
			}
		}
		return nil
	})
}
