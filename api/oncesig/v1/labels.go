package oncesigv1

import (
	"cmp"

	"golang.org/x/text/unicode/norm"

	"keelway.example/oncesig/internal/protocol/service"
)

// Label returns text in the form that is stored and that tags cover. Without it,
// the two ways to encode "Zoë" would give one customer two keys.
func Label(text string) string { return norm.NFC.String(text) }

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
