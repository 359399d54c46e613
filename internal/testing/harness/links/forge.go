package links

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/datagram"
)

var challenge, confirmation = datagram.Challenge()

// forgeries follows the harness's own messages to one process. They go over TLS, and a busy
// process may read a later datagram first. So it is sent no more until it has confirmed each.
type forgeries struct {
	unconfirmed atomic.Int64
	ended       atomic.Bool
}

// misled finds the connection on which a process was last lied to in another's name.
// Two parties have dialed each other, so the true answer may come on another connection.
type misled struct{ byPeers sync.Map }

func (m *misled) latest(process, other ident.Peer) *atomic.Pointer[forgeries] {
	found, _ := m.byPeers.LoadOrStore([2]ident.Peer{process, other}, new(atomic.Pointer[forgeries]))
	return found.(*atomic.Pointer[forgeries])
}

// tell sends a message of the harness's own, in the name of a side.
func (s *socket) tell(session *datagram.Observer, from datagram.Side, message []byte) {
	s.forgeries.unconfirmed.Add(1)
	s.send(append(session.Forge(from, message), challenge...))
}

// hear takes each frame that the process sends.
func (f *forgeries) hear(payload []byte) {
	if bytes.Equal(payload, confirmation) {
		f.unconfirmed.Add(-1)
	}
}

// end notes that the process will send no more.
func (f *forgeries) end() { f.ended.Store(true) }

func (f *forgeries) await() {
	for f != nil && f.unconfirmed.Load() > 0 && !f.ended.Load() {
		time.Sleep(100 * time.Microsecond)
	}
}
