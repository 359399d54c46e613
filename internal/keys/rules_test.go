package keys

import (
	"testing"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAPartySignsOnlyATranscriptThatItHasSynced(t *testing.T) {
	t.Parallel()
	n, signed := newNetwork(t, 2, 3, 1), 0
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.RunReply); ok && m.Step == wire.TypeStore && m.Endorsement != (dkg.Endorsement{}) {
			if signed++; p.from.afterPowerCut().store.LockOf(m.ID) == nil {
				t.Errorf("%v would forget what it has signed", p.from.peer)
			}
		}
		return true
	}
	if n.create("a"); signed != 3 {
		t.Errorf("saw %d signatures", signed)
	}
}
