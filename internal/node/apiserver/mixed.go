package apiserver

import (
	"context"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"keelway.example/oncesig/internal/host/console"
)

// A proxy such as Traefik sends JSON and gRPC down one HTTP/2 connection, and
// gRPC's own server takes only gRPC. So net/http serves such a connection, and
// passes its gRPC calls through a pipe to that server, where the usual bounds hold.

type mixedKey struct{}

// mixedConn is the state of one such connection.
type mixedConn struct {
	conn *conn
	grpc *httputil.ReverseProxy
}

func (s *Server) newMixed(errors *log.Logger) *http.Server {
	var h2c http.Protocols // TLS has been undone already
	h2c.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols: &h2c, ErrorLog: errors,
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxCallsPerConn, MaxReadFrameSize: 16 << 10, WriteByteTimeout: readTimeout},
		ConnContext: func(ctx context.Context, outer net.Conn) context.Context {
			c := outer.(*wire).conn
			return context.WithValue(ctx, mixedKey{}, mixedConn{c, &httputil.ReverseProxy{
				Rewrite:  func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", "pipe" },
				ErrorLog: errors,
				Transport: &http.Transport{
					Protocols: &h2c, DisableCompression: true, MaxConnsPerHost: 1, IdleConnTimeout: grace,
					DialContext: func(context.Context, string, string) (net.Conn, error) { return s.pipe(c) },
				},
			}})
		},
		Handler: http.HandlerFunc(s.serveMixed),
	}
}

// pipe connects to the gRPC server on a connection's account. Both ends write
// first, so net.Pipe, which has no buffer, would not do.
func (s *Server) pipe(c *conn) (net.Conn, error) {
	l := bufconn.Listen(2 * freeBytes)
	go func() {
		if far, err := l.Accept(); err == nil {
			s.toGRPC.give(newMeter(far, c))
		}
	}()
	return l.Dial()
}

func (s *Server) serveMixed(w http.ResponseWriter, r *http.Request) {
	m := r.Context().Value(mixedKey{}).(mixedConn)
	if strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		m.grpc.ServeHTTP(w, r)
		return
	}
	defer console.EndOnPanic()
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout)) // HTTP/2 supports it
	s.router.serve(m.conn, patientWriter{w}, r)
}

// patientWriter gives a client readTimeout to take its reply, however long that took to make.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(readTimeout))
	return w.ResponseWriter.Write(p)
}
