//go:build linux

package main

import (
	"fmt"
	"sync"
	"time"
)

// tally is what became of the good requests.
type tally struct {
	mu sync.Mutex
	// Signed is by milliseconds, with the last for all that took longer.
	Signed   [2001]int
	Unsigned map[string]int // by cause
	Sent     int
	Prompt   int // answered in any way within a second
	// Late is how many were not signed in time, by the second of the run in which they were due.
	Late  map[int]int
	start time.Time
}

func newTally() *tally { return &tally{Late: map[int]int{}} }

func (t *tally) note(due time.Time, cause string) {
	took := time.Since(due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if took <= time.Second {
		t.Prompt++
	}
	if cause != "" || took >= 250*time.Millisecond {
		t.Late[int(due.Sub(t.start)/time.Second)]++
	}
	if cause == "" {
		t.Signed[min(int(took.Milliseconds()), len(t.Signed)-1)]++
	} else {
		t.count(cause[:min(len(cause), 48)], 1)
	}
}

func (t *tally) count(cause string, n int) {
	if t.Unsigned == nil {
		t.Unsigned = map[string]int{}
	}
	t.Unsigned[cause] += n
}

func (t *tally) add(o *tally) {
	for i, n := range o.Signed {
		t.Signed[i] += n
	}
	for cause, n := range o.Unsigned {
		t.count(cause, n)
	}
	for second, n := range o.Late {
		t.Late[second] += n
	}
	t.Sent, t.Prompt = t.Sent+o.Sent, t.Prompt+o.Prompt
}

func (t *tally) within(ms int) (n int) {
	for _, count := range t.Signed[:ms] {
		n += count
	}
	return n
}

func (t *tally) signed() int { return t.within(len(t.Signed)) }

func (t *tally) percentile(p int) (ms int) {
	for t.within(ms)*100 < p*t.signed() {
		ms++
	}
	return ms
}

func (t *tally) String() string {
	percent := func(n int) float64 { return 100 * float64(n) / float64(max(t.Sent, 1)) }
	return fmt.Sprintf("%.2f%% in time, %.2f%% signed (p50 %d ms, p99 %d ms), %.2f%% answered within a second, %v, late by second %v",
		percent(t.within(250)), percent(t.signed()), t.percentile(50), t.percentile(99), percent(t.Prompt), t.Unsigned, t.Late)
}
