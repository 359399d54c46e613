package oncesigv1

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// unicodeVersion fixes how labels and paths are normalized. It can never change, since
// a path that was normalized otherwise would name another key.
const unicodeVersion = "15.0.0"

// longestSpelling bounds the text that can become a label or a path, since NFC leaves at least a quarter of it.
const longestSpelling = 4 * ident.MaxName

var assigned = rangetable.Assigned(unicodeVersion)

func unassigned(r rune) bool { return r >= utf8.RuneSelf && !unicode.Is(assigned, r) }

// Label returns text in the form that is stored and that tags cover. Without it,
// the two ways to encode "Zoë" would give one customer two keys.
//
// The form is NFC as Unicode 15.0 has it, whichever tables the program was built with.
// Every later version agrees on the characters that 15.0 assigns, and 15.0 neither moves
// nor combines the others, so those are kept from the tables.
//
// Text of over 512 bytes is returned as it is, since no form of it is short enough to be used.
func Label(text string) string {
	if len(text) > longestSpelling {
		return text
	}
	var done []byte
	for i := strings.IndexFunc(text, unassigned); i >= 0; i = strings.IndexFunc(text, unassigned) {
		_, size := utf8.DecodeRuneInString(text[i:])
		done = append(append(done, norm.NFC.String(text[:i])...), text[i:i+size]...)
		text = text[i+size:]
	}
	return string(done) + norm.NFC.String(text)
}

// CheckAddress refuses a path whose child other programs might derive differently.
// Such a path still signs, so that no funds are locked, but its address is not handed out.
func CheckAddress(path string) error {
	if i := strings.IndexFunc(path, unassigned); i >= 0 {
		r, _ := utf8.DecodeRuneInString(path[i:])
		return fmt.Errorf("%U is not in Unicode 15.0, so programs may disagree on this path's address", r)
	}
	// Package norm breaks up a long run of marks, which plain NFC does not.
	if strings.Count(Label(path), norm.GraphemeJoiner) != strings.Count(path, norm.GraphemeJoiner) {
		return errors.New("it has over 30 combining marks in a row, so programs may disagree on this path's address")
	}
	return nil
}

// Labels applies Label to a copy of a list.
func Labels(texts []string) []string {
	labels := make([]string, len(texts))
	for i, text := range texts {
		labels[i] = Label(text)
	}
	return labels
}

// Group is Label for the group of a key, which has a default.
func Group(text string) string { return Label(cmp.Or(text, service.DefaultGroup)) }
