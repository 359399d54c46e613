package keys

import (
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
)

// If its index turns out damaged, a party loads its keys again, much as a restart would. It takes no more messages
// about keys, waits until all that it had begun has ended, and then builds the index anew from the logs.

// counted is a host that knows how many jobs and timers are under way.
type counted struct {
	host.Host
	underway int
}

func (h *counted) Work(class host.Class, job, done func()) { h.Host.Work(class, job, h.count(done)) }

func (h *counted) After(d time.Duration, f func()) { h.Host.After(d, h.count(f)) }

func (h *counted) count(step func()) func() {
	h.underway++
	return func() {
		h.underway--
		step()
	}
}

func (k *Holder) reload() {
	k.copier.Advance()
	if k.host.underway > 0 {
		return
	}
	k.maker.AbandonAll()
	known := k.store.Former()
	var st *store.Store
	var clashes []store.Name
	loaded := false
	k.host.Work(host.IO, func() {
		st = k.openStore(known, func(labels []store.Name) {
			clashes = labels
			if loaded {
				k.clashed(labels)
			}
		})
	}, func() {
		loaded = true
		if clashes != nil {
			k.clashed(clashes)
		}
		former := k.succession
		peers := k.copier.Peers()
		k.edition++
		k.use(st)
		k.succession.Continue(former)
		for _, peer := range peers {
			k.copier.LinkUp(peer)
		}
	})
}
