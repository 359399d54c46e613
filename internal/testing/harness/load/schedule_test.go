package load

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

func parse(t *testing.T, seconds float64, stream, pass string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, `{"format": 1, "seed": 5, "duration_s": %v, "cluster": {"keys": 100, "pool": 1},
		"streams": [{"sessions": 70, %s}], "pass": {"always": ["valid"] %s}}`, seconds, stream, pass))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func plan(w *workload.Workload, part Part) (orders []order) {
	for s := newSchedule(w, 0, part); s.next() != never; {
		orders = s.appendNext(orders)
	}
	return orders
}

// near demands that a count of orders lies within four standard deviations of its mean.
func near(t *testing.T, what string, orders []order, mean, clump float64, counts func(i int, o order) bool) {
	t.Helper()
	n := 0.0
	for i, o := range orders {
		if counts(i, o) {
			n++
		}
	}
	if math.Abs(n-mean) > 4*math.Sqrt(mean*clump) {
		t.Errorf("%s: %v, not about %v", what, n, mean)
	}
}

func TestArrivalsFollowTheRate(t *testing.T) {
	w := parse(t, 9, `"rate": [[1, 0], [3, 8000], [3, 1000], [5, 1000], [6, 0], [8, 0], [8, 500], [20, 500]], "clump": 4, "bytes": [[1, 1, 1]]`, "")
	orders := plan(w, Part{Of: 1})
	for second, mean := range []float64{0, 2000, 6000, 1000, 1000, 500, 0, 0, 500, 0} {
		near(t, fmt.Sprint("second ", second), orders, mean, 4, func(_ int, o order) bool { return int(o.due.Seconds()) == second })
	}
	for clump := range slices.Chunk(orders, 4) {
		if clump[0].due != clump[3].due || clump[0].request.session != clump[3].request.session {
			t.Fatal("a clump is spread over times or sessions")
		}
	}
	// Of a Poisson process's gaps, 1/e are longer than their mean.
	near(t, "long gaps", orders, 500/math.E, 1, func(i int, o order) bool {
		return o.due > 3*time.Second && o.due < 5*time.Second && o.due-orders[i-1].due > 4*time.Millisecond
	})
	near(t, "a quarter", plan(w, Part{3, 4}), 11000/4, 4, func(int, order) bool { return true })
	if !slices.EqualFunc(orders, plan(w, Part{Of: 1}), func(a, b order) bool { return a.due == b.due && bytes.Equal(a.message, b.message) }) {
		t.Fatal("the seed does not fix the load")
	}
}

func TestKeysMessagesAndRetries(t *testing.T) {
	orders := plan(parse(t, 4, `"rate": [[0, 5000], [2, 5000]], "keys": {"zipf": 1, "among": 3, "reshuffle_s": 1},
		"bytes": [[3, 8, 9], [0, 50, 50], [1, 70, 70]], "copy": 0.1, "retries": [
		{"share": 0.2, "after_ms": [100, 200], "times": 2, "to": "same", "changed": 0.5},
		{"share": 1, "after_ms": [3500, 3500], "to": "any"}]`, ""), Part{Of: 1})
	originals := slices.DeleteFunc(slices.Clone(orders), func(o order) bool { return o.rule != nil })
	var counts [2][100]int
	for _, o := range originals {
		counts[o.due/time.Second][o.request.key]++
	}
	hottest := func(second int) int { return slices.Index(counts[second][:], slices.Max(counts[second][:])) }
	if used := len(slices.DeleteFunc(slices.Clone(counts[0][:]), func(n int) bool { return n == 0 })); used != 3 || hottest(0) == hottest(1) {
		t.Errorf("%d keys in use; the hottest are %d and %d", used, hottest(0), hottest(1))
	}
	near(t, "rank 1", originals, 5000*6/11, 1, func(_ int, o order) bool { return o.due < time.Second && o.request.key == hottest(0) })
	near(t, "9 bytes", originals, 3750, 1.3, func(_ int, o order) bool { return len(o.message) == 9 })
	near(t, "50 bytes", originals, 0, 1, func(_ int, o order) bool { return len(o.message) == 50 })
	near(t, "copies", originals, 1000, 1, func(i int, o order) bool { return i > 0 && bytes.Equal(o.message, originals[i-1].message) })
	near(t, "changed", orders, 2000, 2, func(_ int, o order) bool { return o.changed })
	near(t, "second tries", orders, 2000, 1, func(_ int, o order) bool {
		return o.rule != nil && o.rule.To == workload.Same && o.due-o.request.due > 200*time.Millisecond
	})
	near(t, "tries before the end", orders, 2500, 1, func(_ int, o order) bool { return o.rule != nil && o.rule.To == workload.Any })
}

func TestQuantilesCountMisses(t *testing.T) {
	var h Histogram
	for ms := range 1000 {
		h.Add(time.Duration(ms+1) * time.Millisecond)
	}
	for q, want := range map[float64]time.Duration{0.001: time.Millisecond, 0.5: 500 * time.Millisecond, 0.99: 990 * time.Millisecond} {
		if got, ok := h.Quantile(q, 1000); !ok || got < want || got > want+want/60 {
			t.Errorf("quantile %v is %v", q, got)
		}
	}
	if _, ok := h.Quantile(0.99, 1011); ok {
		t.Error("with over 1% missed, there is no 99th percentile")
	}
}

func TestGapCountsOnlyWhileRequestsWait(t *testing.T) {
	var r Record
	for due, signed := range map[time.Duration]time.Duration{0: 2, 500: 503, 700: never, 750: 790, 980: never} {
		if r.Due.set(due * time.Millisecond); signed != never {
			r.Signed.set(signed * time.Millisecond)
		}
	}
	if gap := r.LongestGap(0, time.Second); gap != 90*time.Millisecond {
		t.Errorf("got %v", gap)
	}
	if gap := r.LongestGap(time.Second, 2*time.Second); gap != 1019*time.Millisecond {
		t.Errorf("a gap that never ends is %v", gap)
	}
}
