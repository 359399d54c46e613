package arena

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/machine"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Party is an original or a fork, across its restarts.
type Party struct {
	// Kill ends the process, and waits for that. It is set by starting the party.
	Kill func()

	node    dev.Node
	cfg     config.Party
	disk    *machine.Disk
	front   string // where others dial it, so that the record sees their traffic
	process *machine.Process
}

// Number is the party's number.
func (p *Party) Number() ident.Party { return p.node.Peer.Party }

// Restore replaces the dead party's disk with a snapshot.
func (p *Party) Restore(s *machine.Snapshot) error { return p.disk.CopyFrom(s) }

// install gives a party its disk and its front.
func (a *Arena) install(p *Party) (err error) {
	if p.disk, err = machine.NewDisk(p.node.DataDir); err != nil {
		return err
	}
	network, err := links.New(links.Config{Cluster: a.layout.Cluster, Sites: &workload.Cluster{}, Observer: a.Record, Direct: true})
	if err != nil {
		return err
	}
	a.onClose(network.Close)
	network.AddParty(0, &links.End{Node: workload.Node{Number: int(p.Number())}, Address: p.node.Address})
	route, err := network.Listen(&links.End{}, config.Route{Party: p.Number(), Address: "127.0.0.1:0"})
	p.front = route.Address
	return err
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

// spawn starts a node. If it ends by itself, so does the script.
func (a *Arena) spawn(n *dev.Node, cfg config.File, argv []string) (_ *machine.Process, kill func(), _ error) {
	if err := config.Save(n.Config, cfg); err != nil {
		return nil, nil, err
	}
	process, err := machine.Start(argv, n.Log, nil)
	if err != nil {
		return nil, nil, err
	}
	go func() {
		if <-process.Done(); process.Crash() != nil {
			a.fail(fmt.Errorf("%s ended by itself (%w); its log ends with:\n%s", n.Name, process.Crash(), n.LogTail(30)))
		}
	}()
	return process, a.onClose(func() {
		process.Kill()
		<-process.Done()
	}), nil
}

// argv runs a command of the given binary, or of the unprotected one in its place.
func (a *Arena) argv(binary, command string, p *Party) []string {
	if a.cfg.Without == "" {
		return []string{binary, command, "--config", p.node.Config}
	}
	return []string{a.cfg.Unprotected, command, "--config", p.node.Config, "--without", string(a.cfg.Without)}
}

func (a *Arena) start(p *Party, argv []string) (err error) {
	p.cfg.Routes = a.routes(a.Everyone())
	p.process, p.Kill, err = a.spawn(&p.node, &p.cfg, argv)
	return err
}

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
func (a *Arena) Snapshot(parties ...*Party) (snapshots []*machine.Snapshot, err error) {
	for _, p := range parties {
		p.process.Freeze()
		defer p.process.Thaw()
	}
	for _, p := range parties {
		p.process.AwaitFrozen()
		s, copyErr := p.disk.Snapshot(a.newPath(p.node.DataDir + "-snapshot"))
		snapshots, err = append(snapshots, s), errors.Join(err, copyErr)
	}
	return snapshots, err
}

// Fork prepares another process with the party's identity, on a copy of a snapshot.
func (a *Arena) Fork(of *Party, from *machine.Snapshot) (*Party, error) {
	p := &Party{node: of.node, cfg: of.cfg}
	n := &p.node
	n.Name, n.Address, n.Admin = a.newPath(n.Name+"-fork"), a.address(), a.address()
	n.DataDir = filepath.Join(a.layout.Dir, n.Name)
	n.Config, n.Log = n.DataDir+".toml", filepath.Join(a.layout.Dir, "logs", n.Name+".log")
	p.cfg.Listen, p.cfg.Admin, p.cfg.DataDir = n.Address, n.Admin, n.DataDir
	if err := a.install(p); err != nil {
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
func (a *Arena) Coordinator(number int, reached ...*Party) (c *Coordinator, err error) {
	c, cfg := &Coordinator{node: a.layout.Coordinators[number-1]}, a.coordinators[number-1]
	cfg.Routes = a.routes(reached)
	_, c.Stop, err = a.spawn(c.node, cfg, c.node.Argv(a.cfg.Product))
	return c, err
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
