package command

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// freeText is the annotation that [FreeText] sets.
const freeText = "oncesig_free_text"

// FreeText lets flags take any text, the empty one too.
func FreeText(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.Flags().SetAnnotation(name, freeText, nil))
	}
}

// strictValue refuses what pflag would read as something else: a second value, which
// would replace the first, and what is left of a script's unset variable, which
// would stand for the default or swallow the next flag.
type strictValue struct {
	pflag.Value
	flags      *pflag.FlagSet
	list, free bool
	given      []string
}

// makeStrict puts a [strictValue] around every flag of a command, and of those under it.
func makeStrict(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		makeStrict(child)
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		_, list := f.Value.(pflag.SliceValue)
		_, free := f.Annotations[freeText]
		f.Value = &strictValue{Value: f.Value, flags: cmd.Flags(), list: list, free: free}
		if f.DefValue == "[]" || f.DefValue == "0s" { // help leaves these out only for pflag's own types
			f.DefValue = ""
		}
	})
}

func (v *strictValue) Set(text string) error {
	name, dashed := strings.CutPrefix(text, "--")
	name, _, _ = strings.Cut(name, "=")
	switch {
	case !v.free && strings.TrimSpace(text) == "":
		return fmt.Errorf("it is empty; %s", unsetAdvice)
	case !v.free && dashed && v.flags.Lookup(name) != nil:
		return fmt.Errorf("that is the next flag, so this one has no value; %s", unsetAdvice)
	case !v.list && len(v.given) > 0 && !slices.Contains(v.given, text):
		return fmt.Errorf("it takes one value, and already has %.80q; run one command for each", v.given[0])
	}
	v.given = append(v.given, text)
	if integer.MatchString(v.Type()) {
		text = leadingZeros.ReplaceAllString(text, "$1$2") // to pflag they mean octal
	}
	return v.Value.Set(text)
}

var integer, leadingZeros = regexp.MustCompile(`^u?int\d*$`), regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

const unsetAdvice = "if it comes from a variable, set that, and otherwise leave the flag out"
