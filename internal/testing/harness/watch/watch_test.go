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
	frost.NewNonces(&frost.Seed{}, nil).Commit(commitments)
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
