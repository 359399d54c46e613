package fleet

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/watch"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// Tap is the harness's presence on one host. Its exported methods are what it
// serves, in the form that net/rpc asks for.
type Tap struct {
	fleet     *Fleet
	host      *Host
	since     time.Time
	restarted bool // an earlier tap ran here, and its capture is gone
	watch     *watch.Watch
	parties   map[string]*config.Party

	mu          sync.Mutex
	commitments *keyring.Commitments
	keys        load.KeyList
	deposits    []Deposit
	start       time.Time // of the next load
}

// None is the argument or reply of a call that has none.
type None struct{}

// RunTap serves a host until ctx ends. Its readings outlast a restart, and its
// capture does not. Given a binary, it also runs the host's nodes until then.
func (f *Fleet) RunTap(ctx context.Context, name, binary string, log io.Writer) error {
	h, err := f.host(name)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", listenOn(h.Tap), f.tls)
	if err != nil {
		return err
	}
	defer listener.Close()
	spill, err := os.CreateTemp("", "oncesig-capture-")
	if err != nil {
		return err
	}
	defer spill.Close()
	t := &Tap{fleet: f, host: h, since: time.Now(), watch: watch.New(f.cluster.Manifest, spill), parties: map[string]*config.Party{}}
	_, err = os.Stat(t.readingsPath())
	t.restarted = err == nil
	server := rpc.NewServer()
	if err := errors.Join(os.Remove(spill.Name()), t.loadParties(), server.Register(t)); err != nil {
		return err
	}
	network, err := t.carry()
	if err != nil {
		return err
	}
	defer network.Close()
	go serve(server, listener)
	if binary == "" {
		return t.measure(ctx)
	}
	nodes, err := t.startNodes(binary, log)
	defer rig.Kill(nodes...)
	if err != nil {
		return err
	}
	return t.measure(ctx)
}

// startNodes does not restart a node that ends.
func (t *Tap) startNodes(binary string, log io.Writer) (nodes []*rig.Node, err error) {
	for _, n := range t.host.Nodes {
		path := t.fleet.configPath(t.host, &n)
		files := &dev.Node{Name: n.Name, Peer: n.peer(), Config: path, Log: strings.TrimSuffix(path, "toml") + "log"}
		node, _ := rig.NewNode(files, func(crash error) { fmt.Fprintln(log, crash) }) // only a disk can fail, and the tap takes none
		nodes, err = append(nodes, node), errors.Join(err, node.Start(node.Argv(binary)))
	}
	return nodes, err
}

func serve(server *rpc.Server, listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go server.ServeConn(conn)
	}
}

func (t *Tap) loadParties() error {
	for _, n := range t.host.Nodes {
		if n.Party != 0 {
			t.parties[n.Name] = new(config.Party)
			if err := config.Load(t.fleet.configPath(t.host, &n), t.parties[n.Name]); err != nil {
				return err
			}
		}
	}
	return nil
}

// carry opens the listeners through which the host's coordinators reach parties.
func (t *Tap) carry() (*links.Net, error) {
	network, err := links.New(links.Config{Cluster: t.fleet.cluster, Sites: &workload.Cluster{}, Observer: t.watch, Direct: true})
	if err != nil {
		return nil, err
	}
	for _, h := range t.fleet.Hosts {
		for _, n := range h.Nodes {
			if n.Party != 0 {
				network.AddParty(n.Cell, &links.End{Node: stage.NameOf(n.peer()), Address: n.Address})
			}
		}
	}
	coordinators := &links.End{}
	for _, route := range t.host.Routes {
		if _, err := network.Listen(coordinators, route); err != nil {
			network.Close()
			return nil, err
		}
	}
	return network, nil
}

func (t *Tap) readingsPath() string { return filepath.Join(t.fleet.dir, t.host.Name, "readings.jsonl") }

// measure appends a reading of each running node on every whole second, which is
// when loads start and end.
func (t *Tap) measure(ctx context.Context) error {
	file, err := os.OpenFile(t.readingsPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(time.Now().Truncate(meter.Interval).Add(meter.Interval))):
		}
		line, _ := json.Marshal(Moment{meter.ReadHost(t.host.Name), t.read(ctx)}) // it has only plain fields
		// A full disk costs only readings, since the nodes would end with the tap. After a torn line, the next starts afresh.
		_, _ = file.Write(append([]byte("\n"), line...))
	}
}

func (t *Tap) read(ctx context.Context) (readings []*meter.Reading) {
	running := rig.Configured()
	var asking sync.WaitGroup
	for _, n := range t.host.Nodes {
		path, _ := filepath.Abs(t.fleet.configPath(t.host, &n)) // an error leaves the node unmeasured
		path, _ = filepath.EvalSymlinks(path)
		usage, alive := rig.UsageOf(running[path])
		if !alive {
			continue
		}
		r := &meter.Reading{Node: n.Name, Party: n.Party != 0, PID: running[path], At: time.Now(), Usage: usage}
		asking.Go(func() { r.Timing = meter.AskTiming(ctx, n.Admin) })
		if readings = append(readings, r); r.Party {
			asking.Go(func() { r.Ask(ctx, n.Admin, &rig.Disk{Dir: t.parties[n.Name].DataDir}) })
		}
	}
	asking.Wait()
	return readings
}

