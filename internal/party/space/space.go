// Package space shares a party's disk between its journal and its results, and
// says when either cannot keep what it should.
//
// short_retention is raised when signatures will last less than retention, and fill a quarter of their
// room.
//
// When another program fills the volume, a party stops deleting its records when it is down to 1 GiB,
// or to a sixteenth of the volume if that is less. A party that holds less than that grows into the
// margin. So a volume that parties share needs that much room for each of them.
//
// By default, over 20 s of 30,000 signatures a second can wait in memory. Once 32 MiB of messages
// wait, those over 2 KiB are not stored, and short_retention says so. Their signatures are.
//
// A whole new data directory raises only rolled_back, and only while some node remembers the old one.
//
// Parties that share a volume settle on equal parts, and the reserve of nonces and the keys stop growing
// before they would take the margin.
//
// Half of the room is guaranteed to journal records that were never exported. export_overdue is raised
// when they fill half of that.
package space

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/status"
)

// NoQuota leaves a size to the disk alone.
const NoQuota = 1 << 62

const (
	period = 500 * time.Millisecond
	// With less than this free, and nothing more to give up, a party takes no new work.
	lastBytes = 64 << 20
	lastFiles = 64
)

// margin is left to the party's other files, and to what is written between two looks.
func margin(v host.Volume) int64 { return min(v.Size/20, 1<<30) }

// intoMargin reports whether something has eaten well into it.
func intoMargin(v host.Volume) bool { return v.Free < margin(v)/3*2 }

// floor is what a party never deletes below, whatever else fills the volume. If it has
// no space to grow to that, it stands aside.
func floor(v host.Volume) int64 { return min(v.Size/16, 1<<30) }

// Budget is how much of a volume a party may use for its journal and results, which
// now take used bytes of it: nine tenths of that and of what is free. Parties that
// share a volume thus settle on equal parts without knowing of each other.
func Budget(v host.Volume, used int64) int64 { return min(new(holding).budget(v, used), used+v.Free) }

// holding is the most that a party has rightly had of a volume. It keeps up to an eighth of the
// volume whatever others do, or only its floor once they eat well into the margin.
type holding struct {
	most  int64
	known bool
}

func (h *holding) budget(v host.Volume, used int64) int64 {
	fair := max((used+v.Free-margin(v))/10*9, floor(v))
	if h.most = max(h.most, min(used, fair)); !h.known {
		h.most, h.known = used, true
	}
	if intoMargin(v) {
		h.most = min(h.most, fair)
	}
	return max(fair, min(h.most, v.Size/8, 1<<30))
}

// Spare is what the reserve and the keys may add to a volume, which leaves the margin and the
// records' floor. They now take used bytes of the volume.
func Spare(v host.Volume, used int64) int64 { return v.Free - margin(v) - max(floor(v)-used, 0) }

// Config is what a Keeper looks after.
type Config struct {
	Host    *Jobs
	Disk    *Faults
	Journal *journal.Journal
	Results *results.Store
	// ReserveBytes is the size of the reserve, which is kept in ReserveDir.
	ReserveBytes func() int64
	ReserveDir   string
	// KeysBytes is the size of the keys, which are kept in KeysDirs. It may be nil if there are none.
	KeysBytes    func() int64
	KeysDirs     []string
	FreezesDir   string // may be empty
	JournalQuota int64
	Retention    time.Duration
	Copies       func() []*Copy // may be nil
	Raise        func(kind status.AlarmKind, detail string)
}

// Keeper looks at the disk twice a second. Its methods are steps.
type Keeper struct {
	Config
	journalRoom int64 // that records which were not exported can count on
	free        int64
	cramped     bool
	lacks       string // what of, when it is
	reserveRoom int64
	keysRoom    int64
	forFreezes  host.Volume
	kept        time.Duration                      // the retention at the last turn
	held        struct{ journal, results holding } // the first counts both, on one volume
	watch       watch
}

// Keep starts a Keeper.
func Keep(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, journalRoom: cfg.JournalQuota, keysRoom: NoQuota}
	k.kept, _ = k.Results.Retention()
	k.look()
	host.Every(k.Host, period, k.raise)
	return k
}

func (k *Keeper) look() {
	var forJournal, forResults, forReserve, forFreezes host.Volume
	var journalErr, resultsErr, reserveErr error
	var forKeys []host.Volume
	var mark []byte
	probes, copies := k.nextProbes(), k.nextCopies()
	k.Host.Work(host.IO, func() {
		forJournal, journalErr = k.Disk.Volume(journal.Dir)
		forResults, resultsErr = k.Disk.Volume(results.Dir)
		forReserve, reserveErr = k.Disk.Volume(k.ReserveDir)
		for _, dir := range k.KeysDirs {
			if v, err := k.Disk.Volume(dir); err == nil {
				forKeys = append(forKeys, v)
			}
		}
		if k.FreezesDir != "" {
			forFreezes, _ = k.Disk.Volume(k.FreezesDir) // a disk that cannot say stops no freeze
		}
		mark, _ = k.Disk.Read(journal.MarkName) // without one, nothing counts as exported
		k.watch.run(k.Disk, probes)
		copies = changed(k.Disk, copies)
	}, func() {
		// A disk that cannot say keeps its last division.
		if cmp.Or(journalErr, resultsErr, reserveErr) == nil {
			k.divide(forJournal, forResults, journal.ParseMark(mark))
			k.shareSpare(forReserve, forKeys, forJournal.ID, forResults.ID)
		}
		k.forFreezes = forFreezes
		k.judge(probes)
		k.mend(copies)
		k.Host.After(period, k.look)
	})
}

