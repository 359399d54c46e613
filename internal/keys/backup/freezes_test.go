package backup

import (
	"io/fs"
	"os"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
)

// exportWith exports from a party that has stored some changes.
func (s *site) exportWith(changes ...freeze.Change) *Report {
	o := s.operator(1)
	o.StoredFreezes = func(visit func([]byte) error) error {
		for _, change := range changes {
			r := freeze.Record{Change: change, Epoch: s.Manifest.Cluster().ID}
			for i, p := range s.Parties[:4] {
				r.Certificate[i] = freeze.Certified.Sign(p.Identity(), r.ID())
			}
			s.check(visit(codec.Append(nil, r.Fields)))
		}
		return nil
	}
	return must(o.Export(s.t.Context(), os.DirFS(s.data), s.dir, noon))
}

func (s *site) freezes() *Freezes {
	f := &Freezes{Operator: s.operator(5)}
	s.check(f.Read(os.DirFS(s.dir), nil))
	return f
}

func TestALostFileOfFreezesOrThawsIsNoticedAndMended(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	q := freeze.Query{Group: "g", Targets: []freeze.Target{{Key: ident.Key{1}}}}
	frozen := q.Freezing(make(freeze.States, 1), freeze.Nonce{1})
	s.check(s.exportWith(frozen).Err())
	thawed := q.Thawing(s.freezes().States(&q))
	s.check(s.exportWith(frozen, thawed).Err())
	files := must(fs.Glob(os.DirFS(s.dir), "freezes-*"))
	if len(files) != 2 {
		t.Fatalf("two exports wrote %v", files)
	}
	for _, name := range files {
		s.remove(name)
		if len(s.freezes().Problems) == 0 {
			t.Errorf("the loss of %s goes unnoticed", name)
		}
		s.check(s.exportWith(frozen, thawed).Err())
		if f := s.freezes(); len(f.Problems) > 0 || f.Weight() != 1 || f.Stops("g", ident.Key{1}, "") {
			t.Fatalf("an export has not mended it: %v", f.Problems)
		}
	}

	for _, name := range must(fs.Glob(os.DirFS(s.dir), "freezes-*")) {
		s.remove(name)
	}
	if s.export().Err() == nil || len(s.freezes().Problems) == 0 {
		t.Error("a party that lacks the freeze hides its loss")
	}
}
