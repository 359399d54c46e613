// Package space shares a party's disk between its journal and its results, and
// says when either cannot keep what it should.
package space

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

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
)

// margin is left to the party's other files, and to what is written between two looks.
func margin(v host.Volume) int64 { return min(v.Size/20, 1<<30) }

// Budget is how much of a volume a party may use for its journal and results, which
// now take used bytes of it: nine tenths of that and of what is free. Parties that
// share a volume thus settle on equal parts without knowing of each other, and never
// fill it. But another program that does fill it cannot take a party's last records.
func Budget(v host.Volume, used int64) int64 { return new(holding).budget(v, used) }

// holding is the most that a party has rightly had of a volume. It keeps up to an eighth of the
// volume whatever others do, or a sixteenth once they eat well into the margin. It never grows on that
// account, or enough parties would fill the volume themselves.
type holding struct {
	most  int64
	known bool
}

func (h *holding) budget(v host.Volume, used int64) int64 {
	fair := max((used+v.Free-margin(v))/10*9, 0)
	if h.most = max(h.most, min(used, fair)); !h.known {
		h.most, h.known = used, true
	}
	if v.Free < margin(v)/3*2 {
		h.most = min(h.most, max(fair, v.Size/16))
	}
	return max(fair, min(h.most, v.Size/8, 1<<30))
}

// Config is what a Keeper looks after.
type Config struct {
	Host         host.Host
	Disk         host.Disk
	Journal      *journal.Journal
	Results      *results.Store
	JournalQuota int64
	Retention    time.Duration
	Raise        func(kind status.AlarmKind, detail string)
}

// Keeper looks at the disk twice a second. Its methods are steps.
type Keeper struct {
	Config
	journalRoom int64 // that records which were not exported can count on
	free        int64
	cramped     bool
	held        struct{ journal, results holding } // the first counts both, on one volume
	watch       watch
}

// Keep starts a Keeper.
func Keep(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, journalRoom: cfg.JournalQuota}
	k.look()
	return k
}

func (k *Keeper) look() {
	var forJournal, forResults host.Volume
	var journalErr, resultsErr error
	var mark []byte
	probes := k.nextProbes()
	k.Host.Work(host.IO, func() {
		forJournal, journalErr = k.Disk.Volume(journal.Dir)
		forResults, resultsErr = k.Disk.Volume(results.Dir)
		mark, _ = k.Disk.Read(journal.MarkName) // without one, nothing counts as exported
		k.watch.run(k.Disk, probes)
	}, func() {
		// A disk that cannot say keeps its last division; if it fails writes too, the journal says so.
		if journalErr == nil && resultsErr == nil {
			k.divide(forJournal, forResults, journal.ParseMark(mark))
		}
		k.raise()
		k.judge(probes)
		k.Host.After(period, k.look)
	})
}

// divide gives records that were not exported up to half of a shared volume,
// results the rest, and exported records whatever results leave.
func (k *Keeper) divide(forJournal, forResults host.Volume, exported journal.Mark) {
	journalBytes, resultBytes := k.Journal.Bytes(), k.Results.Bytes()
	room := journal.Room{Exported: exported}
	if forJournal.ID == forResults.ID {
		budget := k.held.journal.budget(forJournal, journalBytes+resultBytes)
		unexported, _ := k.Journal.Unexported()
		k.Results.SetRoom(budget - min(unexported, budget/2))
		room.Spare = budget - k.Results.Bytes()
		room.Most, k.journalRoom = max(room.Spare, budget/2), min(budget/2, k.JournalQuota)
	} else {
		k.Results.SetRoom(k.held.results.budget(forResults, resultBytes))
		room.Most = k.held.journal.budget(forJournal, journalBytes)
		room.Spare, k.journalRoom = room.Most, min(room.Most, k.JournalQuota)
	}
	k.Journal.SetRoom(room)
	k.free = min(forJournal.Free, forResults.Free)
	gaveUp := k.Journal.Bytes()+k.Results.Bytes() < journalBytes+resultBytes
	k.cramped = !gaveUp && (NearlyFull(forJournal) || NearlyFull(forResults))
	k.Results.SetCramped(k.cramped)
}

// NearlyFull reports whether a party stands aside rather than add to the volume.
func NearlyFull(v host.Volume) bool { return v.Free < min(margin(v)/2, lastBytes) }

// Full says why the party should take no new work, or nothing if it may.
func (k *Keeper) Full() string {
	if k.cramped {
		return "its disk has next to no space left: " + size(k.free)
	}
	return k.Results.Full()
}

func (k *Keeper) raise() {
	if why := k.Full(); k.cramped {
		k.Raise(status.DiskFailing, why)
	} else if why != "" {
		k.Raise(status.StorageFull, why)
	}
	target := min(k.Retention, results.MaxRetention)
	if kept, _ := k.Results.Retention(); kept < target {
		k.Raise(status.ShortRetention, fmt.Sprintf("signatures last %v, not %v: there is room for %s of results",
			kept.Round(time.Second), k.Retention, size(k.Results.Limit())))
	} else if will, _ := k.Results.Forecast(); will < target && k.Results.Crowded() {
		k.Raise(status.ShortRetention, fmt.Sprintf("at this rate signatures will last %v, not %v: there is room for %s of results",
			will.Round(time.Second), k.Retention, size(k.Results.Limit())))
	}
	if kept, lost := k.Journal.Unexported(); kept > k.journalRoom/2 {
		k.Raise(status.ExportOverdue, fmt.Sprintf("no audit export has the last %s of the journal, which is sure of room for %s; %s have been deleted unexported",
			size(kept), size(k.journalRoom), size(lost)))
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// Status is the state of the party's storage.
func (k *Keeper) Status() status.Storage {
	signatures, messages := k.Results.Retention()
	nextSignatures, nextMessages := k.Results.Forecast()
	signatures, messages = min(signatures, nextSignatures), min(messages, nextMessages)
	unexported, lost := k.Journal.Unexported()
	return status.Storage{
		FreeBytes: k.free, ResultsBytes: k.Results.Bytes(), ResultsRoomBytes: k.Results.Limit(),
		JournalBytes: k.Journal.Bytes(), JournalRoomBytes: k.journalRoom, UnexportedBytes: unexported, UnexportedLostBytes: lost,
		RetentionSeconds: signatures.Seconds(), MessageRetentionSeconds: messages.Seconds(), RetentionTargetSeconds: min(k.Retention, results.MaxRetention).Seconds(),
	}
}
