// Package freezes is a party's side of freezing keys (rule 36). It certifies owners' changes
// (steps.go), takes certified records in (intake.go), keeps them in a log (log.go), and
// fetches those that its peers and twins have (fetch.go), even if its cell was removed (cells.go),
// and those that coordinators have kept (coordinators.go).
//
// The table that signing reads has what the log has synced, and what the disk has refused. Only the first is acknowledged (rule 43).
//
// The files, in a party's data directory:
//
//   - policies/freezes.log (version 1): each freeze and thaw, with four parties' signatures. If lost
//     or damaged: fetched from a peer or a backup.
//   - policies/freezes.cursors (version 1 to 3): how far it has copied each peer's and coordinator's log of those, and where its own
//     then ended. If lost or damaged: they are read again.
//   - policies/freezes.listed (version 1): the revision up to which no freeze passed its cell over. If lost or
//     damaged: the last stored revision that lists the cell.
//   - policies/freezes.handed (version 1): the last revision under which a twin had every key. If lost or
//     damaged: once its cell is removed, it believes the only listed cell even if that is empty.
//   - frozen/*.seg (no version): the part of the table that does not fit in memory, which each start
//     writes anew. If lost or damaged: rebuilt from the log.
package freezes

import (
	"math/big"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// Config is what a Keeper needs. Its functions are called in steps.
type Config struct {
	Host    host.Host
	Disk    host.Disk
	Box     *seal.Box
	Self    ident.Peer
	Cluster ident.Cluster
	Binding frost.Binding
	Secret  *secret.Party
	Memory  int64 // that the table may take; the party certifies no target that would not fit

	// Cramped, unless nil, reports whether a longer log would take the disk space that signing needs.
	Cramped func() bool

	// Lost, unless nil, is an error while the party should wait for freezes that a table of that weight lacks.
	Lost func(weight uint64) error

	// Gate is nil while the party's policies may be old ones.
	Gate func() *policy.Gate
	// Revision is the latest of the party's own epoch, and SyncedRevision the number of the latest on its disk.
	Revision       func() *manifest.Manifest
	SyncedRevision func() uint64
	// LastListed is the number of the last revision that listed the party's cell before this start, as far as its disk shows.
	LastListed func() uint64
	// Unfilled reports whether the party has no key, though another cell may.
	Unfilled func() bool
	// TwinWholeAt is the latest revision under which it has seen a twin have every key, since it started.
	TwinWholeAt func() uint64
	// Linked is the peers and twins.
	Linked func() []ident.Peer
	// Latest is the furthest epoch that the party has a manifest of, and Succeeded whether it was ever shown a successor.
	Latest    func() *manifest.Manifest
	Succeeded func() bool
	// Strangers passes done a bit for each key that the party does not hold in the group, and whether it is sure of the first.
	Strangers func(group string, keys []ident.Key, done func(lacked *big.Int, sure bool))
	// Audit syncs events to the audit record.
	Audit func(done func(error), happened ...event.Event)
	// Announce tells the peers where the log ends, and the table's weight.
	Announce func(head ident.Edition, weight uint64)
	// Damaged raises the alarm for a file.
	Damaged func(name string)
}

// Keeper is a party's freezes. Its methods are steps.
type Keeper struct {
	cfg Config
	// Table is safe to read in jobs.
	Table *Table

	log       log // as it was after the last write
	announced ident.Edition

	intake
	fetching
	checking
	compacting
	serving
	pacing
	membership
	coordinators
}

// Open reads the party's freezes. It blocks. What is damaged comes back from its peers.
func Open(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, log: newLog(cfg.Disk, cfg.Box)}
	sweep(cfg.Disk, remainsDir)
	k.Table = newTable(&k.cfg, tableDir)
	k.charged = map[ident.Peer]int{}
	k.paidUntil = map[account]time.Duration{}
	k.level = map[ident.Peer]bool{}
	k.carried = map[ident.Peer]carriages{}
	k.calls = map[wire.Ticket]call{}
	k.openCoordinators()
	k.loadListed()
	saved := k.loadCursors()
	damaged, err := k.log.loadEach(func(ch *freeze.Change, encoded []byte) {
		k.covered.add(encoded)
		k.Table.Apply(ch)
		if k.log.end == saved.end {
			k.cursors = saved.cursors
		}
	})
	k.unsaved = damaged > 0 || k.log.end != saved.end
	if damaged > 0 || err != nil {
		cfg.Host.Log().Warn("part of the log of freezes is unreadable; peers will be asked for it", "bytes", damaged, "err", err)
	}
	if k.Tick(); k.log.unsynced {
		k.keep(nil, func(error) {}) // a failure is tried again with the next record
	}
	return k
}

func (k *Keeper) announce() {
	if k.announced != k.log.head {
		k.announced = k.log.head
		k.cfg.Announce(k.announced, k.Table.Weight())
	}
}

// Tick should be called many times a second.
func (k *Keeper) Tick() {
	k.announce()
	k.followRevisions()
	for _, s := range k.sources {
		k.fetch(s)
	}
	k.followEpochs()
	k.reader.Advance()
	k.saveCursors()
	k.check()
	k.work()
}

// Synced reports whether the table has nothing that a power cut could take from the log.
func (k *Keeper) Synced() bool { return !k.log.unsynced && len(k.unwritten) == 0 }

// Memory is the most that the freezes take.
func (k *Keeper) Memory() int64 { return min(k.Table.Memory(), k.cfg.Memory) }

// Receive reports whether the message is for the keeper alone.
func (k *Keeper) Receive(from ident.Peer, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.FreezeCall:
		k.serve(from, m)
		return true
	case *wire.FreezeReply:
		k.reader.Receive(from, m)
		k.takePage(from, m)
		k.takeClaims(from, m)
		k.endCall(from, m)
		return true
	case *wire.Listing:
		k.takeListing(from, m)
	}
	return false
}
