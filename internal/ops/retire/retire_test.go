package retire

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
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

func TestAPartyThatOnlyStoredASignatureWaitsToo(t *testing.T) {
	s, keep := &side{Operator: backup.Operator{Secret: fixture.Seeded(1).Parties[0]}}, time.Hour
	s.cfg.DataDir = filepath.Join(t.TempDir(), "data")
	if s.quiet(&keep, time.Now()) == nil {
		t.Error("it passed with no data directory")
	}
	for _, name := range []string{"results/1.v3-4-5dc0.log", "results/1.v3.msg"} {
		if err := os.CopyFS(s.cfg.DataDir, fstest.MapFS{name: {}}); err != nil {
			t.Fatal(err)
		}
		if err := s.quiet(&keep, time.Now()); (err != nil) != strings.HasSuffix(name, ".msg") {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if err := s.quiet(&keep, time.Now().Add(2*keep)); err != nil {
		t.Errorf("long after: %v", err)
	}
}
