package policy

import (
	"fmt"
	"iter"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"keelway.example/oncesig/internal/base/ident"
)

// Entry is one thing that a policy says, for an audit record.
type Entry struct {
	Client ident.Client // that it concerns, or zero
	Text   string
}

// DisabledBeyond is the keys that the policy disables, and another does not. Either may be nil.
func (s *Signed) DisabledBeyond(other *Signed) iter.Seq[ident.Key] {
	return func(yield func(ident.Key) bool) {
		for i := 0; s != nil && i < len(s.rules.Disabled); i++ {
			if key := s.rules.Disabled[i]; (other == nil || !other.Disables(key)) && !yield(key) {
				return
			}
		}
	}
}

// Changes compares all else in the policy with an earlier one, which may be nil. Its cost grows with their size.
func (s *Signed) Changes(earlier *Signed) (dropped, added []Entry) {
	before := earlier.entries()
	after := s.entries()
	return without(before, after), without(after, before)
}

func without(entries, others []Entry) (rest []Entry) {
	listed := make(map[Entry]bool, len(others))
	for _, e := range others {
		listed[e] = true
	}
	for _, e := range entries {
		if !listed[e] {
			rest = append(rest, e)
		}
	}
	return rest
}

func (s *Signed) entries() (entries []Entry) {
	if s == nil {
		return nil
	}
	keyless := *s
	keyless.rules.Disabled = nil
	for i, client := range keyless.file().Clients {
		entries = append(entries, Entry{Client: s.rules.Clients[i].Key.ID(), Text: client.inline()})
	}
	for _, run := range s.rules.Quarantined {
		entries = append(entries, Entry{Text: fmt.Sprint("quarantined ", run)})
	}
	for _, x := range s.rules.Imports {
		entries = append(entries, Entry{Text: fmt.Sprintf("import %x into group %q", x.ID[:], x.Group)})
	}
	return entries
}

// inline is all that the policy's file says of a client, on one line.
func (c clientText) inline() string {
	text, err := toml.Marshal(struct {
		Client clientText `toml:"client,inline"`
	}{c})
	if err != nil {
		panic(err) // the file has the same types
	}
	return strings.TrimSpace(string(text))
}
