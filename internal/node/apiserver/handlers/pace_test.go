package handlers

import (
	"testing"
	"time"
)

func TestOnlyAStreamThatKeepsSendingOftenChatters(t *testing.T) {
	for gap, want := range map[time.Duration]bool{2 * time.Millisecond: true, 8 * time.Millisecond: true, 9 * time.Millisecond: false, time.Second: false} {
		var p pace
		got := false
		for batch := range 10_000 {
			got = p.chatters(uint64(1+batch)*uint64(gap.Microseconds())) || got
		}
		if got != want {
			t.Errorf("a batch every %v: chatters is %v", gap, got)
		}
	}
	var p pace
	for range 10_000 {
		if p.chatters(0) {
			t.Fatal("a client that gives no time cannot follow a pace")
		}
	}
}

func TestACrowdWaitsTwoLongPeriodsOnlyUnderStrain(t *testing.T) {
	const ms = time.Millisecond
	var c crowd
	c.counted.Store(crowdAt)
	for _, row := range [][3]time.Duration{{16 * ms, 40 * ms, 32 * ms}, {24 * ms, 110 * ms, 24 * ms}, {24 * ms, 200 * ms, 48 * ms}} {
		if got := c.gap(row[0], row[1]); got != row[2] {
			t.Errorf("with a period of %v, and %v expected, the gap is %v", row[0], row[1], got)
		}
	}
}
