package textfile_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"keelway.example/oncesig/internal/base/textfile"
)

var note = textfile.Format{Name: "note", Version: 2, MaxBytes: 1 << 20, Comment: "Two\nlines."}

type noteFile struct {
	textfile.Header
	Key   textfile.Hex `toml:"key"`
	Pages []struct {
		Lines []string  `toml:"lines,omitempty"`
		_     [200]byte // as large as any table of a real file
	} `toml:"page,omitempty"`
}

func parse(f textfile.Format) func([]byte) ([2]byte, error) {
	return func(text []byte) (key [2]byte, err error) {
		var file noteFile
		if err = f.Decode(text, &file); err == nil {
			err = file.Key.Into(key[:], "key")
		}
		return key, err
	}
}

var clean = string(note.Encode(&noteFile{Key: "beef"}))

func TestAFileSurvivesEditorsAndMail(t *testing.T) {
	for name, text := range map[string]string{
		"clean":       clean,
		"CRLF":        strings.ReplaceAll(clean, "\n", "\r\n"),
		"BOM":         "\ufeff" + clean,
		"blank lines": strings.ReplaceAll(clean, "\n", "\n\n"),
		"spaces":      strings.ReplaceAll(clean, "\n", " \n\t"),
		"no last end": strings.TrimSpace(clean),
		"upper hex":   strings.ReplaceAll(clean, "beef", " BEEF"),
		"no-break":    strings.ReplaceAll(clean, " ", "\u00a0"),
		"quotes":      strings.ReplaceAll(clean, "'", `"`),
	} {
		if key, err := parse(note)([]byte(text)); err != nil || key != [2]byte{0xbe, 0xef} {
			t.Errorf("%s: %x, %v", name, key, err)
		}
	}
}

