package retire

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAListIsComparedWithWhatIsHeld(t *testing.T) {
	key := service.KeyInfo{ID: ident.Key{0xab}, Group: "g", Label: "a b"}
	id, other := key.ID.String(), ident.Key{1}.String()
	for text, want := range map[string]string{
		id + "\tg\ta b\n": "",
		"\ufeff" + strings.ToUpper(id) + "\r\n\r\n": "",
		id + "\tg\ta b\tDISABLED\r\n":               "",
		id + "\tg\tanother\n":                       "1 are absent or named otherwise",
		id + "\n" + other + "\n":                    "1 are absent or named otherwise, such as " + other,
		id + "\na b\n":                              "line 2 is not",
		"\n":                                        "lists no key",
	} {
		path := filepath.Join(t.TempDir(), "keys.tsv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		listed, err := ReadList(path)
		if err == nil {
			_, err = holds(listOf(key), listed)
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestARecentSignatureIsSeenThroughLinks(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	for _, link := range []string{"results", "results/1.log"} {
		s, volume, keep := newSide(), t.TempDir(), time.Hour
		s.cfg.DataDir = t.TempDir()
		file, target := filepath.Join(volume, "1.log"), volume
		if filepath.Ext(link) != "" {
			target = file
		}
		at := filepath.Join(s.cfg.DataDir, link)
		must(os.WriteFile(file, nil, 0o600), os.MkdirAll(filepath.Dir(at), 0o700), os.Symlink(target, at))
		// The link is two hours old by then, and the file was written that moment.
		now := time.Now().Add(2 * time.Hour)
		must(os.Chtimes(file, now, now))
		if err := s.quiet(&keep, now); err == nil || !strings.Contains(err.Error(), "wait until") {
			t.Errorf("%s, just written: %v", link, err)
		}
		note := filepath.Join(filepath.Dir(file), "000000000001-0-0.age")
		must(os.WriteFile(note, nil, 0o600), os.Chtimes(note, now.Add(2*keep), now.Add(2*keep)))
		if err := s.quiet(&keep, now.Add(2*keep)); err != nil {
			t.Errorf("%s, long after: %v", link, err)
		}
		if must(os.RemoveAll(volume)); s.quiet(&keep, now.Add(2*keep)) == nil {
			t.Errorf("%s passed with its volume gone", link)
		}
		if must(os.RemoveAll(s.cfg.DataDir)); s.quiet(&keep, now.Add(2*keep)) == nil {
			t.Error("it passed with no data directory")
		}
	}
}

func TestAnOldKeyMayHaveLostItsLabelButNotGainedAnother(t *testing.T) {
	old := []service.KeyInfo{{ID: ident.Key{1}, Group: "g", Label: "a"}}
	for label, passes := range map[string]bool{"a": true, "": true, "b": false} {
		held := listOf(service.KeyInfo{ID: ident.Key{1}, Group: "g", Label: label})
		if (inherits(held, listOf(old...)) == nil) != passes || has(held, old) != (label == "a") {
			t.Errorf("a key that is now labelled %q is misjudged", label)
		}
	}
	if inherits(listOf(), listOf(old...)) == nil {
		t.Error("a key that is absent passes")
	}
}

func TestAWriteToTheJournalIsNoSignature(t *testing.T) {
	s := newSide()
	s.cfg.DataDir = t.TempDir()
	if err := os.CopyFS(s.cfg.DataDir, fstest.MapFS{"journal/1.log": {}}); err != nil {
		t.Fatal(err)
	}
	if err := s.quiet(new(time.Hour), time.Now()); err != nil {
		t.Error(err)
	}
	if err := os.CopyFS(s.cfg.DataDir, fstest.MapFS{disk.MountsName: {Data: []byte(`[{"dir":"results","path":"/","mount_point":true}]`)}}); err != nil {
		t.Fatal(err)
	}
	if err := s.quiet(new(time.Hour), time.Now()); !errors.Is(err, disk.ErrUnmounted) {
		t.Errorf("without the volume of results: %v", err)
	}
}

func newSide() *side { return &side{Operator: backup.Operator{Secret: fixture.Seeded(1).Parties[0]}} }
