package process_test

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/host/process"
)

// A caller such as net/http recovers, which would leave the machine's turn taken for good.
func TestAPanicInAStepEndsTheProcess(t *testing.T) {
	const child = "PROCESS_TEST_PANIC"
	if os.Getenv(child) != "" {
		defer func() { _ = recover() }()
		process.New(nil, slog.Default()).Step(func() { panic("in a step") })
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), t.Name()+".func") {
		t.Errorf("it ended with %v:\n%s", err, out)
	}
}
