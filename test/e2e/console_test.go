package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// stackWord is how a traceback prints an argument or a register.
var stackWord = regexp.MustCompile(`0x[0-9a-f]{9,}`)

func (c *cluster) fetch(method, url string) (code int, body string) {
	c.t.Helper()
	request, err := http.NewRequest(method, url, nil)
	c.Must(err)
	response, err := web.Do(request)
	c.Must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.Must(err)
	return response.StatusCode, string(text)
}

// startLogging starts a stopped node with the given standard error.
func (c *cluster) startLogging(n *dev.Node, log *os.File) *exec.Cmd {
	argv := n.Argv(testcluster.Binary(c.t))
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr, cmd.Env = log, []string{"GOTRACEBACK=system"}
	c.Must(cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	c.AwaitReady(n)
	return cmd
}

func TestAPartyShowsItsHostNoStackWords(t *testing.T) {
	c := start(t, testcluster.Options{})
	n := c.Party(1)
	c.Stop(n)
	log, err := os.Create(n.Log)
	c.Must(err)
	defer log.Close()
	party := c.startLogging(n, log)
	for _, page := range []string{"goroutine?debug=2", "heap", "trace"} {
		if code, _ := c.fetch(http.MethodGet, "http://"+n.Admin+"/debug/pprof/"+page); code != http.StatusNotFound {
			t.Errorf("%s: %d", page, code)
		}
	}
	if limits, err := os.ReadFile(fmt.Sprintf("/proc/%d/limits", party.Process.Pid)); err == nil && !regexp.MustCompile(`core file size +0 +0 `).Match(limits) {
		t.Errorf("core dumps can be turned on:\n%s", limits)
	}
	c.Must(party.Process.Signal(syscall.SIGQUIT))
	c.Await(func() error {
		if !strings.Contains(read(t, n.Log), "daemon.RunParty") {
			return fmt.Errorf("SIGQUIT logged no function's name")
		}
		return nil
	})
	c.Must(party.Process.Signal(syscall.SIGABRT))
	if err := party.Wait(); err == nil || stackWord.MatchString(read(t, n.Log)) {
		t.Errorf("it ended with %v, and logged:\n%.2000s", err, read(t, n.Log))
	}
}

func TestNoStateOfTheLogsReaderStallsOrKillsANode(t *testing.T) {
	for _, state := range []string{"stalled", "closed"} {
		t.Run(state, func(t *testing.T) {
			c := start(t, testcluster.Options{})
			nodes := []*dev.Node{c.Party(1), c.Coordinators[0]}
			c.Stop(nodes...)
			reader, writer, err := os.Pipe()
			c.Must(err)
			defer reader.Close()
			defer writer.Close()
			running := []*exec.Cmd{c.startLogging(nodes[0], writer), c.startLogging(nodes[1], writer)}
			if state == "closed" {
				reader.Close()
			} else {
				go writer.Write(make([]byte, 4<<20)) //nolint:errcheck // it ends when the test closes the pipe
			}
			c.Stop(c.Parties[4:]...) // which both nodes log, and which leaves no lane without party 1
			c.signs(c.Keys[0])
			for _, cmd := range running {
				defer time.AfterFunc(testcluster.Patience, func() { _ = cmd.Process.Kill() }).Stop()
				c.Must(cmd.Process.Signal(syscall.SIGTERM))
				c.Must(cmd.Wait())
			}
		})
	}
}

func TestRoutineSignalsLeaveANodeRunning(t *testing.T) {
	c := start(t, testcluster.Options{})
	for _, s := range []syscall.Signal{
		syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGWINCH, syscall.SIGTTOU,
	} {
		c.Signal(s, c.Nodes()...)
		c.signs(c.Keys[0])
	}
	c.Stop(c.Nodes()...)
}

func TestTheMonitorListenerServesProbesAndNoDrain(t *testing.T) {
	c := start(t, testcluster.Options{})
	n, port := c.Party(1), testcluster.Ports(t)
	var cfg config.Party
	c.Must(config.Load(n.Config, &cfg))
	cfg.Monitor = fmt.Sprint(":", port)
	c.Must(config.Save(n.Config, &cfg))
	c.Restart(n)
	c.AwaitReady(n)
	c.Await(func() error {
		if code, body := c.fetch("GET", "http://"+n.Admin+"/readyz"); code != http.StatusOK {
			return errors.New(body)
		}
		return nil
	})
	if up := c.Status(n).UptimeSeconds; up < 1 {
		t.Errorf("/readyz lets the next party restart after %.2f s, so a roll would close a stamp within a call's retries", up)
	}
	version := c.Status(n).Version
	for call, want := range map[string]string{
		"GET /readyz": "ready", "GET /livez": "alive", "GET /metrics": fmt.Sprintf("oncesig_build_info{version=%q} 1", version),
		"POST /drain": "404", "GET /status": "404",
	} {
		method, path, _ := strings.Cut(call, " ")
		if _, body := c.fetch(method, fmt.Sprint("http://127.0.0.1:", port, path)); !strings.Contains(body, want) {
			t.Errorf("%s: %.200s", call, body)
		}
	}
	if s := c.Status(n); version == "" || s.Draining {
		t.Errorf("its status is %+v", s)
	}
	c.awaitOutput(true, version, 7, "status")
}
