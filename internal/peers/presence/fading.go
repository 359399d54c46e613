package presence

import (
	"math"
	"time"
)

// Fading is a quantity that halves every HalfLife.
type Fading struct {
	HalfLife time.Duration
	value    float64
	at       time.Duration
}

// Value is the quantity now. A clock that goes back does not make it grow.
func (f *Fading) Value(now time.Duration) float64 {
	if f.value == 0 {
		return 0
	}
	return f.value * math.Exp2(float64(min(f.at-now, 0))/float64(f.HalfLife))
}

// Add raises the quantity by x, or lowers it no further than zero.
func (f *Fading) Add(now time.Duration, x float64) {
	f.value, f.at = max(0, f.Value(now)+x), now
}

// Toward moves the quantity an eighth of the way to a sample.
func (f *Fading) Toward(now time.Duration, sample float64) {
	f.Add(now, (sample-f.Value(now))/8)
}

// PerSecond is the recent rate of what Add was given.
func (f *Fading) PerSecond(now time.Duration) float64 {
	return f.Value(now) * math.Ln2 / f.HalfLife.Seconds()
}
