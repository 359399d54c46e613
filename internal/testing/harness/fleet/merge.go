package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"slices"

	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Merge judges the last run from all drivers' records and all taps' captures.
// The captures go back to the start of each tap, so they include earlier runs.
func (f *Fleet) Merge(ctx context.Context, w *workload.Workload, allowLostCaptures bool) (*report.Report, error) {
	e, err := f.records(ctx, w)
	if err != nil {
		return nil, err
	}
	e.AllowLostCaptures = allowLostCaptures
	f.readings(ctx, e)
	if err := f.judgeCaptures(ctx, e); err != nil {
		return nil, err
	}
	w.Cluster.Network = nil // the machines' own is not the harness's to state
	for _, event := range w.Timeline() {
		e.Faults = append(e.Faults, stage.Done{What: event.String(), Undo: event.Undo, Planned: event.Time.Seconds()})
	}
	if len(e.Faults) > 0 {
		e.Notes = append(e.Notes, "the faults are those that the workload declares; the harness neither made nor saw them")
	}
	w.Pass.Always = slices.DeleteFunc(w.Pass.Always, func(c workload.Check) bool {
		if c == workload.NoNonceReuse && e.Capture == nil && len(e.LostCaptures) == 0 {
			e.Notes = append(e.Notes, "no_nonce_reuse was not checked: no tap has a capture")
			return true
		}
		unseen := c == workload.StaleWaits || c == workload.NoWholeKey
		if unseen {
			e.Notes = append(e.Notes, fmt.Sprintf("%s was not checked: taps see neither disks nor the links between parties", c))
		}
		return unseen
	})
	return report.New(e), nil
}

// judgeCaptures checks what is left of them. One goes with its machine.
func (f *Fleet) judgeCaptures(ctx context.Context, e *report.Evidence) (err error) {
	hosts := f.capturing()
	finished, errs := callEach[Finished](ctx, f, hosts, "Finish", None{})
	var sources []capture.Source
	var restarted []string
	for i, h := range hosts {
		if _, answered := errors.AsType[rpc.ServerError](errs[i]); answered {
			return errs[i]
		}
		if errs[i] != nil || finished[i].Since.After(e.Record.Start) {
			e.LostCaptures = append(e.LostCaptures, h.Name)
		} else if finished[i].Restarted {
			restarted = append(restarted, h.Name)
		}
		if errs[i] == nil {
			sources = append(sources, &source{ctx, f, h, finished[i]})
		}
	}
	if len(sources) == 0 {
		return nil
	}
	var commitments keyring.Commitments
	if err := f.callAny(ctx, "Learnt", None{}, &commitments); err != nil {
		return err
	}
	// Shares of earlier runs may lack their commitments too.
	if e.Capture, err = capture.Judge(commitments.PublicShares(), sources...); err == nil && e.Capture.Orphans > 0 {
		e.LostCaptures = append(e.LostCaptures, restarted...)
	}
	return err
}

// records adds up the drivers' records, which must all be there.
func (f *Fleet) records(ctx context.Context, w *workload.Workload) (*report.Evidence, error) {
	kept, errs := callEach[[]Deposit](ctx, f, f.Hosts, "Deposits", None{})
	deposits := slices.Concat(kept...)
	if len(deposits) == 0 {
		return nil, errors.Join(errors.New("no driver has finished"), errors.Join(errs...))
	}
	first := slices.MaxFunc(deposits, func(a, b Deposit) int { return a.Record.Start.Compare(b.Record.Start) })
	deposits = slices.DeleteFunc(deposits, func(d Deposit) bool { return !d.Record.Start.Equal(first.Record.Start) })
	slices.SortFunc(deposits, func(a, b Deposit) int { return a.Part.Index - b.Part.Index })
	deposits = slices.CompactFunc(deposits, func(a, b Deposit) bool { return a.Part == b.Part })
	w.Shorten(first.Duration)
	var strains []meter.Strain
	var records []*load.Record
	for i, d := range deposits {
		if d.Part != (load.Part{Index: i, Of: len(deposits)}) {
			return nil, fmt.Errorf("%d records have come for %d parts; every driver needs its own --part and the same start, and must have finished", len(deposits), d.Part.Of)
		}
		if d.Workload != w.Name || d.Scale != first.Scale {
			return nil, fmt.Errorf("part %d ran %q at scale %v, not %q at scale %v", i+1, d.Workload, d.Scale, w.Name, first.Scale)
		}
		records, strains = append(records, d.Record), append(strains, d.Strain)
	}
	record, err := load.Merge(w, records)
	m := f.cluster.Manifest
	return &report.Evidence{Workload: w, Record: record, Hosts: strains, Setup: report.Setup{
		Scale: first.Scale, Binding: m.Binding.String(), Cells: len(m.Cells), API: first.API,
	}}, errors.Join(err, w.Scale(first.Scale))
}

// readings gathers what the taps measured. A signer's machine may be gone.
func (f *Fleet) readings(ctx context.Context, e *report.Evidence) {
	end := e.Record.Start.Add(e.Workload.Duration.Duration())
	span := Span{e.Record.Start.Add(-3 * meter.Interval), end.Add(3 * meter.Interval)}
	moments, errs := callEach[[]Moment](ctx, f, f.Hosts, "Readings", span)
	for i, h := range f.Hosts {
		var some []meter.Reading
		var during []meter.Host
		for _, m := range moments[i] {
			for _, r := range m.Nodes {
				some = append(some, *r)
			}
			if m.Host.At.After(e.Record.Start) && m.Host.At.Before(end.Add(meter.Interval/2)) {
				during = append(during, m.Host)
			}
		}
		if len(during) > 1 {
			e.Hosts = append(e.Hosts, meter.StrainOf(during))
		}
		err := errs[i]
		if err == nil && len(some) == 0 {
			err = fmt.Errorf("the tap on %s saw no node", h.Name)
		}
		if err != nil {
			e.Notes = append(e.Notes, fmt.Sprintf("CPU, memory and pool leave out a host: %v", err))
		}
		e.Readings = append(e.Readings, some...)
	}
}
