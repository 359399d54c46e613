package oncesigv1

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"keelway.example/oncesig/internal/protocol/service"
)

// The digest is of what release 0.2.0 made of each text, and of whether it took that as a path.
// If a new Go or x/text changes it, keys and addresses would move: fix Label, never the digest.
func TestEveryCharacterIsNormalizedAsInEarlierReleases(t *testing.T) {
	const released = "eefa9f1d0d72d993383b636ea5786802df6e9ba37f66893e867534ff757d6d10"
	all := sha256.New()
	add := func(text string) {
		label := Label(text)
		fmt.Fprintln(all, label, service.CheckPath(label) == nil)
	}
	marks := "a" + strings.Repeat("\u0301", 29)
	for r := range rune(0x20000) {
		c := string(r)
		for _, text := range []string{c, c + c, c + "\u0307\u0323", "a\u0315" + c + "\u0301", "\U00011382" + c, marks + c + "\u0301"} {
			add(text)
		}
		if !unicode.Is(assigned, r) {
			continue
		}
		add(norm.NFD.String(c))
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != released {
		t.Errorf("the digest is %s", got)
	}
}

func TestNoAddressForAPathThatProgramsNormalizeDifferently(t *testing.T) {
	marks := "a" + strings.Repeat("\u0301", 30)
	for path, want := range map[string]bool{
		"customers/1042": true, "Zoe\u0308": true, "\U0001FAE8": true, marks: true, marks + "\u034f\u0301": true,
		"\U00011382\U000113c9": false, "\U00011383": false, "a\u0897\u0323": false, "\U000e0080": false, marks + "\u0301": false,
		"\u1e69" + strings.Repeat("\u0323", 29): false,
	} {
		if err := CheckAddress(path); (err == nil) != want {
			t.Errorf("%+q: %v", path, err)
		}
	}
}

func TestTextTooLongToBeALabelIsNotNormalized(t *testing.T) {
	longest := strings.Repeat("e\u0301", longestSpelling/3)
	if over := longest + "e\u0301"; Label(longest) == longest || Label(over) != over {
		t.Error("the bound is not where it should be")
	}
	// No character has a spelling that is over four times its length. The longest is that of each of its parts.
	spelling := map[string]int{}
	for r := range unicode.MaxRune {
		if c := string(r); norm.NFD.String(c) != c {
			spelling[norm.NFD.String(c)] = max(spelling[norm.NFD.String(c)], len(c))
		}
	}
	for parts := range spelling {
		spelt := 0
		for _, part := range parts {
			spelt += max(spelling[string(part)], len(string(part)))
		}
		if short := Label(parts); max(spelt, spelling[parts]) > 4*len(short) {
			t.Errorf("%+q can be spelt in %d bytes", short, spelt)
		}
	}
}
