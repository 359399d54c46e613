package audit_test

import (
	"testing"
	"testing/synctest"
)

// In a bubble the clock reads the year 2000.
func TestAClockThatStepsBackAccusesNobody(t *testing.T) {
	t.Parallel()
	for name, linked := range map[string]bool{"each after the last": true, "each whole": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sign(spend{})
			paths := []string{w.export(1, "")}
			for range 2 {
				w.sign(spend{})
				after := map[bool]string{true: paths[len(paths)-1]}[linked]
				synctest.Test(t, func(*testing.T) { paths = append(paths, w.export(1, after)) })
			}
			w.expect("", append(paths, w.exportAll()[1:]...)...)
		})
	}
}
