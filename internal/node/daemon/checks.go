package daemon

import (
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
	"keelway.example/oncesig/internal/coordinator/router"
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
	// firstStandingPeriod takes its place until they have answered.
	firstStandingPeriod = 50 * time.Millisecond
)

// GatewayChecks is what would stop a running gateway's callers, though it is ready.
type GatewayChecks struct {
	Number   uint16   `json:"number,omitempty"`
	Refusing bool     `json:"refusing,omitempty"` // one of its files, as it now is
	Jobs     string   `json:"jobs,omitempty"`     // why its store is failing
	Note     string   `json:"note,omitempty"`     // why its keys_note is
	Denied   []string `json:"denied,omitempty"`   // its clients that the parties refuse
	Unheard  []string `json:"unheard,omitempty"`  // those on which they gave no word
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

// watchStanding tells the server whether the parties refuse all of its clients, until ctx ends. The server
// takes that to be so until they have answered, or a restart would make a revoked gateway pass for a sound one.
func (gs *gateways) watchStanding(ctx context.Context, server *apiserver.Server, parties *router.Epochs) {
	var served ident.Client
	for range loop.Beats(ctx, firstStandingPeriod) {
		wasReady := parties.Ready()
		heard := gs.askStanding(ctx, server, &served)
		if heard || wasReady {
			gs.asked.Store(true)
		}
		if heard {
			break
		}
	}
	for range loop.Beats(ctx, standingPeriod) {
		gs.askStanding(ctx, server, &served)
		clients := slices.Collect(maps.Keys(*gs.clients.Load()))
		server.SetRoomless(len(clients) > 0 && len(slices.DeleteFunc(clients, parties.NoRoomFor)) == 0)
	}
}

// askStanding reports whether the parties have answered. It begins with the client that they last served, so one question usually does.
func (gs *gateways) askStanding(ctx context.Context, server *apiserver.Server, served *ident.Client) (heard bool) {
	clients := *gs.clients.Load()
	var err error
	for _, id := range slices.AppendSeq([]ident.Client{*served}, maps.Keys(clients)) {
		if clients[id] == nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, checksWait)
		err = server.CheckClient(asking, clients[id])
		if cancel(); !isDenied(err) {
			*served = id
			break
		}
	}
	if heard = err == nil || isDenied(err); heard {
		server.SetRevoked(err != nil)
	}
	return heard
}

// unasked keeps a gateway from calling itself ready before its API does.
func (gs *gateways) unasked() string {
	if gs.asked.Load() {
		return ""
	}
	return "it has yet to ask the parties about its clients"
}

func (gs *gateways) checks(number uint16, refusing func() bool, note *seen.Note, server *apiserver.Server, store jobs.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		clients := gs.clients.Load()
		if clients == nil {
			http.Error(w, "it is starting", http.StatusServiceUnavailable)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), checksWait)
		defer cancel()
		found := GatewayChecks{Number: number, Refusing: refusing()}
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
