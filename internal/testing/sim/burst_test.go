package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// For a second the load is twice the capacity, so half of it could be in time.
func TestABurstIsSignedInTimeAndSetsOffNoRushOfLeases(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	t.Parallel()
	leased := 0
	c := loadCase{seconds: 1, prepare: func(l *loaded) { l.rate = steadily(usualRate / 4) }}
	c.strike = func(l *loaded) {
		l.rate = steadily(2 * cellRate)
		l.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeLeased && l.now < l.start+time.Second {
				leased += ident.MaxBlockSize
			}
			return l.carry(pc)
		}
	}
	l := c.mustRun(t, 1)
	t.Logf("%v; %d pairs leased and %d spent", l.figures(&c), leased, l.spent)
	if l.shareInTime() < 0.4 {
		t.Error("it signed too little in time")
	}
	if leased > 3*l.spent {
		t.Error("it leased far more than the burst needed")
	}
}
