package mutants

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func module(t *testing.T) (root string) {
	root = t.TempDir()
	for name, text := range map[string]string{
		"go.mod": "module m\n\ngo 1.26\n",
		"internal/p/p.go": `package p
			const tested, untested = 1, 2
			type box[T any] struct{ n int }
			func (b *box[T]) add(_ T, more ...int) { b.n += len(more) }
			func (box[T]) seven(string) int { return 7 }
			func zero[T any]() (made T, err error) { return made, nil }
			func idle() int { return 8 }
			func rescue(why *any) { *why = recover() }`,
		"internal/p/p_test.go": `package p
			import ("testing"; "time")
			func TestOne(t *testing.T) { if tested != 1 { t.Fail() } }
			func TestBox(t *testing.T) {
				var b box[bool]
				b.add(true, 5, 6)
				if made, _ := zero[*int](); b.n != 2 || b.seven("") != 7 || made != nil { t.Fail() }
			}
			func TestRescue(t *testing.T) { var why any; defer rescue(&why); panic(0) }
			func TestParts(t *testing.T) {
				t.Run("first", func(t *testing.T) { if idle() != 8 { t.Fail() } })
				for idle() != 8 { time.Sleep(time.Second) }
			}
			func TestNever(t *testing.T) { t.Fail() }`,
		"internal/q/p/p_test.go": `package p
			import "testing"
			func TestNamesake(t *testing.T) {}`,
	} {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestOnlyAFailureOfTheNamedTestCatchesABreak(t *testing.T) {
	t.Parallel()
	cases := []struct {
		test, old, new string
		switched       bool
		want           error
	}{
		{"p.TestOne", "1", "0", false, nil},
		{"p.TestOne", "2", "0", false, ErrSurvived},
		{"p.TestOne", "1", "syntax error", false, ErrNoResult},
		{"p.TestMissing", "1", "0", false, ErrNoResult},
		{"p.TestNever", "1", "0", false, ErrBaseline},
		{"p.TestBox", "len(more)", "len(more[1:])", true, nil},
		{"p.TestBox", "len(more)", "len(more[0:])", true, ErrSurvived},
		{"p.TestBox", "return 7", "return 0", true, nil},
		{"p.TestBox", "return made, nil", "panic(0)", true, nil},
		{"p.TestBox", "return 8", "return 0", true, ErrSurvived},
		{"p.TestParts", "return 8", "return 0", true, nil},
		{"p.TestParts", "return 7", "return 0", true, ErrSurvived},
		{"p.TestNever", "return 7", "return 0", true, ErrBaseline},
		{"p.TestRescue", "*why = recover()", "_ = recover()", false, ErrSurvived},
		{"q/p.TestNamesake", "return 7", "return 0", true, ErrSurvived},
	}
	var breaks []Break
	for _, c := range cases {
		breaks = append(breaks, Break{Test: c.test, Edits: []Edit{{"p/p.go", c.old, c.new}}})
	}
	trials, err := Prepare(t.Context(), module(t), t.TempDir(), breaks)
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range cases {
		switched := trials[i].setting != ""
		if err := trials[i].Run(t.Context()); !errors.Is(err, c.want) || switched != c.switched {
			t.Errorf("%+v: got %v, switched %v", c, err, switched)
		}
	}
}

func TestABreakThatCannotBeBuiltIsNamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		old, new string
		want     error
	}{
		{"3", "0", ErrStale},
		{"tested", "x", ErrStale},
		{"return 7", "return undefined", ErrNoResult},
	} {
		b := Break{Rule: 4, What: "the slip", Test: "p.TestBox", Edits: []Edit{{"p/p.go", c.old, c.new}}}
		_, err := Prepare(t.Context(), module(t), t.TempDir(), []Break{b})
		if !errors.Is(err, c.want) || !strings.Contains(err.Error(), b.String()) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
