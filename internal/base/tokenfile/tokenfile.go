// Package tokenfile reads files of bearer tokens, one on each line. No error quotes a line, which may be a secret.
package tokenfile

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"keelway.example/oncesig/internal/base/textfile"
)

const (
	minLength, maxLength = 16, 4096
	// A token that is random has this many different characters, and changes this often between digits, capitals and small letters.
	minDifferent, minChanges = 8, 4

	advice = "make a token with `openssl rand -hex 32`, and put # before anything else"
)

var (
	// bearer is b64token in RFC 6750.
	bearer = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)
	// generated are 128 bits in hex or base32, which by chance may make few changes.
	generated = regexp.MustCompile(`^([0-9a-fA-F]{32,}|[A-Z2-7]{26}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){4}[0-9a-fA-F]{8})$`)
	// capitalized is a word whose change of case is no sign of chance.
	capitalized = regexp.MustCompile(`[A-Z][a-z]{3,}`)
)

// Lines yields the lines that are not comments, with their numbers. It checks none.
func Lines(text []byte) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		lines := textfile.Lines(bytes.NewReader(text), maxLength+2*len(text))
		for number := 1; lines.Scan(); number++ {
			if line := strings.TrimSpace(lines.Text()); !isComment(line) && !yield(number, line) {
				return
			}
		}
	}
}

// Parse returns the tokens that a gateway is to take. One line that is unfit to be a token spoils the file.
func Parse(text []byte) ([]string, error) {
	var tokens []string
	for number, line := range Lines(text) {
		if fault := faultOf(line); fault != "" {
			return nil, fmt.Errorf("line %d %s; %s", number, fault, advice)
		}
		tokens = append(tokens, line)
	}
	if len(tokens) == 0 {
		return nil, errors.New("it has no token; " + advice)
	}
	return tokens, nil
}

// isComment reports whether a line is blank, a ruler, or commented out in any usual way.
// Whoever puts a mark before a leaked token means it to be dead.
func isComment(line string) bool {
	return !strings.ContainsFunc(line, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) ||
		slices.ContainsFunc([]string{"#", ";", "//", "--"}, func(mark string) bool { return strings.HasPrefix(line, mark) })
}

func faultOf(line string) string {
	switch {
	case strings.Contains(line, "\x00"):
		return "is binary, or UTF-16 with no byte order mark, so save the file as UTF-8"
	case !bearer.MatchString(line):
		return "is not a token alone, which has only letters, digits and -._~+/ and may end in ="
	case len(line) < minLength || len(line) > maxLength:
		return fmt.Sprintf("has %d characters, and a token has %d to %d", len(line), minLength, maxLength)
	case guessable(line):
		return "could be guessed, since it looks like a name or a number and not like a random token"
	}
	return ""
}

// guessable tells what people write, such as headings, from what generators do. journal/tokens.md has how often it errs.
func guessable(token string) bool {
	if len(slices.Compact(slices.Sorted(slices.Values([]byte(token))))) < minDifferent {
		return true
	}
	changes, last := 0, 0
	for _, c := range capitalized.ReplaceAllString(token, "-") {
		kind := 1 + slices.IndexFunc(kinds, func(is func(rune) bool) bool { return is(c) })
		if kind != last && kind != 0 && last != 0 {
			changes++
		}
		last = kind
	}
	return changes < minChanges && !generated.MatchString(token)
}

var kinds = []func(rune) bool{unicode.IsDigit, unicode.IsUpper, unicode.IsLower}