// Moment is the readings of one second.
type Moment struct {
	Host  meter.Host
	Nodes []*meter.Reading
}

// Span is a stretch of wall-clock time.
type Span struct{ From, To time.Time }

// Readings returns those taken in a span.
func (t *Tap) Readings(span Span, out *[]Moment) error {
	text, err := os.ReadFile(t.readingsPath())
	for line := range bytes.Lines(text) {
		var m Moment
		if json.Unmarshal(line, &m) == nil && !m.Host.At.Before(span.From) && !m.Host.At.After(span.To) {
			*out = append(*out, m)
		}
	}
	return err
}

// Parties returns the status of the host's parties.
func (t *Tap) Parties(_ None, out *[]status.Party) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, n := range t.host.Nodes {
		if n.Party != 0 {
			s, err := meter.Status(ctx, n.Admin)
			if err != nil {
				s.Reason = err.Error()
			}
			s.Party, s.Cell = int(n.Party), int(n.Cell)
			*out = append(*out, s)
		}
	}
	return nil
}

// KeepKeys takes the list that drivers will ask for.
func (t *Tap) KeepKeys(list load.KeyList, _ *None) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys = list
	return nil
}

// Keys returns the first n of that list.
func (t *Tap) Keys(n int, out *load.KeyList) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.keys.Len() < n {
		return fmt.Errorf("it knows %d of the %d keys; run `oncesig-harness ready` with this workload", t.keys.Len(), n)
	}
	*out = t.keys.First(n)
	return nil
}

// Study has the tap learn so many of the keys that the host's first party holds.
func (t *Tap) Study(keys int, _ *None) error {
	parties := t.host.parties()
	if len(parties) == 0 {
		return errors.New("it has no party to learn the keys from")
	}
	transcripts, err := keyring.Transcripts(t.fleet.cluster, parties[0].peer(), t.parties[parties[0].Name].DataDir, keys)
	if err != nil {
		return err
	}
	commitments, err := keyring.CommitmentsOf(t.fleet.cluster.Manifest.Binding.Curve(), transcripts)
	if err != nil {
		return err
	}
	return t.Learn(commitments, nil)
}

// Learn tells the capture the public side of the keys.
func (t *Tap) Learn(c *keyring.Commitments, _ *None) error {
	t.watch.SetPublic(c.PublicShares())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.commitments = c
	return nil
}

// Learnt returns the keys that the tap has learnt.
func (t *Tap) Learnt(_ None, out *keyring.Commitments) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.commitments == nil {
		return errors.New("it knows no keys; run `oncesig-harness ready` first")
	}
	*out = *t.commitments
	return nil
}

// Agree gives every driver the start that the first of them proposed.
func (t *Tap) Agree(proposed time.Time, out *time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Now().After(t.start) {
		t.start = proposed
	}
	*out = t.start
	return nil
}

// Deposit is one driver's record.
type Deposit struct {
	Workload string
	Part     load.Part
	Duration workload.Seconds
	Scale    float64
	API      workload.API
	Record   *load.Record
	Strain   meter.Strain
}

// Deposit keeps a record until a later run's arrives.
func (t *Tap) Deposit(d *Deposit, _ *None) error {
	if d.Record == nil {
		return errors.New("the record is missing")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.deposits) > 0 && !t.deposits[0].Record.Start.Equal(d.Record.Start) {
		t.deposits = nil
	}
	t.deposits = append(t.deposits, *d)
	return nil
}

// Deposits returns the records of the last run.
func (t *Tap) Deposits(_ None, out *[]Deposit) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	*out = t.deposits
	return nil
}

// Finished is the reply to Finish.
type Finished struct {
	Since     time.Time
	Restarted bool
	Tally     capture.Tally
}

// Finish serves [capture.Source].
func (t *Tap) Finish(_ None, out *Finished) (err error) {
	out.Since, out.Restarted = t.since, t.restarted
	out.Tally, err = t.watch.Capture.Finish()
	return errors.Join(err, t.watch.Err())
}

// Marks serves [capture.Source].
func (t *Tap) Marks(part capture.Part, out *[]byte) error {
	return t.watch.Capture.Marks(part, func(marks []capture.Mark) { *out = append(*out, capture.MarkBytes(marks)...) })
}

// Use is a [solver.Use] whose scalars are bytes.
type Use struct {
	Nonce          solver.Nonce
	Unknown        solver.Unknown
	Curve          ec.Curve
	Rho, Weight, Z [32]byte
}

// Uses serves [capture.Source].
func (t *Tap) Uses(nonces []solver.Nonce, out *[]Use) error {
	uses, err := t.watch.Capture.Uses(nonces)
	for _, u := range uses {
		*out = append(*out, Use{u.Nonce, u.Unknown, u.Curve, u.Curve.Bytes(&u.Rho), u.Curve.Bytes(&u.Weight), u.Curve.Bytes(&u.Z)})
	}
	return err
}
