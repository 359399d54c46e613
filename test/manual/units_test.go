package manual_test

import (
	"os"
	"strings"
	"testing"
)

// A later epoch's units must keep every protection of the first's, and share no user or directory with them.
func TestALaterEpochsUnitsDifferOnlyInTheirNames(t *testing.T) {
	t.Chdir("../../deploy")
	for _, name := range []string{"oncesig-party.service", "oncesig-audit-export.service", "oncesig-audit-export.timer"} {
		first, firstErr := os.ReadFile(name)
		later, err := os.ReadFile(strings.Replace(name, ".", "@.", 1))
		if firstErr != nil || err != nil {
			t.Fatal(firstErr, err)
		}
		if strings.NewReplacer(" (epoch %i)", "", "-%i", "").Replace(string(later)) != string(first) {
			t.Errorf("%s differs from its template", name)
		}
		for line := range strings.Lines(strings.ReplaceAll(string(later), "/usr/local/bin/oncesig", "")) {
			if strings.Contains(line, "=") && !strings.HasPrefix(line, "Description=") && strings.Count(line, "oncesig") != strings.Count(line, "-%i") {
				t.Errorf("the template of %s shares a name: %s", name, line)
			}
		}
	}
}
