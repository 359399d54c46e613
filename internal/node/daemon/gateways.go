package daemon

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/tokenfile"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/secret"
)

// LoadTokens reads a file of bearer tokens, one on each line. It leaves comments out.
func LoadTokens(path string) ([]string, error) {
	w := watcher{path: path}
	var text bytes.Buffer
	if _, err := w.read(&text); err != nil {
		return nil, err
	}
	return parseTokens(path, text.Bytes())
}

func parseTokens(path string, text []byte) ([]string, error) {
	tokens, err := tokenfile.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return tokens, nil
}

// gateways keeps the API's tokens in step with their files. A token is replaced
// because it has leaked, so a file that is missing or refused opens nothing.
type gateways struct {
	list    []*gateway
	holders map[string]config.Gateway // of each token that works
	changed bool                      // since the last round of the watchers
	log     *slog.Logger
	set     func([]apiserver.Bearer)
	clients atomic.Pointer[map[ident.Client]*secret.Client] // as last published
	asked   atomic.Bool                                     // the parties, about those
}

type gateway struct {
	config.Gateway
	client  *secret.Client
	watcher *watcher // of its tokens

	tokens     []string // as its file lists them
	unreadable error
	clash      error // a token that another file has too
}

func (g *gateway) fault() error { return cmp.Or(g.unreadable, g.clash) }

// CheckGateways fails if the gateways' files would stop a start.
func CheckGateways(cfg *config.Coordinator) error {
	_, err := loadGateways(cfg, slog.New(slog.DiscardHandler))
	return err
}

// keptThrough returns the tokens that get retry, and not denied, after a failure to read their file that says nothing of it.
func (g *gateway) keptThrough(err error) []string {
	if slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO}, func(passing error) bool { return errors.Is(err, passing) }) {
		return g.tokens
	}
	return nil
}

func loadGateways(cfg *config.Coordinator, log *slog.Logger) (*gateways, error) {
	gs := &gateways{log: log}
	for _, files := range cfg.AllGateways() {
		g, err := gs.add(files, nil)
		if err := cmp.Or(err, g.unreadable); err != nil {
			return nil, err
		}
	}
	gs.assign()
	for _, g := range gs.list {
		if g.clash != nil {
			return nil, g.clash
		}
	}
	return gs, nil
}

// add lists a gateway and reads its files. If its client's secret cannot be read,
// that is the error, and it keeps the secret that one of old had from that file.
func (gs *gateways) add(files config.Gateway, old []*gateway) (*gateway, error) {
	g := &gateway{Gateway: files}
	gs.list = append(gs.list, g)
	if i := slices.IndexFunc(old, func(o *gateway) bool { return o.Client == g.Client }); i >= 0 {
		g.client = old[i].client
	}
	g.tokens, g.unreadable = LoadTokens(g.TokenFile)
	return g, g.loadClient()
}

func (g *gateway) loadClient() error {
	if g.Client == "" {
		return nil
	}
	client, err := secret.LoadClient(g.Client)
	if err == nil {
		g.client = client
	}
	return err
}

// assign gives each token to a gateway whose file lists it. One that is in two files stays
// where it was until it is taken out there, so that it can be moved in either order.
func (gs *gateways) assign() {
	listers := map[string][]*gateway{}
	for _, g := range gs.list {
		g.clash = nil
		for _, token := range g.tokens {
			if !slices.Contains(listers[token], g) {
				listers[token] = append(listers[token], g)
			}
		}
	}
	holders := make(map[string]config.Gateway, len(listers))
	for token, all := range listers {
		if len(all) == 1 {
			holders[token] = all[0].Gateway
			continue
		}
		for i, g := range all {
			if held := gs.holders[token]; g.Client == held.Client && g.TokenFile == held.TokenFile && g.Tenant == held.Tenant {
				holders[token] = g.Gateway
			} else {
				g.clash = fmt.Errorf("%s and %s hold the same token; each client needs its own", all[(i+1)%len(all)].TokenFile, g.TokenFile)
			}
		}
	}
	gs.holders = holders
}

func (gs *gateways) holdClient() bool {
	return slices.ContainsFunc(gs.list, func(g *gateway) bool { return g.client != nil })
}

// serve calls set now, and whenever a watcher has seen a change.
func (gs *gateways) serve(set func([]apiserver.Bearer)) {
	gs.set = set
	gs.publish()
}

func (gs *gateways) publish() {
	var bearers []apiserver.Bearer
	for _, g := range gs.list {
		if g.Client != "" && g.client == nil {
			continue
		}
		for _, token := range g.tokens {
			if gs.holders[token] == g.Gateway {
				bearers = append(bearers, apiserver.Bearer{Token: token, Client: g.client, Tenant: apiserver.Tenant(g.Tenant), RateLimit: g.RateLimit, Unsure: g.unreadable != nil})
			}
		}
	}
	gs.set(bearers)
	gs.noteClients(bearers)
}

// relist takes up what a gateway's file lists.
func (gs *gateways) relist(g *gateway, tokens []string, unreadable error) error {
	if unreadable == nil && !slices.Equal(tokens, g.tokens) {
		gs.log.Info("reloaded tokens", "file", g.TokenFile, "count", len(tokens))
	}
	g.tokens, g.unreadable = tokens, unreadable
	gs.changed = true
	return unreadable
}

// settle puts the files' changes in force. Its cost grows with the clients, so it is done once for all that have changed.
func (gs *gateways) settle() {
	if !gs.changed {
		return
	}
	gs.changed = false
	gs.assign()
	gs.publish()
	for _, g := range gs.list {
		if g.watcher.refused.Load() != (g.fault() != nil) { // a clash has begun or ended
			g.watcher.report(gs.log, g.fault())
		}
	}
}

func (gs *gateways) watchers() (all []*watcher) {
	for _, g := range gs.list {
		g.watcher = &watcher{
			path: g.TokenFile,
			apply: func(text []byte) error {
				tokens, err := parseTokens(g.TokenFile, text)
				return gs.relist(g, tokens, err)
			},
			gone: func(err error) {
				if kept := g.keptThrough(err); g.unreadable == nil || len(kept) < len(g.tokens) {
					_ = gs.relist(g, kept, err)
				}
			},
		}
		all = append(all, g.watcher)
		if g.Client != "" {
			all = append(all, &watcher{path: g.Client, apply: func([]byte) error {
				gs.changed = true
				return g.loadClient()
			}})
		}
	}
	return all
}
