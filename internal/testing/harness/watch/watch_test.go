package watch_test

import (
	"errors"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/waits"
	"keelway.example/oncesig/internal/testing/harness/watch"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestBytesOnALinkReachEveryChecker(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	w := watch.New(m, nil)
	w.Waits = waits.New(m.Cluster())
	secret := frost.Share([]byte("thirty-two bytes of a key share."))
	var err error
	if w.Leaks, err = leaks.New(filepath.Join(t.TempDir(), "early")); err != nil {
		t.Fatal(err)
	}
	send := func(message wire.Message) {
		w.Sent(ident.Peer{Party: 1}, ident.Peer{Coordinator: 1}, wire.Append(nil, message))
	}
	commitments := make([]frost.Commitment, 1)
	frost.FROST3.NewNonces(&frost.Seed{}, nil).Commit(commitments)
	send(&wire.Leased{Commitments: commitments})
	for _, share := range []frost.Share{{1}, secret} {
		send(&wire.Shares{Verdicts: []wire.Verdict{wire.Released}, Shares: []frost.Share{share}})
	}
	verdict, err := capture.Judge(w.Public, w.Capture)
	if err := errors.Join(err, w.Err(), w.Leaks.Learn([]leaks.Secret{{Bytes: secret}})); err != nil {
		t.Fatal(err)
	}
	if verdict.Reused != 1 || w.Waits.Result().Early != 2 || w.Leaks.Result().Found != 1 {
		t.Fatalf("got %+v, %+v and %+v", verdict, w.Waits.Result(), w.Leaks.Result())
	}
	if w.Sent(ident.Peer{}, ident.Peer{}, []byte{byte(wire.TypeShares)}); w.Err() == nil {
		t.Fatal("a message that could not be checked went unreported")
	}
}

func TestABatchIsDecodedOnceForAllItsMembers(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	w := watch.New(m, nil)
	w.Waits = waits.New(m.Cluster())
	var seen []wire.Message
	w.Trace = func(_, _ ident.Peer, m wire.Message) { seen = append(seen, m) }
	send := func(to ident.Party, text string) {
		message := wire.Append(nil, &wire.Spend{Ticket: 1, Items: []wire.Item{{Message: []byte(text)}}, Tags: []ident.Tag{{byte(to)}}})
		w.Sent(ident.Peer{Coordinator: 1}, ident.Peer{Party: to}, message)
		clear(message)
	}
	send(1, "pay")
	send(2, "pay")
	send(3, "rob")
	if len(seen) != 3 || seen[0] != seen[1] {
		t.Fatalf("the copies were decoded as %v", seen)
	}
	for i, want := range []string{"pay", "pay", "rob"} {
		if got := seen[i].(*wire.Spend).Items[0].Message; string(got) != want {
			t.Errorf("the checkers saw %q for %q", got, want)
		}
	}
}

func TestALeaseIsCheckedAsItPasses(t *testing.T) {
	m := fixture.Seeded(1).Manifest
	w := watch.New(m, nil)
	w.Waits = waits.New(m.Cluster())
	commitments := make([]frost.Commitment, 3)
	frost.FROST3.NewNonces(&frost.Seed{}, nil).Commit(commitments)
	lane := ident.PanelID{1}
	for early, birth := range []ident.PanelID{lane, {2}} {
		lease := &wire.Leased{Lane: lane, Block: ident.Block{Party: 1, Birth: birth}, Commitments: commitments}
		w.Sent(ident.Peer{Party: 1}, ident.Peer{Coordinator: 1}, wire.Append(nil, lease))
		if got := w.Waits.Result(); got.Early != int64(early) {
			t.Errorf("after a lease of nonces born in %v: %+v", birth, got)
		}
	}
	w.Sent(ident.Peer{Party: 1}, ident.Peer{Coordinator: 1}, []byte{byte(wire.TypeLeased)})
	if _, err := capture.Judge(w.Public, w.Capture); err != nil || w.Err() == nil {
		t.Errorf("a lease that could not be checked went unreported, or %v", err)
	}
}
