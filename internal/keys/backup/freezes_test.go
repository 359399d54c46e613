package backup

import (
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/freeze"
)

// storing is an operator whose party has stored some changes.
func (s *site) storing(changes ...freeze.Change) Operator {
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
	return o
}

func (s *site) exportWith(changes ...freeze.Change) *Report {
	return must(s.storing(changes...).Export(s.t.Context(), os.DirFS(s.data), s.dir, noon))
}

func freezing(key byte) freeze.Change {
	q := freeze.Query{Group: "g", Targets: []freeze.Target{{Key: ident.Key{key}}}}
	return q.Freezing(make(freeze.States, 1), freeze.Nonce{1}, time.Time{})
}

func TestAnExportMendsOrRemovesADamagedFileOfFreezes(t *testing.T) {
	for _, later := range [][]freeze.Change{{freezing(1)}, {freezing(1), freezing(2)}} { // the file gets its old name, or another
		s := newSite(t, 1)
		s.makeKeys("a")
		s.exportWith(freezing(1))
		name := must(fs.Glob(os.DirFS(s.dir), "freezes-*"))[0]
		s.write(name, append(s.read(name), 0))
		d := memdisk.New(nil)
		restored := must(s.operator(2).Restore(t.Context(), os.DirFS(s.dir), d, nil))
		if _, unmarked := d.Read(string(store.RestoreUnfinished)); restored.Err() == nil || unmarked != nil {
			t.Errorf("a restore gives %v, and its mark %v", restored.Err(), unmarked)
		}
		if s.export().Err() == nil || len(s.read(name)) == 0 {
			t.Error("a party that lacks the freeze hides the damage")
		}
		s.check(s.exportWith(later...).Err())
		if r := s.verify(); r.Err() != nil || !r.frozen.Stops("g", ident.Key{1}, "") {
			t.Errorf("an export has not mended it: %v", r.Problems)
		}
	}
}

func TestFreezesAreComparedBothWays(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.exportWith(freezing(1), freezing(2))
	own := must(s.storing(freezing(2), freezing(3), freezing(4)).Survey(os.DirFS(s.data)))
	if got := s.compare(own); got != (Difference{FreezesLacking: 2, FreezesBeyond: 1}) {
		t.Errorf("got %+v", got)
	}
}

func TestALostFileOfFreezesOrThawsIsNoticedAndMended(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	q := freeze.Query{Group: "g", Targets: []freeze.Target{{Key: ident.Key{1}}}}
	frozen := q.Freezing(make(freeze.States, 1), freeze.Nonce{1}, time.Time{})
	s.check(s.exportWith(frozen).Err())
	thawed := q.Thawing(s.verify().frozen.States(&q))
	s.check(s.exportWith(frozen, thawed).Err())
	files := must(fs.Glob(os.DirFS(s.dir), "freezes-*"))
	if len(files) != 2 {
		t.Fatalf("two exports wrote %v", files)
	}
	for _, name := range files {
		s.remove(name)
		if len(s.verify().Problems) == 0 {
			t.Errorf("the loss of %s goes unnoticed", name)
		}
		s.check(s.exportWith(frozen, thawed).Err())
		if f := s.verify(); len(f.Problems) > 0 || f.frozen.Weight() != 1 || f.frozen.Stops("g", ident.Key{1}, "") {
			t.Fatalf("an export has not mended it: %v", f.Problems)
		}
	}

	for _, name := range must(fs.Glob(os.DirFS(s.dir), "freezes-*")) {
		s.remove(name)
	}
	if s.export().Err() == nil || len(s.verify().Problems) == 0 {
		t.Error("a party that lacks the freeze hides its loss")
	}
}

func TestASuccessorsFreezesAreInTheOldBackup(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	next := &site{Cluster: must(s.Succeed(rand.Reader, 4, 7, s.Manifest.Cluster().Everyone())), t: t}
	o := s.operator(1)
	o.Successor, o.StoredFreezes = next.Manifest, next.storing(freezing(1)).StoredFreezes
	s.check(must(o.Export(t.Context(), os.DirFS(s.data), s.dir, noon)).Err())
	if must(o.Survey(os.DirFS(s.data))).Freezes() != 1 {
		t.Error("the data directory seems to lack a freeze that its party holds")
	}

	blank, restored := s.operator(2), 0
	blank.AddFreezes = func(_ host.Disk, records [][]byte) error {
		restored += len(records)
		return nil
	}
	if r := must(blank.Restore(t.Context(), os.DirFS(s.dir), memdisk.New(nil), nil)); r.Err() != nil || restored != 1 {
		t.Errorf("%d freezes are restored, with %v", restored, r.Problems)
	}
}

func TestAMirrorThatDeletesNothingIsMendedWithItsBackup(t *testing.T) {
	for _, pattern := range []string{copyPrefix + "*", "freezes-*"} {
		for _, inMirrorAlone := range []bool{false, true} {
			if inMirrorAlone && pattern == "freezes-*" {
				continue // the backup still has that file, so it is for the copying tool to mend
			}
			s, mirror := newSite(t, 1), t.TempDir()
			update := func(changes ...freeze.Change) {
				s.check(s.exportWith(changes...).Err())
				s.check(exec.CommandContext(t.Context(), "cp", "-R", s.dir+"/.", mirror).Run())
			}
			s.makeKeys("a")
			update(freezing(1))
			name := must(fs.Glob(os.DirFS(s.dir), pattern))[0]
			damaged := s.read(name)[:100]
			if s.check(os.WriteFile(filepath.Join(mirror, name), damaged, 0o600)); !inMirrorAlone {
				s.write(name, damaged)
			}
			if must(s.operator(1).Verify(t.Context(), os.DirFS(mirror))).Err() == nil {
				t.Errorf("damage to %s goes unnoticed", name)
			}
			update(freezing(1), freezing(2))
			blank := s.operator(2)
			blank.AddFreezes = func(host.Disk, [][]byte) error { return nil }
			if r := must(blank.Restore(t.Context(), os.DirFS(mirror), memdisk.New(nil), nil)); r.Err() != nil || r.frozen.Weight() != 2 {
				t.Errorf("after damage to %s, the mirror restores %d freezes, with %v", name, r.frozen.Weight(), r.Problems)
			}
		}
	}
}

func TestAnExportWithoutAnIndexHidesNoDamagedFileOfFreezes(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	s.exportWith(freezing(1))
	for _, name := range must(fs.Glob(os.DirFS(s.dir), indexName+"*")) {
		s.remove(name)
	}
	s.write(must(fs.Glob(os.DirFS(s.dir), "freezes-*"))[0], nil)
	if exported, verified := s.export().Err(), s.verify().Err(); exported == nil || verified == nil {
		t.Errorf("an export gives %v, and a verify %v", exported, verified)
	}
}
