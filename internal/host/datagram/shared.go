package datagram

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

const (
	// Paths of at least wideTrip leave the site, and are likely to lose alike.
	wideTrip = 5 * time.Millisecond
	// sharedMemory is the packets over which their loss is averaged. That average counts as sharedWeight of a path's own.
	sharedMemory = 4 * longMemory
	sharedWeight = longMemory / 4
	// More than maxShared is the fault of some path, and says nothing of the others.
	maxShared = 0.002
)

// SharedLoss is the loss on all of a process's distant paths. One that carries only heartbeats takes minutes
// to show a loss of one in a thousand, and would meet a failover's backlog with no parity.
// It is safe for concurrent use. A nil one learns nothing.
type SharedLoss struct {
	mu    sync.Mutex
	tally congestion.Tally
}

// add counts each run of lost packets once, since only scattered loss is likely to be shared.
func (s *SharedLoss) add(f fate, roundTrip time.Duration) {
	if s == nil || roundTrip < wideTrip {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally.Add(max(0, 1-float64(f.packets)/sharedMemory), f.packets, f.runs)
}

// expected is the loss to expect on a path that has a tally of its own.
func (s *SharedLoss) expected(own congestion.Tally) float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	shared := min(s.tally.Lost/max(s.tally.Packets, 1), maxShared)
	return (own.Lost + shared*sharedWeight) / (own.Packets + sharedWeight)
}
