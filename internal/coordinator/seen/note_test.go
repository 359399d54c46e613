package seen

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

func TestWhatIsSyncedIsThereAtTheNextStart(t *testing.T) {
	path, id := filepath.Join(t.TempDir(), "note"), ident.ClusterID{1}
	n, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	var keeping sync.WaitGroup
	keeping.Go(func() { n.Keep(t.Context(), slog.New(slog.DiscardHandler)) })
	t.Cleanup(keeping.Wait)
	e := n.Epoch(id)
	e.Raise(ident.Peer{Cell: 2, Party: ident.MaxParties}, math.MaxUint64, math.MaxUint64) // a liar
	e.NoteSuccessor()
	for runs := range uint64(3) {
		e.Raise(ident.Peer{Cell: 2, Party: 1}, runs, 7)
		if err := n.Sync(t.Context()); err != nil {
			t.Fatal(err)
		}
		again, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if got := again.Epoch(id); got.Of(2) != e.Of(2) || got.Runs(2) != runs || !got.Succeeded() {
			t.Fatalf("after %d runs, the note has %v", runs, got.Of(2))
		}
		if other := again.Epoch(ident.ClusterID{2}); other.Runs(1) != 0 || other.Succeeded() {
			t.Fatal("one epoch counts for another")
		}
	}
}

func TestADamagedNoteIsNotTakenForNone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil {
		t.Error("an empty file is loaded")
	}
}
