package doctor

import (
	"encoding/json"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestADrainedPartyIsNotCalledReady(t *testing.T) {
	for draining, want := range map[bool]Verdict{false: OK, true: Fail} {
		text, err := json.Marshal(status.Party{Party: 1, Ready: true, Draining: draining})
		var e exam
		if e.runningParty(text, 1, 0, nil); err != nil || e.findings[0].Verdict != want {
			t.Errorf("while draining is %t: %+v, %v", draining, e.findings, err)
		}
	}
}
