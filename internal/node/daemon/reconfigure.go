package daemon

import (
	"errors"
	"reflect"
	"slices"

	"keelway.example/oncesig/internal/node/config"
)

var errNeedsRestart = errors.New("more has changed than the gateway's clients, and that needs a restart")

// watchConfig follows the clients that the configuration at path lists, and their files. It takes nothing
// from a file in which more has changed, since a new namespace may be meant for a new job store.
func (gs *gateways) watchConfig(path string, started config.Coordinator) *watcher {
	w := &watcher{path: path, settle: gs.settle}
	w.named.Store(new(gs.watchers()))
	w.apply = func([]byte) error {
		var cfg config.Coordinator
		if err := config.Load(path, &cfg); err != nil {
			return err
		}
		if !reflect.DeepEqual(cfg.WithoutGateways(), started.WithoutGateways()) {
			return errNeedsRestart
		}
		if !slices.EqualFunc(gs.list, cfg.AllGateways(), func(g *gateway, next config.Gateway) bool { return g.Gateway == next }) {
			gs.replace(cfg.AllGateways())
			w.named.Store(new(gs.watchers()))
		}
		return nil
	}
	return w
}

// replace leaves it to each file's watcher to report a fault, and to take the file up once that is mended.
func (gs *gateways) replace(all []config.Gateway) {
	old := gs.list
	gs.list = nil
	for _, files := range all {
		_, _ = gs.add(files, old)
	}
	gs.assign()
	gs.publish()
	gs.log.Info("reloaded the gateway's clients", "count", len(all))
}
