package bitcoin

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var grammar = regexp.MustCompile(`^((0|[1-9][0-9]*)/){0,5}(tr(:[0-9a-f]{64})?/)?$`)

// No key may have two spellings, or a freeze of one would leave the other open.
func FuzzParsePath(f *testing.F) {
	root := strings.Repeat("0a", 32)
	for _, seed := range []string{
		"", "tr", "0", "0/5", "0/5/tr", "tr:" + root, "1/2/3/4/2147483647/tr:" + root,
		"/", "0/", "/0", "0//1", "00", "01", "+1", "-0", "1_0", "0x1", "0'", "0h", "m/0", " 0", "0\n", "٣", "2147483648", "1/2/3/4/5/6",
		"TR", "tr/", "tr/0", "tr/tr", "tr:", "tr:00", "tr:" + root + "0", "tr:" + root + "00", "tr:" + strings.ToUpper(root), "0tr",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want := text == "" || grammar.MatchString(text+"/")
		for part := range strings.SplitSeq(Indexes(text), "/") {
			index, _ := strconv.ParseUint(part, 10, 64)
			want = want && index < 1<<31
		}
		p, err := ParsePath(text)
		if (err == nil) != want {
			t.Fatalf("%q gives %v", text, err)
		}
		spelt := strings.ReplaceAll(strings.Trim(fmt.Sprint(p.Indexes), "[]"), " ", "/")
		if err == nil && (spelt != Indexes(text) || p.Output != (spelt != text)) {
			t.Errorf("%q is read as %+v", text, p)
		}
	})
}
