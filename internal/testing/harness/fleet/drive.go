package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Ready makes the workload's keys, tells the taps about them, and waits until
// every party holds them and has filled its pool. It is safe to repeat.
func (f *Fleet) Ready(ctx context.Context, w *workload.Workload, progress io.Writer) error {
	user, err := load.LoadClient(f.layout().ManifestPath(), f.layout().ClientPath(), f.tls)
	if err != nil {
		return err
	}
	began, keys := time.Now(), int(w.Cluster.Keys)
	fmt.Fprintf(progress, "making %d keys\n", keys)
	list, err := user.ListedKeys(ctx, f.coordinators(nil), keys, filepath.Join(f.dir, "key-ids"), func(made int) { fmt.Fprintf(progress, "%d keys\n", made) })
	if err != nil {
		return fmt.Errorf("making keys: %w", err)
	}
	fmt.Fprintf(progress, "made them in %.1f s; waiting for the pools\n", time.Since(began).Seconds())
	for _, h := range f.Hosts {
		if err := meter.AwaitStock(ctx, keys, func() (parties []status.Party, err error) {
			err = f.call(ctx, h, "Parties", None{}, &parties)
			return parties, err
		}); err != nil {
			return err
		}
	}
	_, errs := callEach[None](ctx, f, f.Hosts[:min(len(f.Hosts), listKeepers)], "KeepKeys", list)
	return errors.Join(errors.Join(errs...), f.teach(ctx, keyring.Sample(keys)))
}

// listKeepers is how many taps keep the list of keys for the drivers. It may be hundreds of megabytes.
const listKeepers = 4

// teach has each tap read some keys off a party's disk, and sends them to those that have none.
func (f *Fleet) teach(ctx context.Context, keys int) error {
	var hosting, lacking []*Host
	for _, h := range f.Hosts {
		if len(h.parties()) > 0 {
			hosting = append(hosting, h)
		} else if h.captures() {
			lacking = append(lacking, h)
		}
	}
	if _, errs := callEach[None](ctx, f, hosting, "Study", keys); errors.Join(errs...) != nil || len(lacking) == 0 {
		return errors.Join(errs...)
	}
	var commitments keyring.Commitments
	if err := f.call(ctx, hosting[0], "Learnt", None{}, &commitments); err != nil {
		return err
	}
	_, errs := callEach[None](ctx, f, lacking, "Learn", &commitments)
	return errors.Join(errs...)
}

// Drive describes one machine's part of a load.
type Drive struct {
	Workload    *workload.Workload // scaled already
	Scale       float64
	Part        load.Part
	Start       time.Time     // zero means once the sessions have connected
	In          time.Duration // unless zero, the parts agree on a Start this long after the first of them began
	Near        []string      // hosts whose coordinators get this part's sessions; none means all
	Balancer    string        // if set, the host:port that gets all of this part's calls
	ByLabel     bool          // calls name their keys by label, in JSON batches with the gateways' token
	Jobs        bool          // calls are jobs, which go the same way
	API         workload.API
	Connections int
}

// Agree returns when the next load starts: a time that another machine has proposed, or else in so long.
func (f *Fleet) Agree(ctx context.Context, in time.Duration) (start time.Time, _ error) {
	err := f.callAny(ctx, "Agree", time.Now().Add(in).Round(time.Second), &start)
	return start, err
}

