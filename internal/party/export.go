package party

import (
	"fmt"

	"keelway.example/oncesig/internal/keys/export"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/status"
)

// AnnounceExport raises an alarm, and calls done once an audit record is synced. The party's
// operator deals only after that. The party itself never deals for an export (rule 35).
func (p *Party) AnnounceExport(order *export.Order, done func(error)) {
	text := fmt.Sprintf("its operator is dealing shares to outsiders, under export order %x", order.ID)
	p.alarms.Raise(status.Exporting, p.self.Party, text)
	var events []event.Event
	for i, key := range order.Keys {
		if i == 0 || key.Group != order.Keys[i-1].Group {
			events = append(events, event.Event{Kind: event.Export, ID: order.ID, Group: key.Group, Text: text})
		}
		last := &events[len(events)-1]
		last.Keys = append(last.Keys, event.Key{ID: key.ID, Label: key.Label})
	}
	p.journal.Record(done, events...)
}
