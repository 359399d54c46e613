package space

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/status"
)

// Failing says why the disk cannot keep new records, or nothing if it can.
func (k *Keeper) Failing() string {
	switch {
	case k.Journal.Err() != nil:
		return "its journal cannot be written: " + k.Journal.Err().Error()
	case k.Results.Err() != nil:
		return "its results cannot be stored: " + k.Results.Err().Error()
	case k.cramped:
		return "its disk has next to no " + k.lacks
	}
	return ""
}

// Full says why the party should take no new work, or nothing if it may.
func (k *Keeper) Full() string {
	switch {
	case k.Failing() != "":
		return k.Failing()
	case k.Journal.Full():
		return "too many claims wait for its disk"
	case k.Results.Behind():
		return "too many results wait for its disk"
	case k.room() <= 0:
		return "its room is full: " + remedies
	}
	return ""
}

// Hung says for how long the disk has left a call unanswered, or nothing if it has not for long.
func (k *Keeper) Hung() string {
	if wait := k.Host.longest(); wait >= hungAfter {
		return fmt.Sprintf("its disk has not answered for %v", wait.Truncate(time.Second))
	}
	return ""
}

// raise runs by the clock, for it must not wait for the disk that it reports on.
func (k *Keeper) raise() {
	k.Host.turn++
	failing := k.Failing()
	if why := k.Full(); why != failing {
		k.Raise(status.StorageFull, why)
	} else if n := len(k.Results.Refused()); n > 0 {
		k.Raise(status.StorageFull, fmt.Sprintf("it refuses its %d largest clients: %s", n, remedies))
	} else if n := k.wastersRefused(); n > 0 {
		k.Raise(status.StorageFull, fmt.Sprintf("it refuses %d coordinators, whose requests have filled its journal: %s", n, remedies))
	}
	if errors.Is(k.Journal.Err(), wal.ErrDisplaced) { // that is damage, and the journal is moving to a new file
		failing = ""
	}
	if why := cmp.Or(failing, k.Hung(), k.Disk.take()); why != "" {
		k.Raise(status.DiskFailing, why)
	}
	k.raiseRoom()
	k.raiseRetention()
	if kept, lost := k.Journal.Unexported(); kept > k.journalRoom/2 {
		k.Raise(status.ExportOverdue, fmt.Sprintf("no audit export has the last %s of the journal; its quota has had %s deleted unexported", size(kept), size(lost)))
	}
}

func (k *Keeper) raiseRetention() {
	target, dropped := min(k.Retention, results.MaxRetention), k.Results.MessagesDropped()
	if will, _ := k.Results.Forecast(); will < target && k.Results.Crowded() {
		k.Raise(status.ShortRetention, fmt.Sprintf("at this rate its %s of room hold the signatures of %v, not %v",
			size(k.Results.Limit()), will.Round(time.Second), k.Retention))
	} else if peers := k.Results.LeftOut(); peers != 0 {
		k.Raise(status.ShortRetention, fmt.Sprintf("it has had no room for some signatures of parties %v", peers))
	} else if dropped > 0 {
		k.Raise(status.ShortRetention, fmt.Sprintf("%d signatures are stored without their messages, because the disk is behind", dropped))
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