// Drive sends the load, and leaves its record with every tap that it can reach.
// It returns a report of this part alone.
func (f *Fleet) Drive(ctx context.Context, d Drive) (*report.Report, error) {
	for _, name := range d.Near {
		if _, err := f.host(name); err != nil {
			return nil, err
		}
	}
	if d.In > 0 {
		var err error
		if d.Start, err = f.Agree(ctx, d.In); err != nil {
			return nil, err
		}
	}
	deadline := cmp.Or(d.Start, time.Now().Add(time.Minute))
	if late := time.Since(deadline); late >= 0 {
		return nil, fmt.Errorf("the start was %v ago", late.Round(time.Second))
	}
	beforeStart, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	driver, err := f.connect(beforeStart, &d)
	if err != nil {
		return nil, fmt.Errorf("before the start: %w", err)
	}
	runtime.GC() // of the garbage from connecting, so that it does not fall into the first second
	start := cmp.Or(d.Start, time.Unix(time.Now().Unix()+2, 0))
	var readings [2]meter.Host
	var reading sync.WaitGroup
	reading.Go(func() {
		select {
		case <-time.After(time.Until(start)):
			readings[0] = meter.ReadHost("")
		case <-ctx.Done():
		}
	})
	record := driver.Run(ctx, start)
	if reading.Wait(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	readings[1] = meter.ReadHost(fmt.Sprint("load-", d.Part.Index+1))
	deposit := &Deposit{d.Workload.Name, d.Part, d.Workload.Duration, d.Scale, d.API, record, meter.StrainOf(readings[:])}
	if _, errs := callEach[None](ctx, f, f.Hosts, "Deposit", deposit); !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	return report.New(&report.Evidence{Workload: d.Workload, Record: record, Hosts: []meter.Strain{deposit.Strain}}), nil
}

func (f *Fleet) connect(ctx context.Context, d *Drive) (_ *load.Driver, err error) {
	cfg := load.Config{
		Workload: d.Workload, Binding: f.cluster.Manifest.Binding, Part: d.Part, Coordinators: f.coordinators(d.Near),
		Connections: d.Connections, API: d.API, Down: declaredDown(d.Workload), Outside: true,
	}
	trust := f.tls
	if d.Balancer != "" {
		if trust, err = f.balance(d.Balancer, &cfg); err != nil {
			return nil, err
		}
	}
	var list load.KeyList
	keys := int(d.Workload.Cluster.Keys)
	cfg.Clients, err = load.Dialers(f.layout(), d.Workload.Clients(), trust, false)
	if err := errors.Join(err, f.callAny(ctx, "Keys", keys, &list)); err != nil {
		return nil, err
	}
	cfg.Keys = list.IDs()
	if d.ByLabel || d.Jobs {
		if err := f.useGateways(&cfg, d); err != nil {
			return nil, err
		}
	}
	return load.Connect(ctx, cfg)
}

func (f *Fleet) useGateways(cfg *load.Config, d *Drive) error {
	for _, s := range cfg.Workload.Streams {
		if api := cmp.Or(s.API, cfg.API); api == workload.SDK || api == workload.GRPC || s.Client != 1 {
			return fmt.Errorf("stream %q cannot go by label or as jobs, which takes client 1, and JSON or no API of its own", s.Name)
		}
	}
	user, userErr := load.LoadClient(f.layout().ManifestPath(), f.layout().ClientPath(), f.tls)
	token, tokenErr := os.ReadFile(f.layout().TokenPath())
	if err := errors.Join(userErr, tokenErr); err != nil {
		return err
	}
	labelled := cfg.Keys
	if !d.ByLabel {
		labelled = nil
	}
	cfg.Clients[0] = user.ThroughGateways(strings.TrimSpace(string(token)), d.Jobs, labelled)
	return nil
}

// balance leaves the sessions no address but a balancer's, so that only it can move a call, and no
// fault excuses a late answer. It returns what trusts a balancer that serves the fleet's certificate.
func (f *Fleet) balance(address string, cfg *load.Config) (*tls.Config, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("the balancer: %w", err)
	}
	for _, s := range cfg.Workload.Streams {
		if cmp.Or(s.API, cfg.API) != workload.JSON || s.Client != 1 {
			return nil, fmt.Errorf("stream %q cannot go through a balancer, which takes the JSON calls of client 1", s.Name)
		}
	}
	token, err := os.ReadFile(f.layout().TokenPath())
	cfg.Coordinators = []load.Coordinator{{Name: workload.CoordinatorNode(1), Number: 1, URL: "https://" + address, Token: strings.TrimSpace(string(token))}}
	cfg.Down = func(workload.Node, time.Duration, time.Duration) bool { return false }
	trust := f.tls.Clone()
	trust.ServerName = f.Hosts[0].Name
	return trust, err
}

// declaredDown takes the workload's word for when coordinators are killed or paused.
func declaredDown(w *workload.Workload) func(workload.Node, time.Duration, time.Duration) bool {
	stopping := []workload.Verb{workload.Kill, workload.Pause, workload.Restore, workload.Wipe}
	events := slices.DeleteFunc(w.Timeline(), func(e workload.Event) bool { return e.Undo || !slices.Contains(stopping, e.Do) })
	return func(n workload.Node, from, to time.Duration) bool {
		return slices.ContainsFunc(events, func(e workload.Event) bool {
			return e.On.Has(n) && e.Start-load.OutsideSlack <= to && (e.For == nil || from <= e.Start+e.For.Duration()+load.OutsideSlack)
		})
	}
}
