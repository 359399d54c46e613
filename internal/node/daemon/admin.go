package daemon

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"keelway.example/oncesig/internal/node/config"
)

// admin is what a node tells its own operator.
type admin[Status any] struct {
	status  func() Status
	unready func() string // the reason, or empty
	metrics http.Handler
	drain   func() <-chan struct{} // nil for a coordinator
}

// serve listens on address, if there is one, until stop is called.
func (a admin[Status]) serve(address string) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("admin: %w", err)
	}
	server := &http.Server{Handler: localOnly(a.routes()), ReadHeaderTimeout: 5 * time.Second}
	go server.Serve(l) //nolint:errcheck // it ends only when stopped
	return func() { server.Close() }, nil
}

func (a admin[Status]) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", a.metrics)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(a.status()) // fails only if the caller has gone
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if reason := a.unready(); reason != "" {
			http.Error(w, reason, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	if a.drain != nil {
		mux.HandleFunc("POST /drain", func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-a.drain():
				fmt.Fprintln(w, "drained")
			case <-r.Context().Done():
			}
		})
	}
	return mux
}

// localOnly keeps out web pages open on the same machine, whether they post
// across origins or point a name of their own at the loopback address.
func localOnly(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !config.Loopback(r.Host) && !config.Loopback(r.Host+":80") {
			http.Error(w, "the admin listener answers only to a loopback address or localhost", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
