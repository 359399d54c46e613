package testcluster

import (
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

// Successor starts the parties of a signed successor, which holds no key yet. Its
// coordinators are c's, which know nothing of it until MoveTo.
func (c *Cluster) Successor(o Options) *Cluster {
	c.t.Helper()
	dir := c.t.TempDir()
	c.Must(c.Succeed(dir, o.Threshold, o.Parties))
	o.Coordinators = len(c.Coordinators)
	next := open(c.t, dir, o.plan(), Ports(c.t))
	next.Keys, next.Coordinators = c.Keys, c.Coordinators
	next.Start(next.Parties...)
	return next
}

// HandOver runs the command that carries the keys to a successor, and returns what it printed.
func (c *Cluster) HandOver(next *Cluster, flags ...string) (string, error) {
	return c.Run(append([]string{"succession", "run", "--config", c.Coordinators[0].Config, "--manifest", next.ManifestPath()}, flags...)...)
}

// MoveTo installs the successor's manifest for some coordinators. Old parties that share the file refuse it.
func (c *Cluster) MoveTo(next *Cluster, coordinators ...*dev.Node) {
	c.t.Helper()
	for _, n := range coordinators {
		var cfg config.Coordinator
		c.Must(config.Load(n.Config, &cfg))
		c.Must(next.Cluster.Manifest.Save(cfg.Manifest))
	}
}
