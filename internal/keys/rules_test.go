package keys

import (
	"testing"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAPartySignsOnlyATranscriptThatItHasSynced(t *testing.T) {
	n, signed := newNetwork(t, 2, 3, 1), 0
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.RunReply); ok && m.Step == wire.TypeStore && m.Endorsement != (dkg.Endorsement{}) {
			signed++
			afterCrash := p.from.disk.Snapshot()
			afterCrash.LoseUnsynced(func(int) int { return 0 })
			pending := newRack(afterCrash, p.from.vault.box, pendingDir)
			must(pending.load())
			if _, _, err := pending.read(m.ID); err != nil {
				t.Errorf("%v: %v", p.from.peer, err)
			}
		}
		return true
	}
	if n.create("a"); signed != 3 {
		t.Errorf("saw %d signatures", signed)
	}
}
