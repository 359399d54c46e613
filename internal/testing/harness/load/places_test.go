package load

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
)

// atSites puts callers at the sites west and east. West has c1, and is near c2. East has c6 and c7.
func atSites(cfg *Config) {
	trips := map[string][]time.Duration{"west": {0, 5, 9, 9, 9, 20, 20}, "east": {20, 15, 9, 9, 9, 0, 0}}
	cfg.Workload.Streams[0].At = []string{"west", "east"}
	cfg.From = func(site string) []Coordinator {
		list := slices.Clone(cfg.Coordinators)
		for i := range list {
			list[i].URL = fmt.Sprint(site, " to ", list[i].Name)
			list[i].RoundTrip = trips[site][i] * time.Millisecond
		}
		return list
	}
}

func TestSessionsKeepToTheNearestCoordinatorsThatAreUp(t *testing.T) {
	for paused, want := range map[int][]string{
		0: {"east to c6", "east to c7", "west to c1"},
		1: {"east to c6", "east to c7", "west to c2"},
		6: {"east to c7", "west to c1"},
	} {
		t.Run(fmt.Sprint("paused=", paused), func(t *testing.T) {
			answered := map[string]bool{}
			c := &fakeCluster{adjust: atSites, paused: paused, answer: func(l *fakeLink, _ client.Request, _ *client.Answer) bool {
				if l.number == paused {
					return false
				}
				answered[l.url] = true
				return true
			}}
			r := c.run(t, steady, patient)
			if got := slices.Sorted(maps.Keys(answered)); !slices.Equal(got, want) || r.NewSignatures() != r.Requests {
				t.Errorf("%d of %d were signed, by way of %q", r.NewSignatures(), r.Requests, got)
			}
		})
	}
}
