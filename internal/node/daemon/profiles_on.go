//go:build profile

package daemon

import (
	"net/http"
	"net/http/pprof"
)

// addProfiles gives secrets away: a goroutine profile prints words off the stacks.
func addProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
