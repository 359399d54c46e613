package freezes

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
)

func TestACoordinatorIsGivenOnlyTheRecordsThatItNames(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	c.make(c.freezing(2))
	names := c.call(c.nodes[0], wire.FreezeCall{Step: wire.FreezeNames}).Records
	if len(names) != 2 {
		t.Fatalf("it lists %d names", len(names))
	}
	given := c.call(c.nodes[0], wire.FreezeCall{Step: wire.FreezeCopy, Records: names[1:]}).Records
	if len(given) != 1 || wire.RecordName(given[0]) != string(names[1]) {
		t.Errorf("it gives %d records, and not just the second", len(given))
	}
}
