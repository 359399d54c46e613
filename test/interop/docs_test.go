package interop_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

func TestTheDocsWorkAsPasted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	for page, c := range map[string]struct {
		programs []string
		ending   string
	}{
		"api.md":          {[]string{"curl", "jq", "grpcurl"}, `"signature": `},
		"jobs.md":         {[]string{"curl"}, `"outcome":"never_signed"`},
		"derived-keys.md": {nil, "valid\n"},
		"vault.md":        {[]string{"vault"}, "valid    true"},
		"cli.md":          {[]string{"openssl"}, "valid\nSignature Verified Successfully"},
	} {
		t.Run(page, func(t *testing.T) {
			s := newShell(t, cluster)
			for _, program := range c.programs {
				s.needProgram(program)
			}
			text, err := os.ReadFile(filepath.Join("../../docs", page))
			if err != nil {
				t.Fatal(err)
			}
			script := `cd "$SCRATCH"; oncesig() { "$BINARY" "$@"; }` + "\n"
			for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
				script += block[1]
			}
			s.env = append(s.env, "SCRATCH="+s.dir, "BINARY="+testcluster.Binary(t), "URL="+cluster.Coordinators[0].URL(), "TOKEN="+cluster.Token)
			if out := s.run("", "bash", "-euo", "pipefail", "-c", script); !strings.Contains(out, c.ending) {
				t.Errorf("want %q in:\n%s", c.ending, out)
			}
		})
	}
}
