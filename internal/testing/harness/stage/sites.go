package stage

import (
	"net/netip"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/packets"
)

// ordinary is the callers' network if the workload names none.
var ordinary = workload.Network{MTU: 1500, Congestion: "cubic"}

// callerPath carries the packets between the callers of one site and the coordinators of another.
type callerPath struct {
	*packets.Path
	callers, coordinators string
}

// layCallerPaths joins each site that has callers to each that is not at hand. The rest use loopback.
func (s *Stage) layCallerPaths() error {
	cluster := &s.cfg.Workload.Cluster
	for _, from := range s.cfg.Workload.CallerSites() {
		for _, to := range cluster.SiteNames() {
			if from == to && cluster.Distance(from, to) == 0 {
				continue
			}
			path, err := s.packets.PathToLoopback()
			if err != nil {
				return err
			}
			s.callerPaths = append(s.callerPaths, callerPath{path, from, to})
		}
	}
	s.conditionCallerPaths(0)
	return nil
}

// conditionCallerPaths sets their delays, and their loss between sites.
func (s *Stage) conditionCallerPaths(loss float64) {
	for _, p := range s.callerPaths {
		conditions := packets.Conditions{Delay: s.cfg.Workload.Cluster.Distance(p.callers, p.coordinators) / 2}
		if p.callers != p.coordinators {
			conditions.Loss = loss
		}
		p.Set(conditions)
	}
}

// apiHosts lists the addresses by which callers know the coordinators.
func (s *Stage) apiHosts() []string {
	hosts := []string{"127.0.0.1"}
	for _, p := range s.callerPaths {
		hosts = append(hosts, p.Far.String())
	}
	return hosts
}

// CoordinatorsFrom lists where the callers of a site connect.
func (s *Stage) CoordinatorsFrom(site string) []load.Coordinator {
	cluster := &s.cfg.Workload.Cluster
	list := s.Coordinators()
	for i, n := range s.Layout.Coordinators {
		c := &list[i]
		to := cluster.Site(c.Name)
		at := slices.IndexFunc(s.callerPaths, func(p callerPath) bool { return p.callers == site && p.coordinators == to })
		if at < 0 {
			continue
		}
		far := netip.AddrPortFrom(s.callerPaths[at].Far, netip.MustParseAddrPort(n.Address).Port())
		c.URL = strings.TrimSuffix(c.URL, n.Address) + far.String()
		c.RoundTrip = cluster.Distance(site, to)
	}
	return list
}
