// Package callers measures a program that signs through one [client.Client]. The program is
// a process of its own, so that its CPU is that of the SDK alone.
package callers

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/rig"
)

// Command is the harness's command that calls [Serve].
const Command = "caller"

// warmUp is spent on calls that do not count.
const warmUp = 500 * time.Millisecond

// Job describes the program. Its calls come at Rate, or else from so many goroutines that each wait for their answer.
type Job struct {
	Manifest, Secret string
	Approver         string // its secret, if the policies name one
	Coordinators     []string
	Keys             []client.KeyID
	Rate             float64
	Waiting          int
	Length           time.Duration
}

// Result is what the program achieved. CPU is in microseconds for each signature.
type Result struct {
	Name       string  `json:"name"`
	Rate       float64 `json:"calls_per_s"`
	P50        float64 `json:"p50_ms"`
	CPU        float64 `json:"caller_cpu_us"`
	ClusterCPU float64 `json:"cluster_cpu_us"`
	Calls      int64   `json:"calls"` // with those of the warm-up
}

// Run has a build of the harness do the job. clusterCPU reads what the nodes have used.
func Run(ctx context.Context, harness string, job *Job, clusterCPU func() time.Duration) (r Result, err error) {
	var in, complaints bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(job); err != nil {
		return r, err
	}
	cmd, before := exec.CommandContext(ctx, harness, Command), clusterCPU()
	cmd.Stdin, cmd.Stderr = &in, &complaints
	out, err := cmd.Output()
	if err != nil {
		return r, fmt.Errorf("%s %s: %w: %s", harness, Command, err, &complaints)
	}
	err = gob.NewDecoder(bytes.NewReader(out)).Decode(&r)
	r.ClusterCPU = float64((clusterCPU() - before).Microseconds()) / float64(max(r.Calls, 1))
	return r, err
}

// Serve reads a job, does it, and writes its result.
func Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	debug.SetGCPercent(100) // a program's default, and not the harness's
	p := &program{prefix: strconv.FormatInt(time.Now().UnixNano(), 36) + "-"}
	if err := gob.NewDecoder(in).Decode(&p.Job); err != nil {
		return err
	}
	identity, err := client.LoadIdentity(p.Manifest, p.Secret)
	if err != nil {
		return err
	}
	if p.Approver != "" {
		if p.approver, err = load.LoadApprover(p.Manifest, p.Approver, identity); err != nil {
			return err
		}
	}
	if p.sdk, err = client.New(client.Config{Access: client.Access{Identity: identity}, Coordinators: p.Coordinators}); err != nil {
		return err
	}
	defer p.sdk.Close()
	// Drawing keys as it goes would count against the SDK.
	for zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, uint64(len(p.Keys)-1)); len(p.draws) < 1<<18; {
		p.draws = append(p.draws, uint32(zipf.Uint64()))
	}
	if err := p.call(ctx, warmUp); err != nil {
		return err
	}
	before, _ := rig.UsageOf(os.Getpid())
	began := time.Now()
	p.latency = nil
	err = p.call(ctx, p.Length)
	after, _ := rig.UsageOf(os.Getpid())
	signed := p.latency.Count()
	median, _ := p.latency.Quantile(0.5, signed)
	return errors.Join(err, gob.NewEncoder(out).Encode(Result{
		Rate: float64(signed) / time.Since(began).Seconds(), P50: median.Seconds() * 1000, Calls: p.serial.Load(),
		CPU: float64((after.CPU - before.CPU).Microseconds()) / float64(max(signed, 1)),
	}))
}

type program struct {
	Job
	sdk      *client.Client
	approver *client.Approver // or nil
	prefix   string
	draws    []uint32 // of keys
	serial   atomic.Int64

	mu      sync.Mutex
	latency load.Histogram
}

var message = make([]byte, 250)

func (p *program) sign(ctx context.Context) error {
	n, began := p.serial.Add(1), time.Now()
	id, err := p.sdk.NewRequestID(ctx, p.prefix+strconv.FormatInt(n, 36))
	r := client.Request{ID: id, Key: p.Keys[p.draws[n%int64(len(p.draws))]], Message: message}
	if err == nil && p.approver != nil {
		r.Approval, err = p.approver.Approve(r)
	}
	if err == nil {
		_, err = p.sdk.SignRequest(ctx, r)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latency.Add(time.Since(began))
	return err
}

func (p *program) call(ctx context.Context, length time.Duration) error {
	var calls errgroup.Group
	began := time.Now()
	for range p.Waiting {
		calls.Go(func() (err error) {
			for err == nil && time.Since(began) < length {
				err = p.sign(ctx)
			}
			return err
		})
	}
	for i := range int(p.Rate * length.Seconds()) {
		time.Sleep(time.Until(began.Add(time.Duration(float64(i) / p.Rate * float64(time.Second)))))
		calls.Go(func() error { return p.sign(ctx) })
	}
	return calls.Wait()
}
