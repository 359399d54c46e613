package coordinator

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

// watchJournal raises the alarm for a party that has lost journal entries. When
// every party has, no party remembers them, and only a coordinator can tell.
func (c *Coordinator) watchJournal(from ident.Peer, b *wire.Beat) {
	life := c.lives[from]
	if life == nil {
		life = new(c.journals.Meet(from, c.host.Now()))
		c.lives[from] = life
	}
	life.Judge(b, c.alarms)
	c.journals.Note(life, b.JournalLength)
}

// witness is what a coordinator remembers of the parties' journals.
type witness struct {
	journals presence.Journals
	lives    map[ident.Peer]*presence.Life // of those that are linked
}
