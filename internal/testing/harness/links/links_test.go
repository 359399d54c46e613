package links

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nodes(names string) (ns workload.Nodes) {
	if err := ns.UnmarshalJSON([]byte(names)); err != nil {
		panic(err)
	}
	return ns
}

func occurrence(f workload.Fault) *workload.Occurrence { return &workload.Occurrence{Fault: &f} }

type recorder chan string

func (r recorder) Sent(_, _ ident.Peer, message []byte) { r <- string(message) }
func (recorder) Delivered(_, _ ident.Peer, _ []byte)    {}

func forge(_ ident.Peer, message []byte) []byte {
	if string(message) == "question" {
		return []byte("lie")
	}
	return nil
}

// wiring is coordinator 1 and party 1, connected through a Net.
type wiring struct {
	t       *testing.T
	net     *Net
	cluster *fixture.Cluster
	seen    recorder
	party   *End
	udp     *net.UDPConn // of the party that last began to listen
	route   config.Route
}

var partyOne = ident.Peer{Party: 1, Incarnation: ident.Incarnation{1}}

func newWiring(t *testing.T, sites *workload.Cluster) (*wiring, chan *transport.Session) {
	w := &wiring{t: t, cluster: fixture.Seeded(1), seen: make(recorder, 100)}
	w.net = must(New(Config{Cluster: w.cluster, Sites: sites, Observer: w.seen, Forge: forge}))
	t.Cleanup(w.net.Close)
	var accepted chan *transport.Session
	w.party, accepted = w.listen()
	w.net.AddParty(0, w.party)
	w.route = must(w.net.Listen(&End{Node: nodes(`["c1"]`)[0]}, config.Route{Party: 1, Address: "127.0.0.1:0"}))
	return w, accepted
}

func (w *wiring) listen() (*End, chan *transport.Session) {
	l, udp, err := rig.ListenBoth("127.0.0.1:0")
	accepted := make(chan *transport.Session, 10)
	w.udp = must(udp, err)
	w.t.Cleanup(func() { l.Close(); udp.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			credentials := must(transport.NewCredentials(w.cluster.Parties[0]))
			accepted <- must(credentials.Accept(conn, w.cluster.Manifest, func(transport.Hello) (ident.Peer, error) { return partyOne, nil }))
		}
	}()
	return &End{Node: workload.Node{Number: 1}, Address: l.Addr().String()}, accepted
}

func (w *wiring) dial(accepted chan *transport.Session) (coordinator, party *transport.Session) {
	self := ident.Peer{Coordinator: 1, Incarnation: ident.Incarnation{2}}
	credentials := must(transport.NewCredentials(w.cluster.Coordinators[0]))
	coordinator = must(credentials.Connect(must(net.Dial("tcp", w.route.Address)), w.cluster.Manifest, self, transport.Urgent, transport.Target{Party: 1}))
	party = <-accepted
	w.t.Cleanup(func() { coordinator.Conn.Close(); party.Conn.Close() })
	if party.Hello.Peer != self || coordinator.Hello.Peer != partyOne {
		w.t.Fatalf("the ends see %v and %v", party.Hello.Peer, coordinator.Hello.Peer)
	}
	return coordinator, party
}

// send returns once the observer has seen the message.
func (w *wiring) send(from *transport.Session, text string) {
	if err := transport.WriteFrame(from.Conn, []byte(text)); err != nil || <-w.seen != text {
		w.t.Fatalf("the observer did not see %.20q: %v", text, err)
	}
}

func (w *wiring) receive(to *transport.Session, text string) {
	w.t.Helper()
	_ = to.Conn.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := transport.ReadFrame(to.Conn); string(got) != text {
		w.t.Fatalf("got %.20q and %v, not %.20q", got, err, text)
	}
}

func (w *wiring) silence(to *transport.Session) {
	w.t.Helper()
	_ = to.Conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if got, err := transport.ReadFrame(to.Conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatalf("got %q and %v across a cut", got, err)
	}
}

func TestOneWayCutIsSilentAndStillObserved(t *testing.T) {
	w, accepted := newWiring(t, &workload.Cluster{})
	coordinator, party := w.dial(accepted)
	cut := occurrence(workload.Fault{Do: workload.Partition, Sides: []workload.Nodes{nodes(`["p1"]`), nodes(`["c1"]`)}, OneWay: true})
	w.net.Impose(cut)
	w.send(party, "held")
	large := strings.Repeat("x", 1<<20)
	w.send(coordinator, large)
	w.receive(party, large)
	w.silence(coordinator)
	w.net.Lift(cut)
	w.receive(coordinator, "held")

	w.net.Impose(cut)
	w.send(party, "lost with its sender")
	party.Conn.Close()
	w.silence(coordinator)
}

func TestATrueAnswerWaitsUntilTheForgedOneIsTakenIn(t *testing.T) {
	w, accepted := newWiring(t, &workload.Cluster{})
	coordinator, party := w.dial(accepted)
	w.send(coordinator, "question")
	w.receive(party, "question")
	w.send(party, "truth")
	if lie := must(transport.ReadFrame(coordinator.Conn)); !strings.HasPrefix(string(lie), "lie") {
		t.Fatalf("got %q", lie)
	}
	w.receive(coordinator, string(challenge[frameHeader:]))
	w.silence(coordinator)
	if err := transport.WriteFrame(coordinator.Conn, confirmation); err != nil {
		t.Fatal(err)
	}
	w.receive(coordinator, "truth")
}

