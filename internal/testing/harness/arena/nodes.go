package arena

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// Party is an original or a fork, across its restarts.
type Party struct {
	node  *rig.Node
	front string // where others dial it, so that the record sees their traffic
}

// Number is the party's number.
func (p *Party) Number() ident.Party { return p.node.Peer.Party }

// Kill ends the process, and waits for that.
func (p *Party) Kill() { rig.Kill(p.node) }

// Restore replaces the dead party's disk with a snapshot.
func (p *Party) Restore(s *rig.Snapshot) error { return p.node.Disk.CopyFrom(s) }

// install gives a party its front.
func (a *Arena) install(n *rig.Node) (*Party, error) {
	network, err := links.New(links.Config{Cluster: a.layout.Cluster, Sites: &workload.Cluster{}, Observer: a.Record, Direct: true})
	if err != nil {
		return nil, err
	}
	a.onClose(network.Close)
	network.AddParty(0, &links.End{Node: workload.Node{Number: int(n.Peer.Party)}, Address: n.Address})
	route, err := network.Listen(&links.End{}, config.Route{Party: n.Peer.Party, Address: "127.0.0.1:0"})
	return &Party{n, route.Address}, err
}

// routes lead to these parties, and nowhere for the other numbers.
func (a *Arena) routes(reached []*Party) []config.Route {
	routes := make([]config.Route, len(a.layout.Parties))
	for i := range routes {
		routes[i] = config.Route{Party: ident.Party(i + 1), Address: a.nowhere}
	}
	for _, p := range reached {
		routes[p.Number()-1].Address = p.front
	}
	return routes
}

// spawn starts a node that reaches these parties. If it ends by itself, so does the script.
func (a *Arena) spawn(n *rig.Node, argv []string, reached []*Party) error {
	if err := n.Route(a.routes(reached)); err != nil {
		return err
	}
	return n.Start(argv)
}

// argv runs a command of the given binary, or of the unprotected one in its place.
func (a *Arena) argv(binary, command string, p *Party) []string {
	if a.cfg.Without == "" {
		return []string{binary, command, "--config", p.node.Config}
	}
	return []string{a.cfg.Unprotected, command, "--config", p.node.Config, "--without", string(a.cfg.Without)}
}

func (a *Arena) start(p *Party, argv []string) error { return a.spawn(p.node, argv, a.Everyone()) }

// Start starts parties that are dead.
func (a *Arena) Start(parties ...*Party) (err error) {
	for _, p := range parties {
		err = errors.Join(err, a.start(p, a.argv(a.cfg.Product, "party", p)))
	}
	return err
}

// Break restarts parties as liars. Their shares no longer count in the record.
func (a *Arena) Break(lies hostile.Lies, rate float64, parties ...*Party) (err error) {
	for _, p := range parties {
		p.Kill()
		a.Record.edit(func(r *Record) { r.liars = r.liars.With(p.Number()) })
		argv := []string{a.cfg.Harness, "liar", "--config", p.node.Config, "--lies", lies.String(), "--rate", fmt.Sprint(rate)}
		err = errors.Join(err, a.start(p, argv))
	}
	return err
}

// Snapshot copies the disks of running parties at one instant.
func (a *Arena) Snapshot(parties ...*Party) (snapshots []*rig.Snapshot, err error) {
	var nodes []*rig.Node
	for _, p := range parties {
		nodes = append(nodes, p.node)
	}
	defer rig.Hold(nodes...)()
	for _, n := range nodes {
		s, copyErr := n.Disk.Snapshot(a.newPath(n.DataDir + "-snapshot"))
		snapshots, err = append(snapshots, s), errors.Join(err, copyErr)
	}
	return snapshots, err
}

// Fork prepares another process with the party's identity, on a copy of a snapshot.
func (a *Arena) Fork(of *Party, from *rig.Snapshot) (*Party, error) {
	twin, err := a.hosts.Fork(of.node.Node, a.newPath(of.node.Name+"-fork"), a.address(), a.address())
	if err != nil {
		return nil, err
	}
	p, err := a.install(twin)
	if err != nil {
		return nil, err
	}
	return p, p.Restore(from)
}

// Coordinator is a running coordinator.
type Coordinator struct {
	// Stop ends it, and waits for that.
	Stop func()

	node *dev.Node
}

// Coordinator starts the honest coordinator with this number, 1 or 2. It reaches
// only the given parties.
func (a *Arena) Coordinator(number int, reached ...*Party) (*Coordinator, error) {
	n, err := a.hosts.Of(a.layout.Coordinators[number-1])
	if err != nil {
		return nil, err
	}
	return &Coordinator{func() { rig.Kill(n) }, n.Node}, a.spawn(n, n.Argv(a.cfg.Product), reached)
}

// Named is the parties that an honest coordinator has caught sending wrong values.
func (c *Coordinator) Named(ctx context.Context) (named ident.PartySet, err error) {
	text, err := oncall.Admin(c.node.Admin).Status(ctx)
	if err != nil {
		return 0, err
	}
	var cells []status.Coordinator
	err = json.Unmarshal(text, &cells)
	for _, cell := range cells {
		for _, alarm := range cell.Alarms {
			if alarm.Kind == status.BadShare {
				named = named.With(ident.Party(alarm.Party))
			}
		}
	}
	return named, err
}
