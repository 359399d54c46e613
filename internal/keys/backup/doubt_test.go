package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
