package connections

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"time"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/paced"
)

// coresPerHandshake keeps a crowd that reconnects from taking the cores of the callers that stayed.
const coresPerHandshake = 4

// secure is a server's TLS. A handshake's cost lies between reading the client's hello and
// writing the reply, and only a few are there at once. None waits for its peer meanwhile.
type secure struct {
	config    *tls.Config
	computing *fairTurnstile
}

func newSecure(config *tls.Config) *secure {
	s := &secure{config.Clone(), newFairTurnstile(max(runtime.GOMAXPROCS(0)/coresPerHandshake, 1))}
	// gRPC clients offer h2 alone, so this order sends everyone else to HTTP/1.1.
	s.config.NextProtos = []string{"http/1.1", "h2"}
	s.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*records).beginComputing()
	}
	return s
}

// records is what a connection's TLS reads and writes.
type records struct {
	*paced.Conn
	session *session
	secure  *secure
	leave   func() // set while it computes
	begun   bool
	plain   []byte // what came first, if that was not TLS
}

func (r *records) beginComputing() error {
	if r.leave = r.secure.computing.enter(r.RemoteAddr(), ReadTimeout); r.leave == nil {
		return net.ErrClosed
	}
	// A goroutine that is woken runs next, so a line of these would pass all others.
	runtime.Gosched()
	if r.Gone() { // its peer has tired of waiting
		return net.ErrClosed
	}
	r.session.port.admission.Reprieve(r.session.conn)
	return nil
}

// endComputing may be called at any time.
func (r *records) endComputing() {
	if r.leave != nil {
		r.leave()
		r.leave = nil
	}
}

func (r *records) Write(p []byte) (int, error) {
	r.endComputing()
	return r.Conn.Write(p)
}

// Read notes the size of TLS's buffer, which grows to hold the largest record and never shrinks.
func (r *records) Read(p []byte) (int, error) {
	if r.endComputing(); len(p) > admission.LightBuffer {
		r.session.weigh()
	}
	n, err := r.Conn.Read(p)
	if !r.begun && n > 0 {
		if r.begun = true; p[0] != handshakeRecord {
			r.plain = bytes.Clone(p[:n])
			return 0, http.ErrSchemeMismatch
		}
	}
	return n, err
}

// handshakeRecord is the first byte of every TLS connection.
const handshakeRecord = 22

// answerPlain answers a probe that came to a TLS port without TLS, and refuses anything else. A balancer's
// check would otherwise wait behind the handshakes of a failover, and so put a sound coordinator out.
func (w *session) answerPlain(start []byte) {
	w.Conn, w.busy = w.link, true
	line, _, _ := bytes.Cut(start, []byte("\r\n"))
	words := strings.Fields(string(line))
	if len(words) != 3 || !strings.HasPrefix(words[2], "HTTP/1.") {
		w.close()
		return
	}
	path, query, _ := strings.Cut(words[1], "?")
	// It is never admitted, and as its body counts as unread, the connection ends with the reply.
	x := &Exchange{session: w, arrived: time.Now(), dialect: &w.port.cfg.Dialect, Request: &http.Request{Method: words[0], URL: &url.URL{Path: path, RawQuery: query}}}
	if to, _ := w.port.find(x); to != nil && to.Probe {
		to.Serve(x, nil)
	} else {
		x.Finish(refusal.Invalid("request", "this port needs TLS, so use https; if a token was sent, replace it"))
	}
}
