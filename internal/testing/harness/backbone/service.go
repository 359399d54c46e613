package backbone

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/rpc"
	"os"
	"runtime/debug"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/races"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/packets"
	"keelway.example/oncesig/internal/testing/rig"
)

const (
	roleVariable = "ONCESIG_BACKBONE"
	serviceName  = "backbone"
	tapFile      = 3
)

// Any program that can start a backbone can be one, so a test needs no other binary.
func init() {
	if os.Getenv(roleVariable) == "" {
		return
	}
	if err := serve(); err != nil {
		fmt.Fprintln(os.Stderr, "the links' process:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serve() error {
	debug.SetGCPercent(400)
	rig.Favour() // a real network takes no turns with the nodes, and has only the work that they give it
	s := &service{
		tap:  newTap(os.NewFile(tapFile, "tap"), maxBacklog),
		ends: map[int]*links.End{}, faults: map[int]*workload.Occurrence{}, callers: map[*packets.Path]Sites{},
	}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, s); err != nil {
		return err
	}
	server.ServeConn(duplex{os.Stdin, os.Stdout})
	if s.net != nil {
		s.net.Close()
	}
	return s.tap.close()
}

// World is what the links need of a workload.
type World struct {
	Seed    workload.Seed
	Cluster workload.Cluster
	Faults  []workload.Fault
	Packets bool
}

// Sites names those of some callers and of their coordinators.
type Sites struct{ Callers, Coordinators string }

// End stands for a [links.End] between the processes.
type End struct {
	Serial   int
	Node     workload.Node
	Address  string
	Original *End
	Fork     *Fault
}

// Fault stands for a [workload.Occurrence] between the processes.
type Fault struct {
	Serial int
	Fault  workload.Fault
}

// Place is an end and one of its routes.
type Place struct {
	End   *End
	Route config.Route
}

// ordinary is the callers' network if the workload names none.
var ordinary = workload.Network{MTU: 1500, Congestion: "cubic"}

// service is the far side of a Backbone. Begin and the callers' paths precede Open, which precedes all else.
type service struct {
	world   World
	tap     *tap
	packets *packets.Network
	callers map[*packets.Path]Sites
	net     *links.Net
	// misleader is not the tracker that counts. A lie must be on time, so it follows the draws as they pass.
	misleader *races.Tracker

	mu     sync.Mutex
	ends   map[int]*links.End
	faults map[int]*workload.Occurrence
}

func (s *service) network() *workload.Network { return cmp.Or(s.world.Cluster.Network, &ordinary) }

func (s *service) Begin(w World, _ *struct{}) (err error) {
	if s.world = w; w.Packets {
		s.packets, err = packets.New(packets.Config{MTU: int(s.network().MTU), Congestion: s.network().Congestion, Seed: uint64(w.Seed)})
	}
	return err
}

func (s *service) CallerPath(between Sites, far *netip.Addr) error {
	if s.packets == nil {
		return errors.New("the workload has no callers at sites")
	}
	path, err := s.packets.PathToLoopback()
	if err != nil {
		return err
	}
	s.callers[path], *far = between, path.Far
	s.conditionCallers(0)
	return nil
}

// conditionCallers sets their paths' delays, and their loss between sites.
func (s *service) conditionCallers(loss float64) {
	for path, between := range s.callers {
		conditions := packets.Conditions{Delay: s.world.Cluster.Distance(between.Callers, between.Coordinators) / 2}
		if between.Callers != between.Coordinators {
			conditions.Loss = loss
		}
		path.Set(conditions)
	}
}

func (s *service) Open(dir string, _ *struct{}) error {
	cluster, err := rig.NodeSecrets(dir)
	if err != nil {
		return err
	}
	w := &s.world
	s.misleader = races.New(&workload.Workload{Faults: w.Faults})
	cfg := links.Config{
		Cluster: cluster, Sites: &w.Cluster, Observer: observer{s.tap, s.misleader}, Forge: s.misleader.Mislead, Seed: uint64(w.Seed),
		Direct: len(w.Faults) == 0 && len(w.Cluster.RoundTrips) == 0,
	}
	if w.Cluster.Network != nil {
		cfg.Packets = s.packets
	}
	s.net, err = links.New(cfg)
	return err
}

func (s *service) AddParty(p Place, _ *struct{}) error {
	s.net.AddParty(p.Route.Cell, s.end(p.End))
	return nil
}

func (s *service) Listen(p Place, got *config.Route) (err error) {
	*got, err = s.net.Listen(s.end(p.End), p.Route)
	return err
}

func (s *service) AddClone(e *End, _ *struct{}) error {
	s.net.AddClone(s.end(e))
	return nil
}

func (s *service) RemoveClone(e *End, _ *struct{}) error {
	s.net.RemoveClone(s.end(e))
	return nil
}

func (s *service) BeginLoss(bool, *struct{}) error {
	s.net.BeginLoss()
	s.conditionCallers(s.network().Loss)
	return nil
}

func (s *service) Impose(f *Fault, _ *struct{}) error {
	s.net.Impose(s.fault(f))
	return nil
}

func (s *service) Lift(f *Fault, _ *struct{}) error {
	s.net.Lift(s.fault(f))
	return nil
}

func (s *service) Carried(_ bool, total *links.Carried) error {
	*total = s.net.Carried()
	return nil
}

// end is the same for the same serial, since links tells ends apart by their pointers. So is fault.
func (s *service) end(e *End) *links.End {
	if e == nil {
		return nil
	}
	return intern(&s.mu, s.ends, e.Serial, &links.End{Node: e.Node, Address: e.Address, Original: s.end(e.Original), Fork: s.fault(e.Fork)})
}

func (s *service) fault(f *Fault) *workload.Occurrence {
	if f == nil {
		return nil
	}
	f.Fault.Loss = cmp.Or(f.Fault.Loss, new(0.0)) // gob leaves out a pointer to zero
	return intern(&s.mu, s.faults, f.Serial, &workload.Occurrence{Fault: &f.Fault})
}

func intern[T any](mu *sync.Mutex, known map[int]*T, serial int, fresh *T) *T {
	mu.Lock()
	defer mu.Unlock()
	known[serial] = cmp.Or(known[serial], fresh)
	return known[serial]
}

// observer is all that a message waits for.
type observer struct {
	tap       *tap
	misleader *races.Tracker // or nil
}

func (o observer) Sent(from, to ident.Peer, message []byte) {
	o.tap.add(sent, from, to, message)
	if o.misleader != nil && wire.Type(message[0]) == wire.TypeWithdrawal {
		m, _ := wire.Decode(message) // the checkers report one that cannot be read
		o.misleader.Sent(from, to, m)
	}
}

func (o observer) Delivered(from, to ident.Peer, message []byte) {
	if wire.Type(message[0]) != wire.TypeReceipt {
		return
	}
	if o.tap.add(delivered, from, to, message); o.misleader != nil {
		m, _ := wire.Decode(message)
		if receipt, ok := m.(*wire.Receipt); ok {
			o.misleader.Delivered(to, receipt)
		}
	}
}
