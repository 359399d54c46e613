//go:build !linux

package loop

import "time"

// poller watches sockets only on Linux. Elsewhere it is a timer of the runtime's.
type poller struct {
	timer *time.Timer
	stop  chan struct{}
}

func (l *Loop) open() error {
	l.timer, l.stop = time.NewTimer(Never), make(chan struct{})
	return nil
}

func (l *Loop) run() {
	for {
		select {
		case <-l.timer.C:
			for l.finish() {
			}
		case <-l.stop:
			return
		}
	}
}

func (l *Loop) wakeIn(d time.Duration) { l.timer.Reset(d) }
func (l *Loop) shut()                  { close(l.stop) }
