package connections

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"keelway.example/oncesig/internal/node/apiserver/admission"
)

// A proxy such as Traefik offers both HTTP/2 and HTTP/1.1, and sends everything by
// whichever is chosen. HTTP/1.1 is, since JSON is far cheaper there. So gRPC calls
// may come in chunks over HTTP/1.1. They are passed through a pipe to the gRPC
// server, where the usual checks and bounds hold.

func isGRPC(r *http.Request) bool {
	return r.Method == http.MethodPost && r.ProtoAtLeast(1, 1) && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

// tunnel serves one such call, and reports whether another may follow.
func (w *session) tunnel(r *http.Request) bool {
	if w.pipe == nil {
		w.pipe = &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, DialContext: w.dialGRPC}
		// A reply that is not taken then stays with the gRPC server, on its call's account.
		w.pipe.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 8 * admission.FreeBytes}
		w.pipe.Protocols.SetUnencryptedHTTP2(true)
		w.charge()
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var watching sync.WaitGroup
	shared := &sharedReader{Reader: r.Body, ended: func() {
		watching.Go(func() {
			w.awaitHangUp()
			cancel()
		})
	}}
	defer func() {
		_ = w.SetReadDeadline(time.Now())
		shared.stop()
		watching.Wait()
	}()
	in := &body{Reader: shared}
	r.URL.Scheme, r.URL.Host, r.RequestURI, r.Body = "http", "pipe", "", in
	response, err := w.pipe.RoundTrip(r.WithContext(ctx))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if writeChunked(w, response) != nil {
		return false
	}
	// A refusal may come before its request has. Closing on a proxy that still writes would lose it.
	_ = w.SetReadDeadline(time.Now().Add(linger))
	_, _ = io.Copy(io.Discard, in)
	return in.done.Load() && !r.Close && w.port.closing.Err() == nil
}

// awaitHangUp returns when reading fails, or when the buffer is full of later requests, which it leaves there.
// Without it, a call that has nothing to write would outlast its connection.
func (w *session) awaitHangUp() {
	for {
		if _, err := w.in.Peek(w.in.Buffered() + 1); err != nil {
			return
		}
	}
}

// sharedReader may still be read by the pipe's transport when tunnel drains it.
type sharedReader struct {
	io.Reader // nil once it has left the connection alone
	ended     func()
	mu        sync.Mutex
}

func (r *sharedReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Reader == nil {
		return 0, io.EOF
	}
	n, err := r.Reader.Read(p)
	if err == io.EOF {
		r.Reader = nil
		r.ended()
	}
	return n, err
}

// stop leaves the connection to its turn's owner.
func (r *sharedReader) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Reader = nil
}

// writeChunked sends a response on as it comes, with its trailers.
func writeChunked(w *session, response *http.Response) error {
	out := bufio.NewWriterSize(w, admission.FreeBytes)
	flush := func() error {
		_ = w.SetWriteDeadline(time.Now().Add(ReadTimeout))
		return out.Flush()
	}
	// A buffered writer's errors come back from Flush.
	fmt.Fprintf(out, "HTTP/1.1 %s\r\n", response.Status)
	_ = response.Header.Write(out)
	if response.ContentLength == 0 { // a status alone, which a proxy must pass on as one frame
		_, _ = out.WriteString("Content-Length: 0\r\n\r\n")
		return flush()
	}
	_, _ = out.WriteString("Transfer-Encoding: chunked\r\n\r\n")
	chunks, piece := httputil.NewChunkedWriter(out), make([]byte, admission.FreeBytes-16)
	for {
		if err := flush(); err != nil {
			return err
		}
		n, err := response.Body.Read(piece)
		if _, _ = chunks.Write(piece[:n]); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
	}
	_, _ = chunks.Close(), response.Trailer.Write(out)
	_, _ = out.WriteString("\r\n")
	return flush()
}

// dialGRPC connects to the gRPC server on a connection's account. Both ends write
// first, so net.Pipe, which has no buffer, would not do.
func (w *session) dialGRPC(context.Context, string, string) (net.Conn, error) {
	l := bufconn.Listen(2 * admission.FreeBytes)
	go func() {
		if far, err := l.Accept(); err == nil {
			w.port.toGRPC.give(newMeter(far, w))
		}
	}()
	near, err := l.Dial()
	w.near.Store(&near)
	return near, err
}
