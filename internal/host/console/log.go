package console

import (
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// backlog is how many bytes of log may wait for a slow reader.
	backlog = 1 << 20
	// lastWait is how long a process that is ending waits for that reader.
	lastWait = time.Second
)

// detached is the process's log, once it has been detached.
var detached atomic.Pointer[queue]

// Detach returns a way to standard error that never waits, and makes the process
// outlast its terminal and its log's reader. SIGQUIT then calls [LogGoroutines].
func Detach() io.Writer { return detach() }

var detach = sync.OnceValue(func() *queue {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
	quits := make(chan os.Signal, 1)
	signal.Notify(quits, syscall.SIGQUIT)
	go func() {
		for range quits {
			LogGoroutines()
		}
	}()
	detached.Store(newQueue(os.Stderr))
	return detached.Load()
})

// Adopt makes l the logger of crashes and of lost lines. What libraries print
// through package log is dropped in a shielded process, since net/http sends
// tracebacks there.
func Adopt(l *slog.Logger) {
	slog.SetDefault(l)
	if discreet.Load() {
		log.SetOutput(io.Discard)
	}
}

// Stderr is standard error, by way of the log's queue if there is one.
func Stderr() io.Writer {
	if q := detached.Load(); q != nil {
		return q
	}
	return os.Stderr
}

// Flush gives the log's reader a moment to take what is waiting.
func Flush() {
	if q := detached.Load(); q != nil {
		q.flush(lastWait)
	}
}

// LostLines counts the lines that the log's reader was too slow for, or gone.
func LostLines() uint64 {
	if q := detached.Load(); q != nil {
		return q.lost.Load()
	}
	return 0
}

// queue hands lines to a writer that may block for ever.
type queue struct {
	lost atomic.Uint64
	wake chan struct{}

	mu      sync.Mutex
	lines   [][]byte
	waiting int // bytes not yet written
}

func newQueue(to io.Writer) *queue {
	q := &queue{wake: make(chan struct{}, 1)}
	go q.deliver(to)
	return q
}

// Write takes one line, or drops it whole.
func (q *queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting+len(line) > backlog {
		q.lost.Add(1)
		return len(line), nil
	}
	q.lines, q.waiting = append(q.lines, append([]byte(nil), line...)), q.waiting+len(line)
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return len(line), nil
}

func (q *queue) deliver(to io.Writer) {
	var reported uint64
	for range q.wake {
		q.mu.Lock()
		lines := q.lines
		q.lines = nil
		q.mu.Unlock()
		var err error
		for _, line := range lines {
			if _, err = to.Write(line); err != nil {
				q.lost.Add(1)
			}
			q.mu.Lock()
			q.waiting -= len(line)
			q.mu.Unlock()
		}
		if lost := q.lost.Load(); err == nil && lost > reported {
			slog.Error("the log's reader was too slow, or gone", "lines_lost", lost-reported)
			reported = lost
		}
	}
}

func (q *queue) flush(patience time.Duration) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		q.mu.Lock()
		waiting := q.waiting
		q.mu.Unlock()
		if waiting == 0 {
			return
		}
	}
}
