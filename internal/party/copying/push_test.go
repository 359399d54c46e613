package copying_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

func TestASoleHolderPassesOnHundredsOfStampsAtOnce(t *testing.T) {
	const stamps = 500
	c := newCell(t)
	for s := range stamps {
		c.deliver(c.nodes[1].peer, c.nodes[2].peer, &wire.Copy{Stamp: stamp(s), Rows: []wire.Row{row(s, 0)}})
	}
	c.run(time.Second)
	for s := range stamps {
		c.expect(2, s, 0, 1)
	}
}
