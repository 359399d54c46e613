package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/gather"
)

// All sessions of one gateway share so many batches at once, as the threads of a worker would.
const (
	batchesAtOnce = 32
	batchGap      = 10 * time.Millisecond
	batchLimit    = 5 * time.Second
)

// ThroughGateways returns a dialer whose links send JSON batches with a token, whatever their API.
// With jobs, each request's name is sent as a job, and its stamp is not sent at all.
// It names the keys of labelled by their labels, and any other by its ID.
func (c *Client) ThroughGateways(token string, jobs bool, labelled []client.KeyID) Dialer {
	indexes := make(map[keyPrefix]int32, len(labelled))
	for i, key := range labelled {
		indexes[keyPrefix(key[:])] = int32(i)
	}
	transport := &http.Transport{TLSClientConfig: c.Access.TLS.Clone(), MaxIdleConnsPerHost: batchesAtOnce}
	return &gatewayDialer{Client: c, token: token, jobs: jobs, indexes: indexes, http: &http.Client{Transport: transport, Timeout: batchLimit}}
}

// keyPrefix is enough of a key's ID to tell it from the others.
type keyPrefix [12]byte

type gatewayDialer struct {
	*Client
	token   string
	jobs    bool
	indexes map[keyPrefix]int32 // of the keys that go by label
	http    *http.Client
	queues  sync.Map // of *batchQueue, by URL
}

type batchQueue = gather.Queue[batchRow, answer]

type batchRow struct {
	Job     string `json:"job,omitempty"`
	ID      string `json:"request_id,omitempty"`
	Key     string `json:"key,omitempty"`
	Label   string `json:"label,omitempty"`
	Path    string `json:"path,omitempty"`
	Message []byte `json:"message"`
}

// Dial implements [Dialer].
func (g *gatewayDialer) Dial(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	queue, _ := g.queues.LoadOrStore(to.URL, &batchQueue{
		Serve:  func(rows []batchRow) ([]answer, error) { return g.post(to.URL, rows) },
		Rounds: batchesAtOnce, Batch: pb.MaxBatchCalls, Gap: batchGap, Backlog: backlog, Stall: batchLimit,
	})
	return g.dialUnary(ctx, to, func(ctx context.Context, to Coordinator, address *url.URL) (caller, error) {
		stamps, err := g.dialJSON(ctx, to, address)
		return &batchCaller{caller: stamps, queue: queue.(*batchQueue), jobs: g.jobs, indexes: g.indexes}, err
	}, answers)
}

type batchCaller struct {
	caller
	queue   *batchQueue
	jobs    bool
	indexes map[keyPrefix]int32
}

func (b *batchCaller) sign(ctx context.Context, r *client.Request) (answer, error) {
	row := batchRow{Path: r.Path, Message: append([]byte{}, r.Message...)}
	if index, labelled := b.indexes[keyPrefix(r.Key[:])]; labelled {
		row.Label = label(int(index))
	} else {
		row.Key = r.Key.String()
	}
	if b.jobs {
		row.Job = r.ID.Name()
	} else {
		row.ID = string(r.ID)
	}
	answers, err := b.queue.Do(ctx, "", []batchRow{row})
	if err != nil {
		return answer{}, err
	}
	return answers[0], nil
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
