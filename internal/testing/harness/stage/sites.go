package stage

import (
	"net/netip"
	"strings"

	"keelway.example/oncesig/internal/testing/harness/backbone"
	"keelway.example/oncesig/internal/testing/harness/load"
)

// layCallerPaths joins each site that has callers to each that is not at hand. The rest use loopback.
func (s *Stage) layCallerPaths() error {
	cluster := &s.cfg.Workload.Cluster
	s.callerPaths = map[backbone.Sites]netip.Addr{}
	for _, from := range s.cfg.Workload.CallerSites() {
		for _, to := range cluster.SiteNames() {
			if from == to && cluster.Distance(from, to) == 0 {
				continue
			}
			between := backbone.Sites{Callers: from, Coordinators: to}
			far, err := s.net.CallerPath(between)
			if err != nil {
				return err
			}
			s.callerPaths[between] = far
		}
	}
	return nil
}

// apiHosts lists the addresses by which callers know the coordinators.
func (s *Stage) apiHosts() []string {
	hosts := []string{"127.0.0.1"}
	for _, far := range s.callerPaths {
		hosts = append(hosts, far.String())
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
		host, distant := s.callerPaths[backbone.Sites{Callers: site, Coordinators: to}]
		if !distant {
			continue
		}
		far := netip.AddrPortFrom(host, netip.MustParseAddrPort(n.Address).Port())
		c.URL = strings.TrimSuffix(c.URL, n.Address) + far.String()
		c.RoundTrip = cluster.Distance(site, to)
	}
	return list
}
