package fleet

import (
	"crypto/tls"
	"errors"
	"net/rpc"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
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
func tapOfOneShare(t *testing.T, f *Fleet, n byte) *source {
	tap := &Tap{watch: watch.New(f.cluster.Manifest, nil), since: time.Now()}
	party, coordinator := ident.Peer{Party: 1}, ident.Peer{Coordinator: 1}
	commitments, blocks := make([]frost.Commitment, 1), []ident.Block{{Party: 1, Index: uint32(n)}, {Party: 2}}
	frost.NewNonces(&frost.Seed{}, nil).Commit(commitments)
	tap.watch.Sent(party, coordinator, wire.Append(nil, &wire.Leased{Block: blocks[0], Commitments: commitments}))
	tap.watch.Sent(coordinator, party, wire.Append(nil, &wire.Spend{Blocks: blocks, Items: []wire.Item{{Message: []byte{n}}}, Commitments: commitments}))
	tap.watch.Sent(party, coordinator, wire.Append(nil, &wire.Shares{Block: blocks[0], Verdicts: []wire.Verdict{wire.Released}, Shares: []frost.Share{{n}}}))

	server, listener := rpc.NewServer(), must(tls.Listen("tcp", "127.0.0.1:0", f.tls))
	if err := server.Register(tap); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go serve(server, listener)
	return &source{t.Context(), f, &Host{Tap: listener.Addr().String()}, time.Now()}
}

func TestReuseAcrossMachinesReachesTheSolver(t *testing.T) {
	f := prepared(t)
	v := must(capture.Judge(nil, tapOfOneShare(t, f, 1), tapOfOneShare(t, f, 2), tapOfOneShare(t, f, 3)))
	if !errors.Is(v.Err(), capture.ErrReuse) || v.Reused != 1 || v.Solution.Equations != 1 {
		t.Fatalf("got %+v", v)
	}
}

func TestTapThatMissedTheStartIsRefused(t *testing.T) {
	s := tapOfOneShare(t, prepared(t), 1)
	s.start = s.start.Add(-time.Hour)
	if _, err := capture.Judge(nil, s); err == nil {
		t.Fatal("part of a capture was taken for the whole")
	}
}

func TestTapServesOnlyItsOwnFleet(t *testing.T) {
	s, stranger := tapOfOneShare(t, prepared(t), 1), prepared(t)
	stranger.tls.RootCAs, s.fleet = s.fleet.tls.RootCAs, stranger
	if _, _, err := s.Finish(); err == nil {
		t.Fatal("a stranger read the capture")
	}
}
