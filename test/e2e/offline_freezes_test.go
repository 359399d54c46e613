package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnOfflineExportNamesADamagedLogOfFreezes(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	c.Kill(c.Party(3)) // so that party 1 must have each freeze
	c.freezeSome(c.api)
	c.Kill(c.Party(1))
	dir := c.file("backup")
	export := []string{"backup", "export", "--offline", "--config", c.Party(1).Config, dir}
	_, err := c.Run(export...)
	c.Must(err)
	c.Must(os.Truncate(filepath.Join(c.Party(1).DataDir, "policies", "freezes.log"), 100))
	c.refuses("freezes may be missing", export...)

	verify := []string{"backup", "verify", "--offline", "--config", c.Party(1).Config, dir}
	c.refuses("damaged data directory", verify...)
	c.refuses("damaged data directory", "backup", "restore", "--config", c.Party(3).Config, dir)
	_, err = c.Run("backup", "export", "--offline", "--config", c.Party(2).Config, dir)
	c.Must(err)
	_, err = c.Run(verify...)
	c.Must(err)
}

func TestAnExportFromAStoppedPartyWithDamagedFreezesIsDoubted(t *testing.T) {
	c := start(t, twoOfThree(1)).own()
	c.Kill(c.Party(3)) // so that party 1 must have each freeze
	c.freezeSome(c.api)
	c.Kill(c.Party(1))
	c.Must(os.Truncate(filepath.Join(c.Party(1).DataDir, "policies", "freezes.log"), 100))
	dir := c.file("backup")
	c.refuses("freezes", "backup", "export", "--config", c.Party(1).Config, dir)
	c.refuses("damaged data directory", "backup", "verify", "--offline", "--config", c.Party(1).Config, dir)
}
