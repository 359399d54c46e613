package apiserver

import (
	"errors"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/node/h2"
)

// readsPerStep bounds how long one connection keeps a worker from the others.
const readsPerStep = 8

var http2Config = &h2.Config{
	MaxStreams: maxCallsPerConn, MaxHeaderBytes: maxHeaderBytes, Window: flowWindow,
	Patience: readTimeout, Quiet: pingAfter, Idle: idleTimeout,
}

type scratch [64 << 10]byte

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (w *wire) beginHTTP2() { w.h2 = h2.NewConn(http2Config, time.Now(), w.openRPC) }

// stepHTTP2 takes the input that has come, and writes whatever the turn has to say.
func (w *wire) stepHTTP2() time.Time {
	if w.h2.Tick(time.Now()); w.server.closing.Err() != nil {
		w.h2.Leave()
	}
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	for reads := 1; ; reads++ {
		n, err := w.Read(buffer[:])
		w.h2.Feed(buffer[:n])
		drained := errors.Is(err, paced.ErrDrained)
		switch {
		case w.h2.Flush(w) != nil || err != nil && !drained:
			w.close()
			return time.Time{}
		case w.h2.Done():
			w.part(true)
			return time.Time{}
		case !drained && reads < readsPerStep && !w.link.Spilled():
			continue
		case !drained:
			w.link.Wake()
		}
		if w.h2.Held() > lightBuffer/2 {
			w.weigh()
		}
		return w.h2.Due()
	}
}
