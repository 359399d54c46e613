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
