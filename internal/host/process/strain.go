package process

import "time"

// waitMemory is the time over which the steps' waits are averaged.
const waitMemory = 250 * time.Millisecond

// strain measures how long steps wait for the turn. It belongs to whoever has that.
type strain struct {
	at          time.Duration
	sum, weight float64 // fading
}

func (s *strain) waited(now, wait time.Duration) {
	keep := max(0, 1-float64(now-s.at)/float64(waitMemory))
	s.at, s.sum, s.weight = now, s.sum*keep+float64(wait), s.weight*keep+1
}

// Wait implements host.Host.
func (p *Process) Wait() time.Duration { return time.Duration(p.strain.sum / max(p.strain.weight, 1)) }
