package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/credential"
)

const (
	// A batch of busyBatch requests or more is followed by batchGap, and a smaller one by its part of that.
	batchGap, busyBatch = 10 * time.Millisecond, 64
	batchLimit          = 5 * time.Second
	idleConnections     = 128
)

// ThroughGateways returns a dialer whose links send JSON with a token: single calls if that is their API, and otherwise batches.
// With jobs, each request is sent as a job with a random name, and its stamp is not sent at all.
// It names the keys of labelled by their labels, and any other by its ID.
func (c *Client) ThroughGateways(token string, jobs bool, labelled []client.KeyID) Dialer {
	indexes := make(map[keyPrefix]int32, len(labelled))
	for i, key := range labelled {
		indexes[keyPrefix(key[:])] = int32(i)
	}
	transport := &http.Transport{TLSClientConfig: c.Access.TLS.Clone(), MaxIdleConnsPerHost: idleConnections}
	return &gatewayDialer{Client: c, token: token, jobs: jobs, indexes: indexes, http: &http.Client{Transport: transport, Timeout: batchLimit}}
}

// keyPrefix is enough of a key's ID to tell it from the others.
type keyPrefix [12]byte

type gatewayDialer struct {
	*Client
	token    string
	jobs     bool
	indexes  map[keyPrefix]int32 // of the keys that go by label
	http     *http.Client
	batchers sync.Map // of *batcher, by URL
}

type batchRow struct {
	Job     string `json:"job,omitempty"`
	ID      string `json:"request_id,omitempty"`
	Key     string `json:"key,omitempty"`
	Label   string `json:"label,omitempty"`
	Path    string `json:"path,omitempty"`
	Message []byte `json:"message"`

	Approval []byte `json:"approval,omitempty"`
}

func (g *gatewayDialer) rowOf(r *client.Request) batchRow {
	row := batchRow{Path: r.Path, Message: r.Message}
	if r.Message == nil {
		row.Message = []byte{}
	}
	if index, labelled := g.indexes[keyPrefix(r.Key[:])]; labelled {
		row.Label = label(int(index))
	} else {
		row.Key = r.Key.String()
	}
	if g.jobs {
		random := sha256.Sum256([]byte(r.ID.Name()))
		row.Job = hex.EncodeToString(random[:18]) // as long as a UUID
	} else {
		row.ID = string(r.ID)
	}
	if g.JobApprover != nil {
		job := client.Job{ID: row.Job, Key: r.Key, Message: r.Message}
		if r.Path != "" {
			job.Path = &r.Path
		}
		row.Approval, _ = g.JobApprover.ApproveJob(job) // the parties deny a job that has none
	}
	return row
}

// Dial implements [Dialer].
func (g *gatewayDialer) Dial(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	link, err := g.dialUnary(ctx, to, func(ctx context.Context, to Coordinator, address *url.URL) (caller, error) {
		plain, err := g.dialJSON(ctx, to, address)
		if err != nil {
			return nil, err
		}
		single := &singleCaller{plain.(*jsonCaller), g}
		single.bearer = g.token
		return single, nil
	}, answers)
	if err != nil || to.API == workload.JSON || to.API == workload.JSON2 {
		return link, err
	}
	shared, _ := g.batchers.LoadOrStore(to.URL, &batcher{dialer: g, url: to.URL})
	return &batchLink{link.(*unary), shared.(*batcher)}, nil
}

type singleCaller struct {
	*jsonCaller
	dialer *gatewayDialer
}

func (s *singleCaller) sign(ctx context.Context, r *client.Request) (answer, error) {
	body, err := json.Marshal(s.dialer.rowOf(r))
	if err != nil {
		return answer{}, err
	}
	return s.do(ctx, "POST /v1/sign", credential.Subject{}, body)
}

// batchLink is a unary link that puts its calls in batches.
type batchLink struct {
	*unary
	batcher *batcher
}

func (l *batchLink) Send(r client.Request) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return context.Cause(l.ctx)
	}
	return l.batcher.add(batched{l.unary, r})
}

type batched struct {
	link *unary
	client.Request
}

// batcher sends the requests of all of a gateway's sessions. No batch waits for an earlier one, or the load would not be an open loop.
type batcher struct {
	dialer *gatewayDialer
	url    string

	mu       sync.Mutex
	waiting  []batched
	open     int // requests that have no answer
	draining bool
}

func (b *batcher) add(r batched) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open > backlog {
		return errBacklog
	}
	r.link.calls.Add(1)
	b.open++
	if b.waiting = append(b.waiting, r); !b.draining {
		b.draining = true
		go b.drain()
	}
	return nil
}

func (b *batcher) drain() {
	for batch := b.take(); len(batch) > 0; batch = b.take() {
		go b.send(batch)
		if len(batch) < pb.MaxBatchCalls {
			time.Sleep(batchGap * time.Duration(min(len(batch), busyBatch)) / busyBatch)
		}
	}
}

func (b *batcher) take() (batch []batched) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := min(len(b.waiting), pb.MaxBatchCalls)
	batch, b.waiting, b.draining = b.waiting[:n:n], b.waiting[n:], n > 0
	return batch
}

func (b *batcher) send(batch []batched) {
	rows := make([]batchRow, len(batch))
	for i := range batch {
		rows[i] = b.dialer.rowOf(&batch[i].Request)
	}
	answers, err := b.dialer.post(b.url, rows)
	for i, r := range batch {
		if err != nil {
			r.link.end(err)
		} else {
			r.link.answers([]client.Answer{answers[i].to(r.Ref)})
		}
		r.link.calls.Done()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open -= len(batch)
}

func (g *gatewayDialer) post(gateway string, rows []batchRow) ([]answer, error) {
	body, err := json.Marshal(map[string][]batchRow{"requests": rows})
	if err != nil {
		return nil, err
	}
	if len(body) > pb.MaxRequestBytes && len(rows) > 1 {
		return g.postHalves(gateway, rows)
	}
	request, err := http.NewRequest(http.MethodPost, gateway+"/v1/sign/batch", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := g.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return answersIn(response, len(rows))
}

func (g *gatewayDialer) postHalves(gateway string, rows []batchRow) ([]answer, error) {
	first, err := g.post(gateway, rows[:len(rows)/2])
	if err != nil {
		return nil, err
	}
	second, err := g.post(gateway, rows[len(rows)/2:])
	return append(first, second...), err
}

// answersIn gives a refusal of the whole batch to each of its requests.
func answersIn(response *http.Response, requests int) ([]answer, error) {
	var reply struct {
		answer
		Results []struct {
			Signature []byte `json:"signature"`
			Refusal   answer `json:"refusal"`
		} `json:"results"`
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return nil, err
	}
	if reply.Code == "" && len(reply.Results) != requests {
		return nil, fmt.Errorf("a batch of %d got status %s and %d results", requests, response.Status, len(reply.Results))
	}
	answers := make([]answer, requests)
	for i := range answers {
		answers[i] = reply.answer
		if reply.Code == "" {
			answers[i] = reply.Results[i].Refusal
			answers[i].Signature = reply.Results[i].Signature
		}
	}
	return answers, nil
}
