package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"unicode"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/secret"
)

const minToken = 16

// LoadTokens reads a file of bearer tokens, one on each line. It leaves comments out.
func LoadTokens(path string) ([]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var tokens []string
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\uFEFF")) {
		if token := strings.TrimSpace(line); !isComment(token) {
			tokens = append(tokens, token)
		}
	}
	if len(tokens) == 0 || slices.ContainsFunc(tokens, func(token string) bool {
		return len(token) < minToken || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })
	}) {
		return nil, fmt.Errorf("%s: a token is one word of %d or more ASCII characters, on a line of its own that is not a comment; try `openssl rand -hex 32`", path, minToken)
	}
	return tokens, nil
}

// isComment reports whether a line is blank, a ruler, or commented out in any usual way.
// Whoever puts a mark before a leaked token means it to be dead.
func isComment(line string) bool {
	return !strings.ContainsFunc(line, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) ||
		slices.ContainsFunc([]string{"#", ";", "//", "--"}, func(mark string) bool { return strings.HasPrefix(line, mark) })
}

// gateways keeps the API's tokens in step with their files. A token is replaced
// because it has leaked, so a file that is missing or refused opens nothing.
type gateways struct {
	list []*gateway
	log  *slog.Logger
	set  func([]apiserver.Bearer)
}

type gateway struct {
	config.Gateway
	client *secret.Client
	tokens []string
}

func loadGateways(cfg *config.Coordinator, log *slog.Logger) (*gateways, error) {
	gs := &gateways{log: log}
	for _, files := range cfg.AllGateways() {
		g := &gateway{Gateway: files}
		gs.list = append(gs.list, g)
		if err := g.loadClient(); err != nil {
			return nil, err
		}
		if err := gs.loadTokens(g); err != nil {
			return nil, err
		}
	}
	return gs, nil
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

func (gs *gateways) loadTokens(g *gateway) error {
	g.tokens = nil
	tokens, err := LoadTokens(g.TokenFile)
	for _, other := range gs.list {
		if slices.ContainsFunc(tokens, func(token string) bool { return slices.Contains(other.tokens, token) }) {
			return fmt.Errorf("%s and %s hold the same token; each client needs its own", other.TokenFile, g.TokenFile)
		}
	}
	g.tokens = tokens
	return err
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
		for _, token := range g.tokens {
			bearers = append(bearers, apiserver.Bearer{Token: token, Client: g.client})
		}
	}
	gs.set(bearers)
}

func (gs *gateways) watchers() (all []*watcher) {
	for _, g := range gs.list {
		reload := func([]byte) error {
			defer gs.publish()
			before := g.tokens
			err := gs.loadTokens(g)
			if err == nil && !slices.Equal(before, g.tokens) {
				gs.log.Info("reloaded tokens", "file", g.TokenFile, "count", len(g.tokens))
			}
			return err
		}
		all = append(all, &watcher{path: g.TokenFile, apply: reload, gone: func() { _ = reload(nil) }})
		if g.Client != "" {
			all = append(all, &watcher{path: g.Client, apply: func([]byte) error {
				defer gs.publish()
				return g.loadClient()
			}})
		}
	}
	return all
}
