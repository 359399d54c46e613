package keys

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/status"
)

// A stranger may read the status.
func TestAnAlarmNamesNoLabelOrGroup(t *testing.T) {
	x, said := newNetwork(t, 2, 3, 1).party(1), ""
	x.cfg.Alarm = func(_ status.AlarmKind, detail string) { said = detail }
	x.clashed([]store.Name{{Group: "private-banking", Label: "alice@example.com"}})
	if said == "" || strings.Contains(said, "alice") || strings.Contains(said, "banking") {
		t.Errorf("the alarm says %q", said)
	}
}
