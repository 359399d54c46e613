package load

import "testing"

func TestOnlyALoadAboveThePeakIsSharedAmongDrivers(t *testing.T) {
	const bytes = `, "bytes": [[1, 20, 30]]`
	for stream, want := range map[string]int{
		`"rate": [[0, 30000], [1, 30000]], "retries": [{"share": 0.02, "after_ms": [0, 9], "to": "any"}]`:          1,
		`"rate": [[0, 10], [1, 100000], [2, 10]]`:                                                                  3,
		`"rate": [[0, 15000], [1, 15000]], "retries": [{"share": 1, "times": 9, "after_ms": [0, 9], "to": "any"}]`: 4,
	} {
		if got := teamSize(parse(t, 1, stream+bytes, patient)); got != want {
			t.Errorf("%d drivers for %s, not %d", got, stream, want)
		}
	}
}
