package daemon

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"keelway.example/oncesig/internal/node/config"
)

// Callers are not authenticated, so they must not be able to use up the node's descriptors.
const (
	maxCallers = 256
	callerWait = 5 * time.Second
	callerIdle = 30 * time.Second
)

// admin is what a node tells its own operator.
type admin[Status any] struct {
	status  func() Status
	unready func() string // the reason, or empty
	metrics http.Handler
	drain   func() <-chan error  // nil for a coordinator
	keys    func() <-chan Status // likewise; it asks the other parties first
	export  http.HandlerFunc     // likewise nil
	checks  http.HandlerFunc     // nil for a party
}

// serve listens on the addresses that cfg has, until stop is called.
func (a admin[Status]) serve(cfg *config.Node) (stop func(), err error) {
	stopAdmin, err := serveHTTP(cfg.Admin, localOnly(a.routes()))
	if err != nil {
		return nil, fmt.Errorf("admin: %w", err)
	}
	stopMonitor, err := serveHTTP(cfg.Monitor, a.probes())
	if err != nil {
		stopAdmin()
		return nil, fmt.Errorf("monitor: %w", err)
	}
	return func() { stopAdmin(); stopMonitor() }, nil
}

func serveHTTP(address string, handler http.Handler) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	l, err := listen(address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: handler, ReadTimeout: callerWait, IdleTimeout: callerIdle, MaxHeaderBytes: 8 << 10}
	go server.Serve(netutil.LimitListener(l, min(maxCallers, descriptors()/8))) //nolint:errcheck // it ends only when stopped
	return func() { server.Close() }, nil
}

// stepping answers for a handler that needs a step, if steps do not run.
func stepping(next http.HandlerFunc) http.HandlerFunc {
	bounded := http.TimeoutHandler(next, stuckAfter+2*pulsePeriod, stuckReason)
	return func(w http.ResponseWriter, r *http.Request) {
		if stuck() {
			http.Error(w, stuckReason, http.StatusServiceUnavailable)
			return
		}
		bounded.ServeHTTP(w, r)
	}
}

// probes change nothing, so they may be served off loopback.
func (a admin[Status]) probes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", stepping(a.metrics.ServeHTTP))
	mux.Handle("GET /livez", stepping(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") }))
	mux.Handle("GET /readyz", stepping(func(w http.ResponseWriter, _ *http.Request) {
		if reason := a.unready(); reason != "" {
			http.Error(w, reason, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}))
	return mux
}

func (a admin[Status]) routes() *http.ServeMux {
	mux := a.probes()
	addProfiles(mux)
	mux.Handle("GET /status", stepping(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(a.status()) // fails only if the caller has gone
	}))
	if a.keys != nil {
		mux.HandleFunc("GET /keys", func(w http.ResponseWriter, r *http.Request) {
			select {
			case s := <-a.keys():
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(s) // likewise
			case <-r.Context().Done():
			}
		})
	}
	if a.checks != nil {
		mux.Handle("GET /checks", a.checks)
	}
	if a.export != nil {
		mux.Handle("POST /export/{consent}", a.export)
	}
	if a.drain != nil {
		mux.HandleFunc("POST /drain", ownerOnly(func(w http.ResponseWriter, r *http.Request) {
			select {
			case err := <-a.drain():
				if err != nil {
					http.Error(w, "not drained: "+err.Error(), http.StatusServiceUnavailable)
					return
				}
				fmt.Fprintln(w, "drained")
			case <-r.Context().Done():
			}
		}))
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
