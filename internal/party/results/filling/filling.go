// Package filling measures how fast a store fills, and so how long its room will last.
package filling

import "time"

// The rate is taken over a minute, and a start does not shorten that to under ten seconds.
const minWindow, window = 10 * time.Second, time.Minute

// Written is the bytes that have been written, whether or not they are still there.
type Written struct{ Signatures, Details int64 }

type reading struct {
	at time.Duration
	Written
}

// Meter is given a store's age each second. Its owner adds to Written.
type Meter struct {
	Written
	past []reading // the first is from before the window, or from the start
}

// Note takes a reading.
func (m *Meter) Note(age time.Duration) {
	m.past = append(m.past, reading{age, m.Written})
	for len(m.past) > 1 && age-m.past[1].at >= window {
		m.past = m.past[1:]
	}
}

// first is the oldest reading. A store that cannot list its files has taken none.
func (m *Meter) first() reading {
	if len(m.past) == 0 {
		return reading{}
	}
	return m.past[0]
}

// Lately is what was written in the window.
func (m *Meter) Lately() Written {
	return Written{m.Signatures - m.first().Signatures, m.Details - m.first().Details}
}

// Lasts is how long it takes to fill some room, when so many bytes took the window, or else longest.
func (m *Meter) Lasts(age time.Duration, room, written int64, longest time.Duration) time.Duration {
	took := min(max(age-m.first().at, minWindow), window)
	return time.Duration(min(float64(took)*float64(room)/float64(max(written, 1)), float64(longest)))
}
