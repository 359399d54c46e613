package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// BenchmarkOldIDs gives all nodes' CPU for a new signature and for each way to ask for an old one, at 5,000 calls a
// second. Then it gives their reads for one call when nothing is in the kernel's memory, which needs TMPDIR on a real disk.
func BenchmarkOldIDs(b *testing.B) {
	const signatures, together, coldCalls = 50_000, 10, 200
	c := testcluster.Start(b, testcluster.Options{Plan: dev.Plan{Coordinators: 1}, Pool: 500_000})
	c.AwaitSeated(c.Parties...)
	api := c.Client()
	key := c.Keys[0].ID
	message := make([]byte, 250)
	signed := make([]reply, signatures)
	same := func(i int, signature []byte, err error) error {
		if err == nil && !bytes.Equal(signature, signed[i].Signature) {
			return errors.New("an old ID did not get its signature")
		}
		return err
	}
	paced := func(name string, step int, call func(i int) error) {
		var calls errgroup.Group
		before, _ := nodesUse(c)
		began := time.Now()
		for i := 0; i < signatures; i += step {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 5000)))
			calls.Go(func() error { return call(i) })
		}
		c.Must(calls.Wait())
		after, _ := nodesUse(c)
		b.ReportMetric((after-before)*1e6/signatures, name+"-us")
	}
	sign := func(i int) (err error) {
		if signed[i].RequestID, err = api.NewRequestID(b.Context(), ""); err == nil {
			signed[i].Signature, err = api.Sign(b.Context(), signed[i].RequestID, key, message)
		}
		return err
	}
	paced("new", 1, sign) // while the pool fills
	paced("new", 1, sign)
	c.Stop(c.Nodes()...)
	c.Start(c.Nodes()...)
	c.AwaitSeated(c.Parties...)
	rand.Shuffle(signatures, func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })

	repeat := func(i int) error {
		signature, err := api.Sign(b.Context(), signed[i].RequestID, key, message)
		return same(i, signature, err)
	}
	lookUp := func(i int) error {
		result, err := api.Lookup(b.Context(), signed[i].RequestID)
		return same(i, result.Signature, err)
	}
	inJSON := func(i, n int) error {
		replies, err := repeatInJSON(c, signed[i:i+n], message)
		for j, r := range replies {
			err = same(i+j, r.Signature, err)
		}
		return err
	}
	paced("sdk", 1, repeat) // likewise
	paced("sdk", 1, repeat)
	paced("lookup", 1, lookUp)
	paced("json", together, func(i int) error { return inJSON(i, together) })
	for name, call := range map[string]func(int) error{"sdk": repeat, "lookup": lookUp, "json": func(i int) error { return inJSON(i, 1) }} {
		_, before := nodesUse(c)
		for i := range coldCalls {
			uncacheResults(c)
			c.Must(call(i))
		}
		_, after := nodesUse(c)
		b.ReportMetric((after-before)/1000/coldCalls, name+"-KB")
	}
}

func repeatInJSON(c *testcluster.Cluster, signed []reply, message []byte) ([]reply, error) {
	var requests []map[string]any
	for _, r := range signed {
		requests = append(requests, map[string]any{"request_id": r.RequestID, "key": c.Keys[0].ID, "message": message})
	}
	body, _ := json.Marshal(map[string]any{"requests": requests})
	request, _ := http.NewRequest(http.MethodPost, c.Coordinators[0].URL()+"/v1/sign/batch", bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct{ Results []reply }
	if json.NewDecoder(response.Body).Decode(&answer) != nil || len(answer.Results) != len(signed) {
		return nil, fmt.Errorf("a batch got %s", response.Status)
	}
	return answer.Results, nil
}

func nodesUse(c *testcluster.Cluster) (cpuSeconds, bytesRead float64) {
	for _, n := range c.Nodes() {
		p, err := procfs.NewProc(c.Host(n).Process().PID())
		c.Must(err)
		stat, err := p.Stat()
		c.Must(err)
		io, err := p.IO()
		c.Must(err)
		cpuSeconds += stat.CPUTime()
		bytesRead += float64(io.ReadBytes)
	}
	return cpuSeconds, bytesRead
}

func uncacheResults(c *testcluster.Cluster) {
	for _, n := range c.Parties {
		paths, _ := filepath.Glob(filepath.Join(n.DataDir, results.Dir, "*.v3.*"))
		for _, path := range paths {
			f, err := os.Open(path)
			c.Must(err)
			c.Must(errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
		}
	}
}
