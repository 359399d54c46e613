package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/curve"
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
	if _, err := user.Keys(ctx, f.coordinators(nil), keys); err != nil {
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
	return f.teach(ctx)
}

// teach has each tap read the keys off a party's disk, and sends them to those that have none.
func (f *Fleet) teach(ctx context.Context) error {
	var hosting, lacking []*Host
	for _, h := range f.Hosts {
		if len(h.parties()) > 0 {
			hosting = append(hosting, h)
		} else if h.captures() {
			lacking = append(lacking, h)
		}
	}
	if _, errs := callEach[None](ctx, f, hosting, "Study", None{}); errors.Join(errs...) != nil || len(lacking) == 0 {
		return errors.Join(errs...)
	}
	var commitments keyring.Commitments
	if err := f.call(ctx, hosting[0], "Learnt", true, &commitments); err != nil {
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
	API         workload.API
	Connections int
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
		if err := f.callAny(ctx, "Agree", time.Now().Add(d.In).Round(time.Second), &d.Start); err != nil {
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

func (f *Fleet) connect(ctx context.Context, d *Drive) (*load.Driver, error) {
	var known keyring.Commitments
	clients, err := load.Dialers(f.layout(), d.Workload.Clients(), f.tls, false)
	if err := errors.Join(err, f.callAny(ctx, "Learnt", false, &known)); err != nil {
		return nil, err
	}
	keys := make([]client.KeyID, d.Workload.Cluster.Keys)
	if len(known.Keys) < len(keys) {
		return nil, fmt.Errorf("the cluster has %d of the %d keys; run `oncesig-harness ready` with this workload", len(known.Keys), len(keys))
	}
	slices.SortFunc(known.Keys, func(a, b curve.Encoded) int { return bytes.Compare(a[:], b[:]) }) // alike for all parts
	for i := range keys {
		keys[i] = client.KeyID(known.Keys[i])
	}
	return load.Connect(ctx, load.Config{
		Workload: d.Workload, Part: d.Part, Keys: keys, Coordinators: f.coordinators(d.Near),
		Connections: d.Connections, API: d.API, Clients: clients, Down: declaredDown(d.Workload), Outside: true,
	})
}

// slack is how far an outside fault may be from the time that the workload gives it.
const slack = 2 * time.Second

// declaredDown takes the workload's word for when coordinators are killed or paused.
func declaredDown(w *workload.Workload) func(workload.Node, time.Duration, time.Duration) bool {
	stopping := []workload.Verb{workload.Kill, workload.Pause, workload.Restore, workload.Wipe}
	events := slices.DeleteFunc(w.Timeline(), func(e workload.Event) bool { return e.Undo || !slices.Contains(stopping, e.Do) })
	return func(n workload.Node, from, to time.Duration) bool {
		return slices.ContainsFunc(events, func(e workload.Event) bool {
			return e.On.Has(n) && e.Start-slack <= to && (e.For == nil || from <= e.Start+e.For.Duration()+slack)
		})
	}
}
