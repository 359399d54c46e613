package workload

import (
	"maps"
	"slices"
	"time"
)

// RoundTrip is the time that the sites add between two nodes.
func (c *Cluster) RoundTrip(a, b Node) time.Duration { return c.Distance(c.Site(a), c.Site(b)) }

// Distance is the round trip between two sites.
func (c *Cluster) Distance(a, b string) time.Duration {
	trip, _ := c.between(a, b)
	return trip.Duration()
}

// Apart reports whether two nodes are in different sites.
func (c *Cluster) Apart(a, b Node) bool { return c.Site(a) != c.Site(b) }

// Site is where a node is, or empty if the cluster names no sites.
func (c *Cluster) Site(n Node) string {
	for name, nodes := range c.Sites {
		if nodes.Has(n) {
			return name
		}
	}
	return ""
}

// SiteNames lists the sites in order.
func (c *Cluster) SiteNames() []string { return slices.Sorted(maps.Keys(c.Sites)) }

func (c *Cluster) between(a, b string) (Millis, bool) {
	if trip, ok := c.RoundTrips[a+"-"+b]; ok {
		return trip, true
	}
	trip, ok := c.RoundTrips[b+"-"+a]
	return trip, ok
}

// PutCallersAtSites puts each session that is at no site beside the coordinator that it starts with.
func (w *Workload) PutCallersAtSites() {
	for i := range w.Streams {
		s := &w.Streams[i]
		if len(s.At) > 0 || len(w.Cluster.Sites) == 0 {
			continue
		}
		for _, coordinator := range s.Via {
			s.At = append(s.At, w.Cluster.Site(coordinator))
		}
	}
}

// CallerSites lists the sites that have callers, in order.
func (w *Workload) CallerSites() (sites []string) {
	for i := range w.Streams {
		sites = append(sites, w.Streams[i].At...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// NeedsPackets reports whether nodes or callers meet a real network.
func (w *Workload) NeedsPackets() bool { return w.Cluster.Network != nil || len(w.CallerSites()) > 0 }
