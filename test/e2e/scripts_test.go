package e2e

import (
	"errors"
	"os"
	"os/exec"
	ossignal "os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestAScriptCanRelyOnTheAuditsCommands(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), testcluster.Elsewhere(t)
	c.Stop(c.Parties[4:]...)
	n := c.Party(1)
	export := func(flags ...string) {
		c.signs(c.Keys[0])
		_, err := c.Run(append([]string{"audit", "export", "--config", n.Config}, flags...)...)
		c.Must(err)
	}
	mark := func() string {
		text, err := os.ReadFile(filepath.Join(n.DataDir, journal.MarkName))
		c.Must(err)
		return string(text)
	}
	for range 4 {
		export("--dir", filepath.Join(dir, "kept"), "--regular")
		for size := c.Status(n).Storage.JournalBytes; c.Status(n).Storage.JournalBytes < size+1000; {
			c.signs(c.Keys[0])
		}
	}
	kept, err := filepath.Glob(filepath.Join(dir, "kept", "*"))
	c.Must(err)
	before := mark()
	for _, side := range [][]string{
		{"--out", filepath.Join(dir, "copy")}, {"--out", filepath.Join(dir, "rest"), "--after", kept[3]}, {"--out", "-", "--after", kept[3]}, {"--dir", filepath.Join(dir, "look")},
	} {
		if export(side...); mark() != before {
			t.Fatalf("%q lets the party delete what the kept exports lack", side)
		}
	}

	others := c.exportAll()[1:]
	status := func(verb []string, paths ...string) int {
		cmd := exec.CommandContext(t.Context(), testcluster.Binary(t), slices.Concat([]string{"audit"}, verb, []string{"--manifest", c.ManifestPath()}, others, paths)...)
		_ = cmd.Run() // its status is the result
		return cmd.ProcessState.ExitCode()
	}
	verify, list := []string{"verify", "--strict"}, []string{"print"}
	got := []int{status(verify, kept[2:]...), status(verify, kept[1], kept[3]), status(list, kept[2:]...), status(list, kept[1], kept[3])}
	if !slices.Equal(got, []int{3, 1, 0, 1}) {
		t.Errorf("verify and print of a whole window, and of one with a hole, exit with %v", got)
	}
}

func TestAPipedExportCountsOnlyOnceItHasComeBack(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), testcluster.Elsewhere(t)
	c.Stop(c.Parties[4:]...)
	n := c.Party(1)
	export := func(flags ...string) (piped []byte, mark journal.Mark) {
		c.signs(c.Keys[0])
		piped, err := exec.CommandContext(t.Context(), testcluster.Binary(t), append([]string{"audit", "export", "--config", n.Config, "--out", "-", "--regular"}, flags...)...).Output()
		c.Must(err)
		text, _ := os.ReadFile(filepath.Join(n.DataDir, journal.MarkName)) // there may be none
		return piped, journal.ParseMark(text)
	}
	first, mark := export()
	if mark != (journal.Mark{}) {
		t.Fatalf("an export that may have gone nowhere has moved the mark to %v", mark)
	}
	beside := c.file("beside")
	c.Must(os.WriteFile(beside, first, 0o600))
	for range 2 {
		if _, moved := export("--after", beside); moved != mark {
			t.Fatalf("an export on the journal's own device has moved the mark to %v", moved)
		}
	}
	kept := filepath.Join(dir, "first")
	c.Must(os.WriteFile(kept, first, 0o600))
	second, afterFirst := export("--after", kept)
	if _, again := export("--after", kept); afterFirst == mark || again != afterFirst {
		t.Fatalf("with only the first export kept, the mark is %v, and then %v", afterFirst, again)
	}
	c.Must(os.WriteFile(kept, second, 0o600))
	if _, afterSecond := export("--after", kept); afterSecond == afterFirst {
		t.Errorf("with the second kept, the mark is still %v", afterSecond)
	}
}

// A shell leaves its loop at Ctrl-C only if the command died of the signal.
func TestACommandDiesOfItsSignal(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// A child inherits a signal that is ignored, as SIGINT is under a script's &, but not one that is caught.
	if ossignal.Ignored(syscall.SIGINT) {
		ossignal.Notify(make(chan os.Signal, 1), syscall.SIGINT)
	}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		// The command reads its configuration from a pipe, which it has opened once this has.
		pipe := filepath.Join(t.TempDir(), "pipe")
		must(syscall.Mkfifo(pipe, 0o600))
		for _, stuck := range []bool{true, false} {
			cmd := exec.CommandContext(t.Context(), testcluster.Binary(t), "audit", "export", "--config", pipe, "--out", "-")
			must(cmd.Start())
			defer time.AfterFunc(testcluster.Patience, func() { _ = cmd.Process.Kill() }).Stop()
			writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
			must(err)
			if must(cmd.Process.Signal(signal)); !stuck {
				time.Sleep(200 * time.Millisecond)
				writer.Close()
			}
			exit, failed := errors.AsType[*exec.ExitError](cmd.Wait())
			if writer.Close(); !failed || (stuck || signal == syscall.SIGINT) && !strings.Contains(exit.String(), signal.String()) {
				t.Errorf("after %v (stuck: %v) it ended with %v", signal, stuck, exit)
			}
		}
	}
}
