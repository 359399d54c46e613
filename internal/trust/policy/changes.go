package policy

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"keelway.example/oncesig/internal/base/ident"
)

// Entry is one thing that a policy says, for an audit record.
type Entry struct {
	Client ident.Client // that it concerns, or zero
	Key    ident.Key    // likewise
	Text   string
}

// Changes compares the policy with an earlier one, which may be nil. Its cost grows with their size.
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
	for i, client := range s.file().Clients {
		entries = append(entries, Entry{Client: s.rules.Clients[i].Key.ID(), Text: client.inline()})
	}
	for _, key := range s.rules.Disabled {
		entries = append(entries, Entry{Key: key, Text: "disabled"})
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
