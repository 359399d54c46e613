package freezes

import (
	"cmp"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/freeze"
)

const (
	// The log is read again after checkEvery, and as long again for each checkBytes of it.
	checkEvery, checkBytes = time.Second, 1 << 20
	refreshWait            = time.Second // a party may be 700 ms away
)

// checking finds out whether the log still has what the table does, since the table would hide a loss until the next start.
type checking struct {
	rereading         bool
	checkAt           time.Duration
	readErr, writeErr error
	damaged           bool // and the intake has yet to see what is left
	// remains is what a damaged log has, until peers have given back the rest.
	remains *Table

	rebuildAt time.Duration
	hadWeight uint64 // before the table was last built again
}

// Unstored says why the disk may not have every freeze and thaw (rule 37).
func (k *Keeper) Unstored() []status.Gap {
	switch {
	case k.writeErr != nil:
		return status.Unwritten(status.Freezes, k.writeErr)
	case k.readErr != nil:
		return status.Unread(status.Freezes, k.readErr)
	case k.unsure() != nil:
		return []status.Gap{{Of: status.Freezes, State: status.Lost, Cause: k.unsure().Error()}}
	case k.damaged || k.remains != nil:
		return []status.Gap{{Of: status.Freezes, State: status.Lost, Cause: "it has lost freezes from " + logName + ", and no peer has given them back (docs/runbook.md#storage_damaged)"}}
	}
	var unheard []int
	for p := range k.Unheard().All() {
		unheard = append(unheard, int(p))
	}
	// An epoch with a successor leaves them to the handover, which knows those that are lost for good.
	if k.CaughtUp() && (len(unheard) == 0 || k.cfg.Succeeded()) {
		return nil
	}
	return Behind(unheard...)
}

// Unheard is the peers whose whole logs the party has not had since it started.
func (k *Keeper) Unheard() (peers ident.PartySet) {
	for p := range k.cfg.Cluster.Everyone().Without(k.cfg.Self.Party).All() {
		if !k.level[ident.Peer{Cell: k.cfg.Self.Cell, Party: p}] {
			peers = peers.With(p)
		}
	}
	return peers
}

// Behind is the gap of a party that has not heard enough of its peers' freezes.
func Behind(peers ...int) []status.Gap {
	return []status.Gap{{Of: status.Freezes, State: status.Copying, From: peers, Cause: "it is still copying freezes"}}
}

// Refresh passes done whether the party has synced the logs of t-1 peers as they were after the call, and so every change that was done by then.
func (k *Keeper) Refresh(done func(level bool)) {
	var level ident.PartySet
	end := func(level bool) {
		done(level)
		done = func(bool) {}
	}
	for _, s := range k.sources {
		if s.Cell != k.cfg.Self.Cell || s.Party == k.cfg.Self.Party {
			continue
		}
		k.await(s, func() {
			if level = level.With(s.Party); level.Len() == k.cfg.Cluster.Threshold-1 {
				end(true)
			}
		})
	}
	k.cfg.Host.After(refreshWait, func() { end(false) })
}

// logged is what the log has.
func (k *Keeper) logged() *Table { return cmp.Or(k.remains, k.Table) }

func (k *Keeper) check() {
	if k.rereading || k.damaged || k.cfg.Host.Now() < k.checkAt || k.log.records == 0 && k.writeErr == nil {
		return
	}
	k.rereading = true
	if k.writeErr != nil { // no other write may come to show that the fault is over
		k.keep(nil, func(error) {})
	}
	synced, steady := k.log, k.steady()
	var sound int
	var readErr error
	k.cfg.Host.Work(host.IO, func() {
		_, readErr = new(pages.Reader).Scan(synced.disk, synced.file, synced.size, 0, func(int64, []byte) error {
			sound++
			return nil
		})
	}, func() {
		k.rereading = false
		k.checkAt = k.cfg.Host.Now() + checkEvery*time.Duration(1+synced.size/checkBytes)
		if !steady() {
			k.damaged = k.damaged || !k.busy && k.rewrites%2 == 1 // neither compacting nor loading it has worked
			return
		}
		k.readErr = pages.Failure(readErr)
		if k.readErr == nil && sound < synced.records || k.remains != nil && k.remains.Err() != nil {
			k.damaged = true
			k.cfg.Damaged(logName)
			k.work()
		}
	})
}

// reload is a turn of the intake. It sees what is left of a damaged log, and reads the peers' logs again for the rest.
func (k *Keeper) reload() {
	k.busy = true
	left := newLog(k.cfg.Disk, k.cfg.Box)
	var remains *Table
	var err error
	var whole bool
	k.cfg.Host.Work(host.IO, func() {
		remains = newTable(&k.cfg, remainsDir)
		_, err = left.load(func(ch *freeze.Change) {
			if !k.Table.Lacks(ch) { // or else a failed write has left it, and it may not be synced
				remains.Apply(ch)
			}
		})
		whole = k.coveredBy(remains)
	}, func() {
		k.busy, k.damaged, k.readErr = false, false, err
		if err == nil {
			k.loaded(left)
			if k.remains = remains; whole {
				k.remains = nil
			}
			k.fetchAgain()
		}
		k.work()
	})
}

func (k *Keeper) loaded(l log) {
	k.log = l
	k.rewrites += k.rewrites % 2
}

func (k *Keeper) fetchAgain() {
	k.cursors, k.covered = nil, names{}
	k.reader.Restart()
	for i, s := range k.sources { // anew, so that no page that is under way moves a cursor
		k.sources[i] = &source{Peer: s.Peer, head: s.head, listed: s.listed, ahead: s.ahead}
	}
}

// coveredBy reports whether a table has all that the party's does. It belongs in a job of the intake.
func (k *Keeper) coveredBy(t *Table) bool {
	return t == k.Table || t.Weight() >= k.Table.Weight() && k.Table.Beyond(&t.Table) == 0 && k.Table.Err() == nil
}