func FuzzAValueIsReadAsItWasWritten(f *testing.F) {
	for _, value := range []string{"Ann\u00a0Lee", "it's\u00a0#1", `"a\` + "\u00a0", "\u00a0\n'"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		written, read := noteFile{Key: textfile.Hex(strings.ToValidUTF8(value, ""))}, noteFile{}
		text := note.Encode(&written)
		if err := note.Decode(text, &read); len(text) <= note.MaxBytes && (err != nil || read.Key != written.Key) {
			t.Errorf("%q became %q, %v", written.Key, read.Key, err)
		}
	})
}

func TestARefusalNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":             "it is empty",
		"key = 'beef'": "lacks the line format = 'oncesig note'",
		strings.ReplaceAll(clean, "= 2", "= '2'"):             "line 4: cannot decode TOML string into int",
		strings.ReplaceAll(clean, "note", "card"):             `this is a "card", not a "note"`,
		strings.ReplaceAll(clean, "= 2", "= 3"):               "format_version 3 and this release reads 2",
		strings.ReplaceAll(clean, "beef", "bee"):              "key must be 4 hex digits",
		strings.ReplaceAll(clean, "beef", "beer"):             "not a hex digit",
		clean + "extra = 1\n":                                 "line 6: a note has no such field",
		clean + "Key = 'dead'\n":                              "line 6: a note has no such field",
		clean + "[[page]]\n key = 'dead'\n":                   "line 7: a note has no such field",
		clean + "page = [{lines = []}, {key = 1}]":            "line 6: a note has no such field",
		clean + "[page.more]":                                 "line 6: a note has no such field",
		clean + "page = [" + strings.Repeat("{},", 257) + "]": "line 6: over 256 tables",
		strings.ReplaceAll(clean, "= 2", "= 3") + "extra = 1": "format_version 3",
		"listen = ':7400'":                                    "line 1 is not of a note",
		clean + "key = 'dead'\n":                              "malformed",
		clean[:len(clean)-3]:                                  "line 5",
		"\xff\xfe#\x00":                                       "UTF-16",
		strings.Repeat("\n", note.MaxBytes+1):                 "at most 1048576 bytes",
		"a=" + strings.Repeat("[", note.MaxBytes-2):           "malformed",
	} {
		if _, err := parse(note)([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %q", text, err, want)
		}
	}
}

// A decoder whose work grew as the square would hold this test for minutes, and break the bound on memory.
func TestNoTextCostsMoreThanItsWeight(t *testing.T) {
	const count = 20_000
	many := func(part string) string { return strings.Repeat(part, count) }
	var keys strings.Builder
	for i := range count {
		fmt.Fprintf(&keys, "k%d=1\n", i)
	}
	for name, c := range map[string]struct {
		text  string
		sound bool
		share int // of its weight, where nearly all of it is passed over
	}{
		"unknown keys":           {keys.String(), false, 100},
		"one key in each table":  {many("[[page]]\nk=1\n"), false, 100},
		"tables inside a list":   {"page=[" + many("{},") + "]", false, 1},
		"a key with dots":        {many("key.") + "k=1", false, 1},
		"a long list of numbers": {"[[page]]\nlines=[" + many("1,") + "]", false, 1},
		"a long list":            {"[[page]]\nlines=[" + many("'',") + "]", true, 1},
		"many tables":            {many("[[page]]\n"), true, 1},
	} {
		var before, after runtime.MemStats
		text := []byte(clean + c.text)
		runtime.ReadMemStats(&before)
		err := note.Decode(text, new(noteFile))
		runtime.ReadMemStats(&after)
		if took, most := int(after.TotalAlloc-before.TotalAlloc), textfile.Weight(string(text))/c.share; took > most || c.sound != (err == nil) {
			t.Errorf("%s: %d bytes, where %d would do; %v", name, took, most, err)
		}
	}
}

func TestASecretIsPrivateAndNeverOverwritten(t *testing.T) {
	private, dir := note, t.TempDir()
	private.Secret = true
	path := filepath.Join(dir, "secret")
	if err := private.Create(path, []byte(clean)); err != nil {
		t.Fatal(err)
	}
	if err := private.Create(path, []byte("other")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create: %v", err)
	}
	if _, err := textfile.Load(private, path, parse(private)); err != nil {
		t.Error(err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("left behind: %v", left)
	}
	if err := os.Chmod(path, 0o440); err != nil {
		t.Fatal(err)
	}
	if _, err := textfile.Load(private, path, parse(private)); err != nil {
		t.Errorf("mode 0440, as an orchestrator mounts it: %v", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := textfile.Load(private, path, parse(private)); !errors.Is(err, textfile.ErrExposed) {
		t.Errorf("mode 0640: %v", err)
	}
}

func TestReplaceWritesThroughALink(t *testing.T) {
	dir := t.TempDir()
	target, link := filepath.Join(dir, "target"), filepath.Join(dir, "link")
	if err := errors.Join(note.Create(target, nil), os.Symlink(target, link), note.Replace(link, []byte(clean))); err != nil {
		t.Fatal(err)
	}
	if text, _ := os.ReadFile(target); string(text) != clean {
		t.Errorf("the target holds %q", text)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(clean))
	f.Add([]byte("\ufeff[[key]]\r\n"))
	f.Add([]byte(clean + "page = [{lines = ['a']}]\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var file, again noteFile
		if note.Decode(text, &file) != nil {
			return
		}
		plain := bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\u00a0"), []byte(" "))
		if err := toml.NewDecoder(bytes.NewReader(plain)).DisallowUnknownFields().Decode(new(noteFile)); err != nil {
			t.Fatalf("the outline passed what the strict decoder refuses: %v", err)
		}
		if file.Key.Into(make([]byte, 2), "key") != nil {
			return
		}
		if err := note.Decode(note.Encode(&file), &again); err != nil || strings.TrimSpace(string(again.Key)) != strings.TrimSpace(string(file.Key)) {
			t.Fatalf("%+v came back as %+v, %v", file, again, err)
		}
	})
}
