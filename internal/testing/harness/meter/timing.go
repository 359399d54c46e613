package meter

import (
	"bufio"
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
)

// Timing is a node's own account of its time, as totals in seconds.
type Timing struct {
	// Turns has the time for which each cell's state machine ran steps, which it does one at a time.
	Turns  map[string]float64 `json:",omitempty"`
	Stages map[string]Buckets `json:",omitempty"` // of a coordinator's requests
}

// Buckets counts the requests that took at most so many microseconds.
type Buckets map[int64]float64

// beyond is the top of the last bucket.
const beyond = math.MaxInt64

var (
	turnLine  = regexp.MustCompile(`^oncesig_step_busy_seconds_total\{cell="(\d+)"\} (\S+)$`)
	stageLine = regexp.MustCompile(`^oncesig_coordinator_stage_seconds_bucket\{stage="(\w+)",le="([^"]+)"\} (\S+)$`)
)

// AskTiming returns nil if the node is too slow to answer.
func AskTiming(ctx context.Context, admin string) *Timing {
	ctx, cancel := context.WithTimeout(ctx, Interval*4/5)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+"/metrics", nil)
	if err != nil {
		return nil
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	return timingOf(reply.Body)
}

func timingOf(metrics io.Reader) *Timing {
	t := &Timing{map[string]float64{}, map[string]Buckets{}}
	lines := bufio.NewScanner(metrics)
	for lines.Scan() {
		if m := turnLine.FindStringSubmatch(lines.Text()); m != nil {
			t.Turns[m[1]], _ = strconv.ParseFloat(m[2], 64) // zero if it is no number
		} else if m := stageLine.FindStringSubmatch(lines.Text()); m != nil {
			top := int64(beyond)
			if seconds, _ := strconv.ParseFloat(m[2], 64); !math.IsInf(seconds, 0) {
				top = int64(math.Round(seconds * 1e6))
			}
			if t.Stages[m[1]] == nil {
				t.Stages[m[1]] = Buckets{}
			}
			t.Stages[m[1]][top], _ = strconv.ParseFloat(m[3], 64)
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return t
}

// Count is all the requests.
func (b Buckets) Count() float64 { return b[beyond] }

// Quantile is in milliseconds, read off a line across its bucket. It is never beyond the last bucket that has a top.
func (b Buckets) Quantile(q float64) float64 {
	var low, below float64
	for _, top := range slices.Sorted(maps.Keys(b)) {
		if top == beyond {
			break
		}
		if rank := q * b.Count(); b[top] >= rank && b[top] > below {
			return (low + (float64(top)-low)*(rank-below)/(b[top]-below)) / 1000
		}
		low, below = float64(top), b[top]
	}
	return low / 1000
}
