// Package space shares a party's disk between its journal and its results, and says when it is full.
// Signatures, and records that no export has, are never deleted to make room (rule 42).
//
// room_low is raised when a quarter of the room is kept and the rest would end within six hours, or when less
// is free than a twentieth, or than unexported records take. short_retention is raised when a quarter is kept, and all of it could not hold the retention.
//
// When another program fills the volume, a party gives up details and exported records until it is down to 1 GiB,
// or to a sixteenth of the volume if that is less. A party that holds less than that grows into the
// margin. So a volume that parties share needs that much room for each of them.
//
// By default, over 20 s of 30,000 signatures a second can wait in memory. Once 32 MiB of messages
// wait, those over 2 KiB are not stored, and short_retention says so. Their signatures are.
//
// A whole new data directory raises only rolled_back, and only while some node remembers the old one.
//
// Parties that share a volume settle on equal parts as their signatures expire, and the reserve of nonces and the keys stop growing
// before they would take the margin.
//
// export_overdue is raised when records that were never exported fill a quarter of the room, or half of their quota.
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

// floor is the least room that a party has, whatever else fills the volume. If it has
// no space to grow to that, it stands aside.
func floor(v host.Volume) int64 { return min(v.Size/16, 1<<30) }

// Budget is how much of a volume a party may use for its journal and results, which
// now take used bytes of it: nine tenths of that and of what is free. Parties that
// share a volume thus settle on equal parts without knowing of each other.
func Budget(v host.Volume, used int64) int64 { return min(budget(v, used), used+v.Free) }

func budget(v host.Volume, used int64) int64 { return max((used+v.Free-margin(v))/10*9, floor(v)) }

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
	journalRoom int64            // of which records that were not exported may fill half, before that is an alarm
	budget      int64            // on the journal's volume
	shared      bool             // that has the results too
	wasted      map[uint16]int64 // by coordinator: records that no export has, and that brought no new name
	free        int64
	cramped     bool
	lacks       string // what of, when it is
	reserveRoom int64
	keysRoom    int64
	forFreezes  host.Volume
	watch       watch
}

// Keep starts a Keeper.
func Keep(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, journalRoom: cfg.JournalQuota, budget: NoQuota, keysRoom: NoQuota, wasted: map[uint16]int64{}}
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

// divide gives records that were not exported what they have of a shared volume,
// results the rest, and exported records whatever results leave.
func (k *Keeper) divide(forJournal, forResults host.Volume, exported journal.Mark) {
	journalBytes, resultBytes := k.Journal.Bytes(), k.Results.Bytes()
	unexported, _ := k.Journal.Unexported()
	if k.shared = forJournal.ID == forResults.ID; k.shared {
		k.budget = budget(forJournal, journalBytes+resultBytes)
		k.Results.SetRoom(k.budget, unexported)
		k.Journal.SetRoom(journal.Room{Spare: k.budget - k.Results.Bytes(), Whole: k.budget / 2, Exported: exported})
		k.journalRoom = min(k.budget/2, k.JournalQuota)
	} else {
		k.budget = budget(forJournal, journalBytes)
		k.Results.SetRoom(budget(forResults, resultBytes), 0)
		k.Journal.SetRoom(journal.Room{Spare: k.budget, Whole: k.budget / 2, Exported: exported})
		k.journalRoom = min(k.budget, k.JournalQuota)
	}
	for coordinator, bytes := range k.wasted {
		k.wasted[coordinator] = min(bytes, unexported)
	}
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
	signatures, messages := k.Results.Forecast()
	unexported, lost := k.Journal.Unexported()
	return status.Storage{
		UncopyableSeconds: k.Results.Uncopyable().Seconds(),

		FreeBytes: k.free, ResultsBytes: k.Results.Bytes(), ResultsRoomBytes: k.Results.Limit(),
		JournalBytes: k.Journal.Bytes(), JournalRoomBytes: k.journalRoom, UnexportedBytes: unexported, UnexportedLostBytes: lost,
		RetentionSeconds: signatures.Seconds(), MessageRetentionSeconds: messages.Seconds(), RetentionTargetSeconds: min(k.Retention, results.MaxRetention).Seconds(),
	}
}
