package retire

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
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
		listed, err := readList(path)
		if err == nil {
			err = holds(map[ident.Key]service.KeyInfo{key.ID: key}, listed)
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
