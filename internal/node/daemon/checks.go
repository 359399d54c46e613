package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	checksWait    = 900 * time.Millisecond
	clientsAtOnce = 32
	// standingPeriod is how often a gateway asks whether the parties still serve any of its clients.
	standingPeriod = 2 * time.Second
)

// GatewayChecks is what would stop a running gateway's callers, though it is ready.
type GatewayChecks struct {
	Jobs    string   `json:"jobs,omitempty"`    // why its store is failing
	Note    string   `json:"note,omitempty"`    // why its keys_note is
	Denied  []string `json:"denied,omitempty"`  // its clients that the parties refuse
	Unheard []string `json:"unheard,omitempty"` // those on which they gave no word
}

// noteClients logs each client that is new since the start, so that its owner knows when the old one may be revoked.
func (gs *gateways) noteClients(bearers []apiserver.Bearer) {
	clients := map[ident.Client]*secret.Client{}
	for _, b := range bearers {
		if b.Client != nil {
			clients[b.Client.ID()] = b.Client
		}
	}
	before := gs.clients.Swap(&clients)
	for id := range clients {
		if before != nil && (*before)[id] == nil {
			gs.log.Info("took up a client's secret", "client", id)
		}
	}
}

func isDenied(err error) bool {
	no, ok := errors.AsType[*service.Refusal](err)
	return ok && no.Code == service.Denied
}

// watchStanding tells the server whether the parties refuse all of its clients, until ctx ends.
func (gs *gateways) watchStanding(ctx context.Context, server *apiserver.Server) {
	var served ident.Client // is asked about first, so that one question usually does
	for range loop.Beats(ctx, standingPeriod) {
		clients := *cmp.Or(gs.clients.Load(), new(map[ident.Client]*secret.Client))
		var err error
		for _, id := range slices.AppendSeq([]ident.Client{served}, maps.Keys(clients)) {
			if clients[id] == nil {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, checksWait)
			err = server.CheckClient(asking, clients[id])
			if cancel(); !isDenied(err) {
				served = id
				break
			}
		}
		if err == nil || isDenied(err) {
			server.SetRevoked(err != nil)
		}
	}
}

func (gs *gateways) checks(note *seen.Note, server *apiserver.Server, store jobs.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		clients := gs.clients.Load()
		if clients == nil {
			http.Error(w, "it is starting", http.StatusServiceUnavailable)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), checksWait)
		defer cancel()
		var found GatewayChecks
		if err := note.Err(); err != nil {
			found.Note = err.Error()
		}
		var mu sync.Mutex
		var asking errgroup.Group
		asking.SetLimit(clientsAtOnce)
		for id, client := range *clients {
			asking.Go(func() error {
				err := server.CheckClient(ctx, client)
				mu.Lock()
				defer mu.Unlock()
				if isDenied(err) {
					found.Denied = append(found.Denied, id.String())
				} else if err != nil {
					found.Unheard = append(found.Unheard, id.String())
				}
				return nil
			})
		}
		_ = asking.Wait() // none fails
		if store != nil {
			if err := store.Failing(); err != nil {
				found.Jobs = err.Error()
			}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(found) // fails only if the caller has gone
	}
}
