package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/known"
)

// One seed of all the cases takes some minutes of CPU, since the signing is real.
var (
	timingSeeds     = flag.Int("timing-seeds", 10, "seeds over which each timing case is judged")
	firstTimingSeed = flag.Uint64("first-timing-seed", 1, "the first of those seeds")
)

// figures is what one run of a case achieved, or the least that it must.
type figures struct {
	inTime, repeatsInTime float64
	worstSecond           int
	slowest               time.Duration
}

func (l *loaded) figures(c *loadCase) figures {
	f := figures{inTime: l.shareInTime(), repeatsInTime: 1, worstSecond: l.worstSecond(c), slowest: l.slowest}
	if l.repeats.sent > 0 {
		f.repeatsInTime = float64(l.repeats.inTime) / float64(l.repeats.sent)
	}
	return f
}

func (f figures) String() string {
	return fmt.Sprintf("%.2f%% in time, %.2f%% of repeats, worst second %d, slowest answer %v",
		100*f.inTime, 100*f.repeatsInTime, f.worstSecond, f.slowest.Round(ms))
}

func (f figures) meets(bar figures) bool {
	return f.inTime >= bar.inTime && f.repeatsInTime >= bar.repeatsInTime && f.worstSecond >= bar.worstSecond && f.slowest <= bar.slowest
}

func (c *loadCase) bar() figures {
	return figures{c.inTime, c.repeatsInTime, c.capacity * 8 / 10, 3 * promise}
}

// firstMiss looks for a seed that shows a bug, beginning with one that is known to. Any change to the code
// changes what each seed does, so the bug counts as mended only if so many in a row do not show it.
func firstMiss(shownBy uint64, miss func(seed uint64) error) error {
	const seeds = 60
	for seed := shownBy; seed < shownBy+seeds; seed++ {
		if err := miss(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// Every seed must meet its case's bar. With -v, each prints its figures.
func TestControllersKeepTheirBars(t *testing.T) {
	if testing.Short() {
		t.Skip("each case signs for several seconds at a real rate")
	}
	for _, c := range loadCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for i := range uint64(*timingSeeds) {
				seed := *firstTimingSeed + i
				t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
					t.Parallel()
					c.judge(t, seed)
				})
			}
		})
	}
}

func (c *loadCase) mustRun(t *testing.T, seed uint64) *loaded {
	l, err := c.run(seed)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// miss is nil if a run met the bar.
func (c *loadCase) miss(l *loaded) error {
	if l.figures(c).meets(c.bar()) {
		return nil
	}
	return fmt.Errorf("it needs %v; it signed %v in each second, and refused %v", c.bar(), l.signedIn[:c.seconds], l.refusals)
}

func (c *loadCase) judge(t *testing.T, seed uint64) {
	l := c.mustRun(t, seed)
	got := l.figures(c)
	t.Logf("%s, seed %d: %v", c.name, seed, got)
	miss := c.miss(l)
	if c.tripsAllow > 0 && got.meets(figures{inTime: c.tripsAllow, slowest: c.bar().slowest}) {
		known.Bug(t, "second-trip-makes-far-calls-late", miss)
	} else if miss != nil {
		t.Error(miss)
	}
	if c.refusedBy > 0 && l.slowestRefusal > c.refusedBy {
		t.Errorf("a refusal took %v", l.slowestRefusal)
	}
	if !strings.Contains(l.commonestRefusal(), c.cause) {
		t.Errorf("most refusals must name %q: %v", c.cause, l.refusals)
	}
}

// It is the case step-to-80%, with one spend in a hundred lost.
func TestABatchThatIsLostAsTheLoadLeapsIsHedgedInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	t.Parallel()
	c := loadCase{seconds: 1, prepare: idle, strike: func(l *loaded) { l.rate, l.lossy = steadily(0.8*cellRate), 0.01 }}
	miss := firstMiss(1, func(seed uint64) error {
		l := c.mustRun(t, seed)
		if l.shareInTime() >= 0.99 {
			return nil
		}
		miss := fmt.Errorf("%v, and it refused %v", l.figures(&c), l.refusals)
		if l.shareInTime() < 0.9 {
			t.Errorf("it is worse than is known: %v", miss)
		}
		return miss
	})
	known.Bug(t, "leap-in-load-makes-calls-late", miss)
}
