package keys

import (
	"flag"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

var swapLimits = flag.Bool("swap-limits", false, "keep runs in RAM with odd seeds, and in the index with even ones")

// tiny makes a checkpoint of every run, and caches next to nothing.
var tiny = store.Limits{Recent: 1, Pages: 16 << 10, Segment: 1 << 20}

// ample keeps every run of a test in RAM.
var ample = store.LimitsFor(0)

// limitsFor has half the seeds keep their runs in the index, as a party with millions would.
func limitsFor(seed uint64) store.Limits {
	if (seed%2 == 1) != *swapLimits {
		return tiny
	}
	return ample
}

func inRAMAndIndexed(t *testing.T, test func(*testing.T, store.Limits)) {
	t.Run("in RAM", func(t *testing.T) { test(t, ample) })
	t.Run("indexed", func(t *testing.T) { test(t, tiny) })
}

// blocking lets a test ask a store about anything that it has, with no step or job.
type blocking struct {
	*store.Store
	Files blockingFiles
}

// follow keeps a party's node on the store that it last opened.
func (x *node) follow() {
	if x.Holder != nil {
		st := x.Holder.store
		x.store = blocking{st, blockingFiles{st.Files, st}}
	}
}

func (x *node) Find(id ident.Key) *Share { return must(x.store.LookNow(byKey(id))).Find(id) }

func (b blocking) Named(group, label string) *Share {
	return must(b.LookNow(store.Query{Names: []store.Name{{Group: group, Label: label}}})).Named(group, label)
}

func (b blocking) Run(id ident.Digest) *store.Run {
	return must(b.LookNow(store.Query{Runs: []ident.Digest{id}})).Run(id)
}

func (b blocking) RunOf(s *Share) *store.Run { return must(b.RunAt(s.Position())) }

func (b blocking) Runs() (runs []*store.Run) {
	for position := range b.Total() {
		runs = append(runs, must(b.RunAt(position)))
	}
	return runs
}

func (b blocking) ShareOf(r *store.Run, i int) *Share {
	return &must(b.LookNow(store.Query{Runs: []ident.Digest{r.ID}, Shares: true})).Shares(r)[i]
}

func (blocking) Entry(s *Share) wire.KeyEntry { return s.Entry() }

type blockingFiles struct {
	*store.Files
	of *store.Store
}

func (f blockingFiles) Read(id ident.Digest) (*dkg.Record, error) {
	return f.of.Reading(blocking{Store: f.of}.Run(id))()
}
