package interop_test

import (
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/manual"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// manual returns a page or a section of docs.
func (s shell) manual(citation string) string {
	text, err := manual.Read("../../docs/" + citation)
	if err != nil {
		s.Fatal(err)
	}
	return text
}

func TestTheDocsWorkAsPasted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	for page, c := range map[string]struct {
		programs []string
		ending   string
	}{
		"reference/api.md#the-api":          {[]string{"curl", "jq", "grpcurl"}, `"signature": `},
		"use/signing.md#jobs":               {[]string{"curl"}, `"outcome":"never_signed"`},
		"use/keys.md#derived-keys":          {nil, "valid\n"},
		"use/signing.md#vault-transits-api": {[]string{"vault"}, "valid    true"},
		"use/signing.md#the-command-line":   {[]string{"openssl"}, "valid\nSignature Verified Successfully"},
	} {
		t.Run(page, func(t *testing.T) {
			s := newShell(t, cluster)
			for _, program := range c.programs {
				s.needProgram(program)
			}
			script := `cd "$SCRATCH"; oncesig() { "$BINARY" "$@"; }` + "\n"
			for _, block := range shellBlock.FindAllStringSubmatch(s.manual(page), -1) {
				script += block[1]
			}
			s.env = append(s.env, "SCRATCH="+s.dir, "BINARY="+testcluster.Binary(t), "URL="+cluster.Coordinators[0].URL(), "TOKEN="+cluster.Token)
			if out := s.run("", "bash", "-euo", "pipefail", "-c", script); !strings.Contains(out, c.ending) {
				t.Errorf("want %q in:\n%s", c.ending, out)
			}
		})
	}
}
