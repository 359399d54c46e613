package retire

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/protocol/service"
)

func listOf(keys ...service.KeyInfo) *backup.KeyList {
	list := new(backup.KeyList)
	for _, key := range keys {
		list.Add(key)
	}
	return list
}

// parsed reads a byte at a time, so that every line end and character is split.
func parsed(text []byte) (keys []service.KeyInfo, _ error) {
	err := parseList(iotest.OneByteReader(bytes.NewReader(text)), func(key service.KeyInfo) { keys = append(keys, key) })
	if err != nil {
		return nil, err
	}
	return keys, nil
}

func has(held *backup.KeyList, listed []service.KeyInfo) bool {
	_, err := holds(held, listOf(listed...))
	return err == nil
}

var (
	keyA = service.KeyInfo{ID: ident.Key{0xa}, Group: "g", Label: "café"}
	keyB = service.KeyInfo{ID: ident.Key{0xb}, Group: "g", Label: `"b", c`}

	lineA = keyA.ID.String() + "\tg\tcafé"
	lineB = keyB.ID.String() + "\tg\t" + keyB.Label
)

func utf16(bom unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, bom).NewEncoder().String(text)
	return encoded
}

func TestAListGivesEveryKeyHoweverItWasSaved(t *testing.T) {
	for how, text := range map[string]string{
		"as printed":   lineA + "\n" + lineB + "\tDISABLED\n",
		"lone CRs":     lineA + "\r" + lineB + "\r",
		"UTF-16":       utf16(unicode.UseBOM, lineA+"\r\n"+lineB+"\r\n"),
		"two joined":   "\ufeff" + lineA + "\r\n\ufeff" + lineB,
		"empty cells":  lineA + "\t\t\n\t\t\t\n" + lineB + "\t\t\n",
		"quoted cells": `"` + strings.ReplaceAll(lineA, "\t", "\"\t\"") + "\"\t\"\"\n\"" + keyB.ID.String() + "\"\t\"g\"\t" + `"""b"", c"`,
	} {
		got, err := parsed([]byte(text))
		if !slices.Equal(got, []service.KeyInfo{keyA, keyB}) {
			t.Errorf("%s: got %v, %v", how, got, err)
		}
	}
}

func TestAListThatMayHideAKeyIsRefusedWithTheCause(t *testing.T) {
	a, b := keyA.ID.String(), keyB.ID.String()
	for text, cause := range map[string]string{
		lineA + strings.Repeat(" ", maxLine) + b: "one key to a line",
		lineA + "\r\n\r\nx":                      "line 3 ",
		lineA + lineB:                            "one key to a line",
		lineA + "\u2028" + lineB:                 "one key to a line",
		lineA + "\t" + b:                         "one key to a line",
		a + "\t" + b + "\t" + a:                  "one key to a line",
		a + "\t" + b:                             "two cells",
		a + ",g,label":                           "tab-delimited",
		`"` + a + `","g","label"`:                "tab-delimited",
		"id\tgroup\tlabel\n" + lineA:             "heading",
		`{"id":"` + a + `"}`:                     "--json",
		a + "\tg\tcaf\xe9":                       "UTF-8",
		utf16(unicode.IgnoreBOM, a+"\n"):         "UTF-8",
	} {
		if got, err := parsed([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, %v, and want %q", text, got, err, cause)
		}
	}
}

func FuzzList(f *testing.F) {
	f.Add([]byte(lineA + "\r" + lineB))
	f.Add([]byte(utf16(unicode.UseBOM, `"`+keyA.ID.String()+`"`)))
	f.Fuzz(func(t *testing.T, text []byte) {
		keys, err := parsed(text)
		if (err == nil) == (len(keys) == 0) {
			t.Fatalf("got %v, %v", keys, err)
		}
		for _, key := range keys {
			if strings.ContainsAny(key.Group+key.Label, "\r\n") {
				t.Fatalf("%v has swallowed a line", key)
			}
		}
	})
}

func TestOfTwoListedKeysForALabelOneMustKeepIt(t *testing.T) {
	first := service.KeyInfo{ID: ident.Key{1}, Group: "g", Label: "a"}
	second := service.KeyInfo{ID: ident.Key{2}, Group: "g", Label: "a"}
	bare := func(key service.KeyInfo) service.KeyInfo { return service.KeyInfo{ID: key.ID, Group: key.Group} }
	held := listOf(bare(first), second)
	both := []service.KeyInfo{first, second}
	if unlabelled, err := holds(held, listOf(both...)); err != nil || !slices.Equal(unlabelled, both[:1]) {
		t.Errorf("got %v, %v", unlabelled, err)
	}
	if has(held, both[:1]) {
		t.Error("the label has moved to a key that this client does not know, and that passes")
	}
	if has(listOf(bare(first), bare(second)), both) {
		t.Error("neither key has the label, and that passes")
	}
	if has(listOf(second), both) {
		t.Error("a key is absent, and that passes")
	}
}
