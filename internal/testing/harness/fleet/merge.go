package fleet

import (
	"context"
	"errors"
	"fmt"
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
func (f *Fleet) Merge(ctx context.Context, w *workload.Workload) (*report.Report, error) {
	e, err := f.records(ctx, w)
	if err != nil {
		return nil, err
	}
	f.readings(ctx, e)
	var commitments keyring.Commitments
	if err := f.call(ctx, f.capturing()[0], "Learnt", true, &commitments); err != nil {
		return nil, err
	}
	var sources []capture.Source
	for _, h := range f.capturing() {
		sources = append(sources, &source{ctx, f, h, e.Record.Start})
	}
	if e.Capture, err = capture.Judge(commitments.PublicShares(), sources...); err != nil {
		return nil, err
	}
	for _, event := range w.Timeline() {
		e.Faults = append(e.Faults, stage.Done{What: event.String(), Undo: event.Undo, Planned: event.Time.Seconds()})
	}
	if len(e.Faults) > 0 {
		e.Notes = append(e.Notes, "the faults are those that the workload declares; the harness neither made nor saw them")
	}
	w.Pass.Always = slices.DeleteFunc(w.Pass.Always, func(c workload.Check) bool {
		unseen := c == workload.StaleWaits || c == workload.NoWholeKey
		if unseen {
			e.Notes = append(e.Notes, fmt.Sprintf("%s was not checked: taps see neither disks nor the links between parties", c))
		}
		return unseen
	})
	return report.New(e), nil
}

// records adds up the drivers' records, which must all be there.
func (f *Fleet) records(ctx context.Context, w *workload.Workload) (*report.Evidence, error) {
	var deposits []Deposit
	if err := f.call(ctx, f.capturing()[0], "Deposits", None{}, &deposits); err != nil {
		return nil, err
	}
	if len(deposits) == 0 {
		return nil, errors.New("no driver has finished")
	}
	slices.SortFunc(deposits, func(a, b Deposit) int { return a.Part.Index - b.Part.Index })
	first := deposits[0]
	var records []*load.Record
	for i, d := range deposits {
		if d.Part != (load.Part{Index: i, Of: len(deposits)}) {
			return nil, fmt.Errorf("%d records have come for %d parts; every driver needs its own --part and the same --start, and must have finished", len(deposits), d.Part.Of)
		}
		if d.Workload != w.Name || d.Scale != first.Scale {
			return nil, fmt.Errorf("part %d ran %q at scale %v, not %q at scale %v", i+1, d.Workload, d.Scale, w.Name, first.Scale)
		}
		records = append(records, d.Record)
	}
	record, err := load.Merge(w, records)
	m := f.cluster.Manifest
	return &report.Evidence{Workload: w, Record: record, Setup: report.Setup{
		Scale: first.Scale, Binding: m.Binding.String(), Cells: len(m.Cells), API: first.API,
	}}, errors.Join(err, w.Scale(first.Scale))
}

// readings gathers what the taps measured. A signer's machine may be gone.
func (f *Fleet) readings(ctx context.Context, e *report.Evidence) {
	span := Span{e.Record.Start.Add(-3 * meter.Interval), e.Record.Start.Add(e.Workload.Duration.Duration() + 3*meter.Interval)}
	for _, h := range f.Hosts {
		var some []meter.Reading
		err := f.call(ctx, h, "Readings", span, &some)
		if err == nil && len(some) == 0 {
			err = fmt.Errorf("the tap on %s saw no node", h.Name)
		}
		if err != nil {
			e.Notes = append(e.Notes, fmt.Sprintf("CPU, memory and pool leave out a host: %v", err))
		}
		e.Readings = append(e.Readings, some...)
	}
}
