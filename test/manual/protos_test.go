package manual_test

import (
	"os/exec"
	"strings"
	"testing"
)

func TestAFailedDownloadOfTheSchemasImportsIsNamed(t *testing.T) {
	t.Setenv("GOMODCACHE", t.TempDir())
	t.Setenv("GOPROXY", "off")
	out, err := exec.CommandContext(t.Context(), "../../api/protos.sh", t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "grpc-gateway") || !strings.Contains(string(out), "GOPROXY=off") {
		t.Errorf("%v: %s", err, out)
	}
}
