//go:build !profile

package daemon

import "net/http"

func addProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "profiles show secrets, so only a build from `make profile` serves them", http.StatusNotFound)
	})
}
