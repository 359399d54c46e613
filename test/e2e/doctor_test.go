package e2e

import (
	"os"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestDoctorKnowsAnotherPartysDataDirectory(t *testing.T) {
	c := start(t, testcluster.Options{})
	one, two := c.Party(1), c.Party(2)
	c.Stop(one, two)
	_, err := c.Run("doctor", "--offline", "--config", one.Config)
	c.Must(err)
	c.Must(os.RemoveAll(one.DataDir))
	c.Must(os.Rename(two.DataDir, one.DataDir))
	if out, err := c.Run("doctor", "--offline", "--config", one.Config); err == nil || !strings.Contains(out, "not written by party 1") {
		t.Errorf("%v: %s", err, out)
	}
}
