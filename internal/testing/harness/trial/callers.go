package trial

import (
	"context"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/testing/harness/callers"
)

// Caller is a program that uses the SDK once the workload's load is over.
type Caller struct {
	Name    string
	Harness string // the build that it runs in
	Waiting int    // goroutines that each wait for their answer; zero sends at the load's mean rate
	Length  time.Duration
}

func (t *trial) runCallers(ctx context.Context) error {
	layout := t.stage.Layout
	for _, c := range t.Callers {
		t.say("calling through the SDK: %s", c.Name)
		job := &callers.Job{Manifest: layout.ManifestPath(), Secret: layout.ClientPath(), Keys: t.keys, Waiting: c.Waiting, Length: c.Length}
		if t.Approver {
			job.Approver = layout.ApproverPath()
		}
		if c.Waiting == 0 {
			job.Rate = float64(t.evidence.Record.Requests) / float64(t.Workload.Duration)
		}
		for _, n := range layout.Coordinators {
			job.Coordinators = append(job.Coordinators, n.URL())
		}
		result, err := callers.Run(ctx, c.Harness, job, t.stage.CPU)
		if result.Name = c.Name; err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
		t.evidence.Callers = append(t.evidence.Callers, result)
	}
	return nil
}