func TestSitesAndSlowLinksAddUp(t *testing.T) {
	w, accepted := newWiring(t, &workload.Cluster{
		Sites:      map[string]workload.Nodes{"a": nodes(`["p1"]`), "b": nodes(`["c1"]`)},
		RoundTrips: map[string]workload.Millis{"b-a": 60},
	})
	coordinator, party := w.dial(accepted)
	w.net.Impose(occurrence(workload.Fault{Do: workload.SlowLink, On: nodes(`["p1"]`), Delay: 50, Loss: new(0.0)}))
	began := time.Now()
	w.send(party, "slow")
	if w.receive(coordinator, "slow"); time.Since(began) < 80*time.Millisecond {
		t.Fatalf("it took %v", time.Since(began))
	}
	if back := w.net.path(&End{Node: nodes(`["c1"]`)[0]}, w.party); back.delay != 30*time.Millisecond {
		t.Fatalf("the way back is %+v", back)
	}
}

func TestForkReroutes(t *testing.T) {
	w, accepted := newWiring(t, &workload.Cluster{})
	coordinator, _ := w.dial(accepted)
	clone, acceptedByClone := w.listen()
	clone.Original, clone.Fork = w.party, occurrence(workload.Fault{Serves: nodes(`["c1"]`)})
	w.net.AddClone(clone)
	w.receive(coordinator, "") // the connection ends
	coordinator, _ = w.dial(acceptedByClone)
	w.net.RemoveClone(clone)
	w.receive(coordinator, "")
	w.dial(accepted)
}

func TestWhoReachesAClone(t *testing.T) {
	ends := map[string]*End{}
	for _, n := range workload.All() {
		ends[n.String()] = &End{Node: n}
	}
	fork := func(serves string, names ...string) {
		o := occurrence(workload.Fault{Serves: nodes(serves)})
		for _, name := range names {
			clone := &End{Node: ends[name].Node, Original: ends[name], Fork: o}
			ends[name+"'"], ends[name].clones = clone, append(ends[name].clones, clone)
		}
	}
	fork(`["m7", "c6"]`, "p1", "p2")
	fork(`["c6"]`, "p3")
	fork(`["p5"]`, "c4")
	for pair, want := range map[[2]string]bool{
		{"p1'", "p7"}: true, {"p1", "p7"}: false, {"p1'", "p4"}: false, {"p1", "p4"}: true, {"p1", "p2"}: true,
		{"p1'", "p2'"}: true, {"p1'", "p2"}: false, {"p1'", "p3'"}: true, {"p3", "p7"}: true, {"p3'", "p7"}: false,
		{"c4'", "p5"}: true, {"c4", "p5"}: false, {"c4'", "p1'"}: false, {"c4", "p6"}: true,
	} {
		if linked(ends[pair[0]], ends[pair[1]]) != want || linked(ends[pair[1]], ends[pair[0]]) != want {
			t.Errorf("%v: linked should be %t", pair, want)
		}
	}
	n := &Net{cfg: Config{Sites: &workload.Cluster{}}, imposed: []*workload.Occurrence{
		occurrence(workload.Fault{Do: workload.Partition, Sides: []workload.Nodes{nodes(`["p1", "c6"]`), nodes(`["p7"]`)}}),
		occurrence(workload.Fault{Do: workload.SlowLink, On: nodes(`["p1"]`), Delay: 9, Loss: new(0.0)}),
	}}
	if n.path(ends["p1'"], ends["p7"]) != (path{}) || n.path(ends["c6"], ends["p1'"]).loss != 1 || n.path(ends["p1'"], ends["c7"]).loss != 0 {
		t.Error("a clone takes the side of the first node that it serves, and no slow link")
	}
}

func TestLossCostsTimeInProportion(t *testing.T) {
	p := &pipe{path: path{roundTrip: 40 * time.Millisecond, loss: 0.1}, random: rand.New(rand.NewPCG(1, 1))}
	late, timedOut := 0, 0
	for range 10_000 {
		if wait, _ := p.transit(100); wait > minTimeout {
			timedOut++
		} else if wait == 80*time.Millisecond {
			late++
		}
	}
	if late < 800 || late > 1000 || timedOut < 60 || timedOut > 140 {
		t.Fatalf("%d late and %d timed out", late, timedOut)
	}
}

func FuzzEachFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x00\x00\x00\x00\x09b"))
	f.Fuzz(func(t *testing.T, b []byte) {
		whole := eachFrame(b, func(message []byte) { _ = message[0] })
		if eachFrame(b[whole:], nil) != 0 {
			t.Fatal("a whole frame was left over")
		}
	})
}

func TestBlockingUDPActsOnceInEachDirectionAndSparesTCP(t *testing.T) {
	w, _ := newWiring(t, &workload.Cluster{})
	w.net.Impose(occurrence(workload.Fault{Do: workload.BlockUDP, On: nodes(`["m1"]`), Loss: new(0.25)}))
	end := func(name string) *End { return &End{Node: nodes(`["` + name + `"]`)[0]} }
	for pair, want := range map[[2]string]float64{{"p1", "p2"}: 0.25, {"p2", "c1"}: 0.25, {"c1", "p1"}: 0.25, {"p2", "p3"}: 0} {
		if got := w.net.path(end(pair[0]), end(pair[1])); got != (path{udpLoss: want}) {
			t.Errorf("from %s to %s: %+v", pair[0], pair[1], got)
		}
	}
}
