package apiserver_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// The load of BenchmarkAPI is one coordinator's part of the peak.
const (
	loadVariable = "ONCESIG_TEST_LOAD"
	loadRate     = 30_000 / 7
	loadSessions = 10_000 / 7
	loadLabel    = "customer-1042"
	warmTime     = time.Second
	loadTime     = 2 * time.Second
)

var (
	loadID    = client.Stamp(ident.Stamp{}.String()).ID("payout-000000001042")
	loadKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	loadKeyID = client.KeyID(loadKey[ed25519.SeedSize:])
)

// shape is what the requests are like.
type shape struct {
	name    string
	bytes   int
	rate    float64
	derived bool
	label   bool
}

var shapes = []shape{
	{name: "32B", bytes: 32, rate: loadRate},
	{name: "256B", bytes: 256, rate: loadRate},
	{name: "1KiB", bytes: 1 << 10, rate: loadRate},
	{name: "64KiB", bytes: 64 << 10, rate: 300},
	{name: "derived", bytes: 256, rate: loadRate, derived: true},
	{name: "label", bytes: 256, rate: loadRate, label: true},
}

// suits leaves out labels without a token, and derived keys for the SDK, which would verify the stand-in's signature.
func (s shape) suits(w way) bool {
	return (!s.label || w.token) && (!s.derived || w.api != workload.SDK)
}

func (s shape) message() []byte {
	message := make([]byte, s.bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	return message
}

// way is how they are sent.
type way struct {
	name        string
	api         workload.API
	connections int
	token       bool // in place of a client key
	batch       bool
}

var ways = []way{
	{name: "shared", api: workload.Batches, connections: 1},
	{name: "stream", api: workload.Batches, connections: loadSessions},
	{name: "sdk", api: workload.SDK, connections: 10},
	{name: "grpc", api: workload.GRPC, connections: loadSessions},
	{name: "json", api: workload.JSON, connections: loadSessions},
	{name: "json-h2", api: workload.JSON2, connections: loadSessions},
	{name: "token-grpc", api: workload.GRPC, connections: 4, token: true},
	{name: "token-json", api: workload.JSON, connections: 1, token: true},
	{name: "batch-grpc", api: workload.GRPC, connections: 4, token: true, batch: true},
	{name: "batch-json", api: workload.JSON, connections: 1, token: true, batch: true},
}

// rows is how many requests go together.
func (w way) rows(s shape) int {
	if !w.batch {
		return 1
	}
	return min(100, pb.MaxRequestBytes/2/s.bytes)
}

func TestMain(m *testing.M) {
	var w, s int
	if _, err := fmt.Sscan(os.Getenv(loadVariable), &w, &s); err == nil {
		runLoad(ways[w], shapes[s], os.Args[1], os.Args[2], os.Args[3])
		return
	}
	m.Run()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// runLoad prints a line when the load has warmed up, and another when it ends.
func runLoad(w way, s shape, address, manifest, secret string) {
	own, err := load.LoadClient(manifest, secret, nil)
	check(err)
	senders := make([]func(), w.connections)
	for i := range senders {
		if w.token {
			senders[i] = dialWithToken(w, s, address)
		} else {
			senders[i] = dialWithKey(own, w, s, address)
		}
	}
	gap := float64(w.rows(s)) / s.rate * float64(time.Second)
	for _, length := range []time.Duration{warmTime, loadTime} {
		start := time.Now()
		for due := time.Duration(0); due < length; due += time.Duration(rand.ExpFloat64() * gap) {
			time.Sleep(due - time.Since(start))
			senders[rand.N(len(senders))]()
		}
		fmt.Println()
	}
}

func dialWithKey(own *load.Client, w way, s shape, address string) (send func()) {
	to := load.Coordinator{URL: "http://" + address, API: w.api, Session: w.connections > 1}
	link, err := own.Dial(context.Background(), to, func(answers []client.Answer) {
		for _, a := range answers {
			if a.Refusal != nil {
				check(a.Refusal)
			}
		}
	})
	check(err)
	request := client.Request{ID: loadID, Key: loadKeyID, Message: s.message()}
	if s.derived {
		request.Path = loadLabel
	}
	return func() { check(link.Send(request)) }
}

func dialWithToken(w way, s shape, address string) (send func()) {
	one := &pb.SignRequest{RequestId: new(string(loadID)), Message: s.message()}
	if s.label {
		one.Label = loadLabel
	} else {
		one.Key = loadKeyID.String()
	}
	if s.derived {
		one.Path = new(loadLabel)
	}
	batch := &pb.SignBatchRequest{Requests: slices.Repeat([]*pb.SignRequest{one}, w.rows(s))}
	var call func()
	switch {
	case w.api == workload.JSON && w.batch:
		call = poster("http://"+address+"/v1/sign/batch", batch)
	case w.api == workload.JSON:
		call = poster("http://"+address+"/v1/sign", one)
	case w.batch:
		call = invoker[pb.SignBatchResponse](address, pb.Signer_SignBatch_FullMethodName, batch)
	default:
		call = invoker[pb.SignResponse](address, pb.Signer_Sign_FullMethodName, one)
	}
	return func() { go call() }
}

func poster(url string, request any) func() {
	body, err := json.Marshal(request)
	check(err)
	transport := &http.Transport{MaxIdleConnsPerHost: loadSessions, DisableCompression: true}
	return func() {
		post, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
		check(err)
		post.Header = http.Header{"Authorization": {"Bearer " + apitest.Token}, "Content-Type": {"application/json"}}
		reply, err := transport.RoundTrip(post)
		check(err)
		defer reply.Body.Close()
		_, _ = io.Copy(io.Discard, reply.Body)
		if reply.StatusCode != http.StatusOK {
			check(fmt.Errorf("got %s", reply.Status))
		}
	}
}

func invoker[Reply any](address, method string, request any) func() {
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+apitest.Token)
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(err)
	return func() { check(conn.Invoke(ctx, method, request, new(Reply))) }
}
