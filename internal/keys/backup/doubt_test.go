package backup

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
)

func TestAnOfflineExportNamesADamagedLogOfStandings(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	last, _ := s.makeKeys("b")
	o := s.operator(1)
	o.CheckFreezes = func() error { return nil }
	doubt := func() error { return must(o.Export(t.Context(), os.DirFS(s.data), s.dir, noon)).Doubt }
	s.check(errors.Join(doubt(), Doubted(s.dir)))

	logs := must(filepath.Glob(filepath.Join(s.data, "keys", "confirmed", "*")))
	s.check(os.Truncate(logs[len(logs)-1], 10))
	if err := doubt(); !errors.Is(err, errStandings) || Doubted(s.dir) == nil {
		t.Errorf("export says %v, and the backup %v", err, Doubted(s.dir))
	}

	s.save(last) // which confirms it again
	s.check(errors.Join(doubt(), EndDoubt(s.dir), Doubted(s.dir)))
}

func TestAMirrorThatDeletesNothingIsDoubtedJustWhileItsBackupIs(t *testing.T) {
	s := newSite(t, 1)
	s.makeKeys("a")
	o, mirror, d := s.operator(1), t.TempDir(), memdisk.New(nil)
	o.CheckFreezes = func() error { return ErrDamaged }
	for _, damaged := range []bool{true, false, true, true, false} {
		if damaged {
			must(o.Export(t.Context(), os.DirFS(s.data), s.dir, noon))
		} else {
			s.check(errors.Join(s.export().Err(), EndDoubt(s.dir)))
		}
		s.check(exec.CommandContext(t.Context(), "cp", "-R", s.dir+"/.", mirror).Run())
		must(s.operator(2).Restore(t.Context(), os.DirFS(mirror), d, nil))
		if _, unmarked := d.Read(string(store.RestoreUnfinished)); (Doubted(mirror) != nil) != damaged || (unmarked == nil) != damaged {
			t.Errorf("with damage %t, the mirror gives %v, and the mark of its restore %v", damaged, Doubted(mirror), unmarked)
		}
	}
}
