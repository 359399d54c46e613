package audit

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/event"
)

type eventLine struct {
	Kind   event.Kind `json:"kind"`
	ID     hex32      `json:"id"`
	Client hex16      `json:"client,omitzero"`
	Group  string     `json:"group,omitempty"`
	Keys   []keyField `json:"keys,omitempty"`
	Text   string     `json:"text,omitempty"`
}

type keyField struct {
	ID    hex32  `json:"key"`
	Label string `json:"label,omitempty"`
	Path  string `json:"path,omitempty"`
}

func newEventLine(e *event.Event) *eventLine {
	l := &eventLine{Kind: e.Kind, ID: hex32(e.ID), Client: hex16(e.Client), Group: e.Group, Text: e.Text}
	for _, k := range e.Keys {
		l.Keys = append(l.Keys, keyField{ID: hex32(k.ID), Label: k.Label, Path: k.Path})
	}
	return l
}

func (l *eventLine) event() event.Event {
	e := event.Event{Kind: l.Kind, ID: ident.Digest(l.ID), Client: ident.Client(l.Client), Group: l.Group, Text: l.Text}
	for _, k := range l.Keys {
		e.Keys = append(e.Keys, event.Key{ID: ident.Key(k.ID), Label: k.Label, Path: k.Path})
	}
	return e
}

// exportsIn says which exports of keys a group records. Like handovers, and unlike other events, they are in every report.
func exportsIn(g *journal.Group) (texts []string) {
	for i := range g.Events {
		if g.Events[i].Kind == event.Export {
			texts = append(texts, g.Events[i].Text)
		}
	}
	return slices.Compact(texts)
}
