package policy

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// NextVisible returns a group itself if the client may see it. Otherwise it returns a later name, before which
// the client may see none, or reports that it may see no more. So a listing need not try other clients' groups.
func (g *Gate) NextVisible(client ident.Client, group string) (next string, more bool) {
	if g.MaySee(client, group) {
		return group, true
	}
	if g.tagKeys[client] == nil || g.Own() == nil {
		return "", false
	}
	c := g.Own().clients[client]
	after := group + "\x00"
	if c.Has(AnyGroup) {
		return after, true
	}
	for _, groups := range [][]string{c.Use, c.Create, c.Read, c.Own} {
		if i, _ := slices.BinarySearch(groups, after); i < len(groups) && (!more || groups[i] < next) {
			next = groups[i]
			more = true
		}
	}
	return next, more
}

// Caps returns the client as each policy that the party holds has it, where that caps its keys.
func (g *Gate) Caps(client ident.Client) (capped []*Client) {
	for _, s := range g.held {
		c := s.clients[client]
		if s == g.Own() {
			c = g.Entry(client)
		}
		if c != nil && c.MaxKeys > 0 {
			capped = append(capped, c)
		}
	}
	return capped
}
