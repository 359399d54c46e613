package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// devFile has the fixed names of dev.json, spelled out again on purpose.
type devFile struct {
	Token        string `json:"token"`
	Coordinators []struct {
		URL  string   `json:"url"`
		PID  int      `json:"pid"`
		Argv []string `json:"argv"`
	} `json:"coordinators"`
	Parties []struct {
		PID     int      `json:"pid"`
		DataDir string   `json:"data_dir"`
		Argv    []string `json:"argv"`
	} `json:"parties"`
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testcluster.Patience); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened that ", what)
		}
	}
}

func launch(t *testing.T, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

func devArgs(t *testing.T, dir string, port int) []string {
	return []string{testcluster.Binary(t), "dev", "--dir", dir, "--port", fmt.Sprint(port), "--keys", "2", "--pool", "20000", "--coordinators", "3"}
}

// startDev waits for a dev.json other than the one that names stale.
func startDev(t *testing.T, dir string, port, stale int) (cmd *exec.Cmd, file devFile) {
	cmd = launch(t, devArgs(t, dir, port)...)
	eventually(t, "dev.json appeared", func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "dev.json"))
		if err == nil && json.Unmarshal(text, &file) != nil {
			t.Fatalf("dev.json holds %q", text)
		}
		return err == nil && file.Parties[0].PID != stale
	})
	return cmd, file
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestDev(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testcluster.Ports(t)
	cmd, file := startDev(t, dir, port, 0)
	listed, err := exec.Command(testcluster.Binary(t), "keys", "show", "key-1", "--dev", dir, "--timeout", "1m").Output()
	if err != nil || len(file.Parties) != 7 || len(file.Coordinators) != 3 {
		t.Fatalf("%v, %+v", err, file)
	}
	key, _ := client.ParseKeyID(strings.Fields(string(listed))[0])
	signsAtOnce := func() {
		for _, c := range file.Coordinators {
			var r reply
			// The machine may stall at any time. Every other refusal means that dev spoke too soon.
			eventually(t, "the machine kept up", func() bool {
				r = post(c.URL, file.Token, key, "", "hello")
				return r.Code != client.ErrRetry || !strings.Contains(r.Message, " is slow") && r.Message != "no answer could be had in time"
			})
			if err := r.err(); err != nil {
				t.Errorf("%s: %v", c.URL, err)
			}
		}
	}
	signsAtOnce()
	if out, err := exec.Command(testcluster.Binary(t), devArgs(t, dir, port)[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), "another process") {
		t.Errorf("a second dev in the directory: %v, %s", err, out)
	}

	// Its client owns every group. This key stays frozen, which must not keep the directory from reopening.
	if out, err := exec.Command(testcluster.Binary(t), "keys", "freeze", "key-2", "--dev", dir, "--timeout", "1m").CombinedOutput(); err != nil {
		t.Errorf("a freeze: %v, %s", err, out)
	}

	// A dead node stays down until its argv is run.
	for _, p := range file.Parties[:4] {
		if err := syscall.Kill(p.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		eventually(t, "dev reaped a party", func() bool { return syscall.Kill(p.PID, 0) != nil })
	}
	if post(file.Coordinators[0].URL, file.Token, key, "", "hello").err() == nil {
		t.Error("three parties signed")
	}
	revived := launch(t, file.Parties[0].Argv...)
	eventually(t, "signing resumed", func() bool { return post(file.Coordinators[0].URL, file.Token, key, "", "hello").err() == nil })
	_, _ = revived.Process.Kill(), revived.Wait()

	// Its children die with it, and the directory reopens with its keys.
	_, _ = cmd.Process.Kill(), cmd.Wait()
	for p := range 10 {
		eventually(t, "the nodes died with dev", func() bool { return !listening(fmt.Sprint("127.0.0.1:", port+p)) })
	}
	cmd, file = startDev(t, dir, port+20, file.Parties[0].PID)
	signsAtOnce()
	if err := cmd.Process.Signal(syscall.SIGTERM); err != nil || cmd.Wait() != nil {
		t.Errorf("dev did not stop cleanly: %v, %v", err, cmd.ProcessState)
	}
	if _, err := os.Stat(filepath.Join(dir, "dev.json")); err == nil {
		t.Error("dev.json outlives the cluster")
	}
}

func TestDevNamesAPortInUse(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t)
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+4))
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	out, err := exec.Command(testcluster.Binary(t), devArgs(t, t.TempDir(), port)[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), taken.Addr().String()+": bind: address already in use") {
		t.Errorf("%v: %s", err, out)
	}
}
