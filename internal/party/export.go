package party

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

// AnnounceExport raises an alarm, and calls done once an audit record is synced. The party's
// operator deals only after that. The party itself never deals for an export (rule 35).
func (p *Party) AnnounceExport(order ident.Digest, done func(error)) {
	text := fmt.Sprintf("its operator is dealing shares to outsiders, under export order %x", order)
	p.alarms.Raise(status.Exporting, p.self.Party, text)
	p.journal.Event(text, done)
}
