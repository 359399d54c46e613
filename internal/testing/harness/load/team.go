package load

import (
	"context"
	"math"
	"sync"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// driverRate is the attempts a second that one driver sends with time to spare. All of them pass through its one lock.
const driverRate = 40_000

// Team is as many drivers as one machine's whole load needs. Each has a part of the sessions.
type Team []*Driver

// ConnectTeam is [Connect] for a whole workload.
func ConnectTeam(ctx context.Context, cfg Config) (Team, error) {
	team := make(Team, teamSize(cfg.Workload))
	for i := range team {
		cfg.Part, cfg.teammates = Part{Index: i, Of: len(team)}, len(team)-1
		d, err := Connect(ctx, cfg)
		if err != nil {
			for _, d := range team[:i] {
				d.Close()
			}
			return nil, err
		}
		team[i] = d
	}
	return team, nil
}

// teamSize allows for all streams being at their highest together. No driver may be left without a session of each.
func teamSize(w *workload.Workload) int {
	attempts, sessions := 0.0, math.MaxInt
	for _, s := range w.Streams {
		highest, each := 0.0, 1.0
		for _, point := range s.Rate {
			highest = max(highest, point[1])
		}
		for _, rule := range s.Retries {
			each += rule.Share * float64(*rule.Times)
		}
		attempts, sessions = attempts+highest*each, min(sessions, int(s.Sessions))
	}
	return min(1+int(attempts/driverRate), sessions)
}

// Run is [Driver.Run] for all of them together.
func (t Team) Run(ctx context.Context, start time.Time) *Record {
	records := make([]*Record, len(t))
	var running sync.WaitGroup
	for i, d := range t {
		running.Go(func() { records[i] = d.Run(ctx, start) })
	}
	running.Wait()
	for _, other := range records[1:] {
		records[0].add(other)
	}
	return records[0]
}