// shareSpare sets the room of the reserve and of the keys. The reserve stops first, since nonces can be made as they are needed.
func (k *Keeper) shareSpare(forReserve host.Volume, forKeys []host.Volume, withRecords ...uint64) {
	spare := func(v host.Volume) int64 {
		if slices.Contains(withRecords, v.ID) {
			return Spare(v, k.Journal.Bytes()+k.Results.Bytes())
		}
		return Spare(v, floor(v))
	}
	var lead int64
	k.keysRoom = NoQuota
	for _, v := range forKeys {
		k.keysRoom = min(k.keysRoom, k.KeysBytes()+spare(v))
		if v.ID == forReserve.ID {
			lead = margin(v)
		}
	}
	k.reserveRoom = k.ReserveBytes() + spare(forReserve) - lead
}

// divide gives records that were not exported up to half of a shared volume,
// results the rest, and exported records whatever results leave.
func (k *Keeper) divide(forJournal, forResults host.Volume, exported journal.Mark) {
	journalBytes, resultBytes := k.Journal.Bytes(), k.Results.Bytes()
	given := journal.Room{Exported: exported}
	if forJournal.ID == forResults.ID {
		budget := k.held.journal.budget(forJournal, journalBytes+resultBytes)
		unexported, _ := k.Journal.Unexported()
		k.Results.SetRoom(budget - min(unexported, budget/2))
		if unexported < budget/2 {
			k.Results.SetJournal(budget)
		} else {
			k.Results.SetJournal(0)
		}
		given.Spare = budget - k.Results.Bytes()
		given.Most, k.journalRoom = max(given.Spare, budget/2), min(budget/2, k.JournalQuota)
	} else {
		k.Results.SetRoom(k.held.results.budget(forResults, resultBytes))
		given.Most = k.held.journal.budget(forJournal, journalBytes)
		given.Spare, k.journalRoom = given.Most, min(given.Most, k.JournalQuota)
	}
	k.Journal.SetRoom(given)
	k.free = min(forJournal.Free, forResults.Free)
	gaveUp := k.Journal.Bytes()+k.Results.Bytes() < journalBytes+resultBytes
	k.cramped = !gaveUp && (NearlyFull(forJournal) || NearlyFull(forResults))
	if k.lacks = "space left: " + size(k.free); fewFiles(forJournal) || fewFiles(forResults) {
		k.lacks = "inodes left"
	}
	k.Results.SetCramped(k.cramped)
}

// NearlyFull reports whether a party stands aside rather than add to the volume.
func NearlyFull(v host.Volume) bool {
	return v.Free < min(margin(v)/2, lastBytes) || fewFiles(v)
}

func fewFiles(v host.Volume) bool { return v.FreeFiles < min(v.Files/40, lastFiles) }

// ReserveRoom is the size that the reserve may grow to.
func (k *Keeper) ReserveRoom() int64 { return k.reserveRoom }

// KeysRoom is the size that the keys may grow to.
func (k *Keeper) KeysRoom() int64 { return k.keysRoom }

// FreezesCramped reports whether their log should stop growing. They go on for longer than keys do, since they stop thieves.
func (k *Keeper) FreezesCramped() bool {
	return intoMargin(k.forFreezes) && k.forFreezes.Free < 2*lastBytes
}

// Status is the state of the party's storage.
func (k *Keeper) Status() status.Storage {
	signatures, messages := k.Results.Retention()
	nextSignatures, nextMessages := k.Results.Forecast()
	signatures, messages = min(signatures, nextSignatures), min(messages, nextMessages)
	unexported, lost := k.Journal.Unexported()
	return status.Storage{
		UncopyableSeconds: k.Results.Uncopyable().Seconds(),

		FreeBytes: k.free, ResultsBytes: k.Results.Bytes(), ResultsRoomBytes: k.Results.Limit(),
		JournalBytes: k.Journal.Bytes(), JournalRoomBytes: k.journalRoom, UnexportedBytes: unexported, UnexportedLostBytes: lost,
		RetentionSeconds: signatures.Seconds(), MessageRetentionSeconds: messages.Seconds(), RetentionTargetSeconds: min(k.Retention, results.MaxRetention).Seconds(),
	}
}
