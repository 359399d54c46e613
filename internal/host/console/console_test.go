package console

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	actVariable        = "CONSOLE_TEST_ACT"
	secretWord  uint64 = 0x5ec2e75ec2e75ec2
)

//go:noinline
func holding(word uint64, then func(uint64)) {
	then(word)
	runtime.KeepAlive(word)
}

// acts are the ways in which a process might tell of a word on its stack.
var acts = map[string]func(word uint64){
	"panic in a step": func(word uint64) {
		defer EndOnPanic()
		panic(fmt.Sprintf("%x", word))
	},
	"panic in a group": func(word uint64) {
		var g Group
		g.Go(func() { holding(word, func(word uint64) { panic(fmt.Sprintf("%x", word)) }) })
		g.Wait()
	},
	"panic elsewhere": func(word uint64) { panic(fmt.Sprintf("%x", word)) },
	"fatal error":     func(uint64) { new(sync.Mutex).Unlock() },
	"SIGABRT":         func(uint64) { raise(syscall.SIGABRT) },
	"SIGSEGV":         func(uint64) { raise(syscall.SIGSEGV) },
	"SIGQUIT":         func(uint64) { raise(syscall.SIGQUIT) },
	"panic in a handler": func(word uint64) {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(fmt.Sprintf("%x", word)) }))
		if reply, err := server.Client().Get(server.URL); err == nil {
			reply.Body.Close()
		}
	},
}

func raise(s syscall.Signal) {
	_ = syscall.Kill(os.Getpid(), s)
	time.Sleep(time.Second)
}

func TestMain(m *testing.M) {
	name, shielded := strings.CutPrefix(os.Getenv(actVariable), "shielded ")
	if name == "" {
		m.Run()
		return
	}
	if shielded {
		if err := Shield(); err != nil {
			panic(err)
		}
		runtime.GC()
		Adopt(slog.New(slog.NewTextHandler(Detach(), nil)))
	}
	slog.Info("started")
	Flush()
	holding(secretWord, acts[name])
	Flush()
}

func perform(t *testing.T, act string) (output string, status int) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Dir = append(os.Environ(), actVariable+"="+act, "GOTRACEBACK=system"), t.TempDir()
	text, _ := cmd.CombinedOutput()
	if !bytes.Contains(text, []byte("started")) {
		t.Fatalf("%s: the log does not work: %s", act, text)
	}
	return string(text), cmd.ProcessState.ExitCode()
}

func TestNoWayOfCrashingPrintsAStackWord(t *testing.T) {
	word := fmt.Sprintf("%x", secretWord)
	for name := range acts {
		if output, _ := perform(t, name); !strings.Contains(output, word) {
			t.Errorf("%s shows nothing even with no shield:\n%s", name, output)
		}
		if output, _ := perform(t, "shielded "+name); strings.Contains(output, word) {
			t.Errorf("%s shows the word:\n%s", name, output)
		}
	}
}

func TestACrashAndSIGQUITStillSayWhere(t *testing.T) {
	for name, want := range map[string]int{"panic in a step": crashStatus, "panic in a group": crashStatus, "SIGQUIT": 0} {
		if output, status := perform(t, "shielded "+name); status != want || !strings.Contains(output, "console.holding:") {
			t.Errorf("%s: status %d:\n%s", name, status, output)
		}
	}
}

func TestAStalledReaderCostsWholeLinesAndNoTime(t *testing.T) {
	reader, writer := io.Pipe()
	q, line := newQueue(writer), append(bytes.Repeat([]byte("x"), 1023), '\n')
	const fit, extra = backlog / 1024, 10
	for range fit + extra {
		_, _ = q.Write(line)
	}
	q.flush(time.Millisecond)
	if lost := q.lost.Load(); lost != extra {
		t.Fatalf("%d lines were lost", lost)
	}
	got := make([]byte, backlog)
	if _, err := io.ReadFull(reader, got); err != nil || !bytes.Equal(got, bytes.Repeat(line, fit)) {
		t.Fatalf("the reader did not get the lines that were kept: %v", err)
	}
}
