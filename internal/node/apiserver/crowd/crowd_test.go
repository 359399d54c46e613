package crowd

import (
	"testing"
	"time"
)

func TestACrowdWaitsTwoLongPeriodsOnlyUnderStrain(t *testing.T) {
	const ms = time.Millisecond
	var c Count
	c.counted.Store(crowdAt)
	for _, row := range [][3]time.Duration{{16 * ms, 40 * ms, 32 * ms}, {24 * ms, 110 * ms, 24 * ms}, {24 * ms, 200 * ms, 48 * ms}} {
		if got := c.Gap(row[0], row[1], 0); got != row[2] {
			t.Errorf("with a period of %v, and %v expected, the gap is %v", row[0], row[1], got)
		}
	}
}

func TestASmallCrowdDoesNotWaitWhereDistanceLeavesNoTime(t *testing.T) {
	const ms = time.Millisecond
	var c Count
	c.counted.Store(crowdAt)
	calm, busy := c.Gap(16*ms, 150*ms, 140*ms), c.Gap(16*ms, 220*ms, 140*ms)
	c.counted.Store(largeAt)
	if large := c.Gap(16*ms, 150*ms, 140*ms); calm != 0 || busy != 32*ms || large != 32*ms {
		t.Errorf("the gap is %v, with cores short %v, and for a large crowd %v", calm, busy, large)
	}
}
