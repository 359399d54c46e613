// Package meter measures what nodes consume and hold.
package meter

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/rig"
)

// Interval is the time between readings.
const Interval = time.Second

// Reading is one process at one moment.
type Reading struct {
	Node  string
	Party bool
	Clone bool
	PID   int
	At    time.Time
	rig.Usage
	Timing *Timing `json:",omitempty"` // only taps ask for it

	Answered          bool // the rest is known
	Pool              int
	Generated, Shares uint64
	Syncs             uint64
	DiskBytes         int64
	Alarms            []status.Alarm
}

// Status asks a party's admin listener how it is.
func Status(ctx context.Context, admin string) (s status.Party, err error) {
	text, err := oncall.Admin(admin).Status(ctx)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// Ask completes a party's reading, unless the party is too slow to answer.
func (r *Reading) Ask(ctx context.Context, admin string, disk *rig.Disk) {
	ctx, cancel := context.WithTimeout(ctx, Interval*4/5)
	defer cancel()
	s, err := Status(ctx, admin)
	if err == nil {
		r.Answered, r.Pool, r.Generated, r.Shares, r.Alarms = true, s.Pool, s.GeneratedTotal, s.SharesTotal, s.Alarms
		r.Syncs = s.SyncsTotal
		r.DiskBytes = disk.Bytes()
	}
}

// AwaitStock returns once all the parties that ask returns have the keys and have
// filled their pools. It gives up after a minute without progress.
func AwaitStock(ctx context.Context, keys int, ask func() ([]status.Party, error)) error {
	for best, progressed := -1, time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		parties, lack := ask()
		held := 0
		for _, p := range parties {
			if held += p.Pool + p.Keys; lack == nil && (!p.Ready || !p.PoolFull || p.Keys < keys) {
				lack = fmt.Errorf("party %d of cell %d is stuck with %d keys and %d nonces: %s", p.Party, p.Cell, p.Keys, p.Pool, p.Reason)
			}
		}
		if held > best {
			best, progressed = held, time.Now()
		}
		if lack == nil || time.Since(progressed) > time.Minute {
			return lack
		}
	}
	return context.Cause(ctx)
}
