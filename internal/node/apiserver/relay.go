package apiserver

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

	"keelway.example/oncesig/internal/protocol/service"
)

// A proxy such as Traefik offers both HTTP/2 and HTTP/1.1, and sends everything by
// whichever is chosen. HTTP/1.1 is, since JSON is far cheaper there. So gRPC calls
// may come in chunks over HTTP/1.1. They are passed through a pipe to the gRPC
// server, where the usual checks and bounds hold.

func isGRPC(r *http.Request) bool {
	return r.ProtoAtLeast(1, 1) && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

// relay serves one such call, and reports whether another may follow.
func (s *Server) relay(w *wire, r *http.Request) bool {
	if w.pipe == nil {
		if !s.door.reprice(w.conn, relayCost) {
			return refuseRelay(w, refuse(service.Retry, tooManyConns))
		}
		w.pipe = &http.Transport{
			Protocols: new(http.Protocols), DisableCompression: true,
			DialContext: func(context.Context, string, string) (net.Conn, error) { return s.dialGRPC(w.conn) },
		}
		w.pipe.Protocols.SetUnencryptedHTTP2(true)
	}
	_ = w.SetDeadline(time.Time{}) // the gRPC server has its own
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	in := &body{Reader: &sharedReader{Reader: r.Body}}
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
	return in.done.Load() && !r.Close && s.closing.Err() == nil
}

// sharedReader may still be read by the pipe's transport when relay drains it.
type sharedReader struct {
	io.Reader
	mu sync.Mutex
}

func (r *sharedReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Reader.Read(p)
}

func refuseRelay(w *wire, no *refusal) bool {
	header := http.Header{"Content-Type": {"application/grpc"}, "Grpc-Status": {fmt.Sprint(int(no.grpc))}, "Grpc-Message": {no.Error()}}
	_ = writeChunked(w, &http.Response{Status: "200 OK", Header: header}) // the connection ends either way
	return false
}

// writeChunked sends a response on as it comes, with its trailers.
func writeChunked(w *wire, response *http.Response) error {
	out := bufio.NewWriterSize(w, freeBytes)
	flush := func() error {
		_ = w.SetWriteDeadline(time.Now().Add(readTimeout))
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
	chunks, piece := httputil.NewChunkedWriter(out), make([]byte, freeBytes-16)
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
func (s *Server) dialGRPC(c *conn) (net.Conn, error) {
	l := bufconn.Listen(2 * freeBytes)
	go func() {
		if far, err := l.Accept(); err == nil {
			s.toGRPC.give(newMeter(far, c))
		}
	}()
	near, err := l.Dial()
	c.near.Store(&near)
	return near, err
}
