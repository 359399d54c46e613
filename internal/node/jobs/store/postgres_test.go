package store

import (
	"math"
	"testing"
	"time"
)

func TestADistantServerMakesAPrunesPagesNoSmaller(t *testing.T) {
	page := prunePage{rows: leastPage, quickest: math.MaxInt64}
	for range 40 {
		page.took(140*time.Millisecond + time.Duration(page.rows)*10*time.Microsecond)
	}
	if page.rows != rowsInTransaction {
		t.Errorf("they have %d rows", page.rows)
	}
}
