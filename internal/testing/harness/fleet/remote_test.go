package fleet

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/rpc"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/watch"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func prepared(t *testing.T) *Fleet {
	dir, hosts := filepath.Join(t.TempDir(), "fleet"), slices.Repeat([]string{"127.0.0.1"}, workload.Parties)
	must(Prepare(dir, Plan{Parties: hosts, Coordinators: hosts[:1], Port: 1, Binding: frost.FROST3, Pools: &workload.Cluster{PoolStart: new(workload.Count)}}))
	return must(Open(dir))
}

// tapOfOneShare serves a capture in which party 1 used the same nonce as in every other.
func tapOfOneShare(t *testing.T, f *Fleet, n byte) *Host {
	tap := &Tap{watch: watch.New(f.cluster.Manifest, nil), since: time.Now(), commitments: &keyring.Commitments{}}
	party, coordinator := ident.Peer{Party: 1}, ident.Peer{Coordinator: 1}
	commitments, blocks := make([]frost.Commitment, 1), []ident.Block{{Party: 1, Index: uint32(n)}, {Party: 2}}
	frost.FROST3.NewNonces(&frost.Seed{}, nil).Commit(commitments)
	tap.watch.Sent(party, coordinator, wire.Append(nil, &wire.Leased{Block: blocks[0], Commitments: commitments}))
	tap.watch.Sent(coordinator, party, wire.Append(nil, &wire.Spend{Blocks: blocks, Items: []wire.Item{{Message: []byte{n}}}, Commitments: commitments}))
	tap.watch.Sent(party, coordinator, wire.Append(nil, &wire.Shares{Block: blocks[0], Verdicts: []wire.Verdict{wire.Released}, Shares: []frost.Share{{n}}}))

	server, listener := rpc.NewServer(), must(tls.Listen("tcp", "127.0.0.1:0", f.tls))
	if err := server.Register(tap); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go serve(server, listener)
	return &Host{Name: fmt.Sprint("host", n), Tap: listener.Addr().String(), Routes: make([]config.Route, 1)}
}

// judged is the verdict on nonce reuse, for a load that began at start.
func judged(t *testing.T, f *Fleet, start time.Time, hosts ...*Host) (*report.Evidence, report.Check) {
	w := must(workload.Parse([]byte(`{"format": 1, "duration_s": 1, "cluster": {"keys": 1, "pool": 1},
		"streams": [{"sessions": 1, "rate": [[0, 1]], "bytes": [[1, 1, 1]]}], "pass": {"always": ["no_nonce_reuse"]}}`)))
	e := &report.Evidence{Workload: w, Record: &load.Record{Start: start, Seconds: []load.Second{{New: 1}}}}
	f.Hosts = hosts
	if err := f.judgeCaptures(t.Context(), e); err != nil {
		t.Fatal(err)
	}
	return e, report.New(e).Checks[0]
}

var gone = &Host{Name: "gone", Tap: "127.0.0.1:0", Routes: make([]config.Route, 1)}

func TestReuseAcrossMachinesReachesTheSolver(t *testing.T) {
	f := prepared(t)
	hosts := []*Host{tapOfOneShare(t, f, 1), tapOfOneShare(t, f, 2), gone, tapOfOneShare(t, f, 3)}
	e, check := judged(t, f, time.Now(), hosts...)
	if v := e.Capture; !errors.Is(v.Err(), capture.ErrReuse) || v.Reused != 1 || v.Solution.Equations != 1 || check.Passed {
		t.Fatalf("got %+v and %+v", v, check)
	}
}

func TestPartOfACaptureIsNotTakenForTheWhole(t *testing.T) {
	f := prepared(t)
	host := tapOfOneShare(t, f, 1)
	if _, check := judged(t, f, time.Now(), host); check.Passed {
		t.Errorf("one share was enough for a signature: %+v", check)
	}
	e, check := judged(t, f, time.Now().Add(-time.Hour), gone, host)
	if !slices.Equal(e.LostCaptures, []string{"gone", "host1"}) || check.Passed || !strings.HasPrefix(check.Detail, "CHECKED IN PART, since captures were lost on gone, host1") {
		t.Errorf("got %q and %+v", e.LostCaptures, check)
	}
}

func TestTapServesOnlyItsOwnFleet(t *testing.T) {
	own, stranger := prepared(t), prepared(t)
	stranger.tls.RootCAs = own.tls.RootCAs
	if err := stranger.call(t.Context(), tapOfOneShare(t, own, 1), "Finish", None{}, &Finished{}); err == nil {
		t.Fatal("a stranger read the capture")
	}
}
