package space

import (
	"fmt"
	"time"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/status"
)

const (
	// The alarm comes this long before the room would end, or when no more than this part of it is free.
	warning  = 6 * time.Hour
	lowShare = 20
	// recordBytes is about what the journal takes for one request.
	recordBytes = 100

	remedies = "export the audit, add disk, or lower retention"
)

// journalFree is the room for new records.
func (k *Keeper) journalFree() int64 {
	kept, _ := k.Journal.Unexported()
	if k.shared {
		kept += k.Results.Kept()
	}
	return results.Free(k.budget, kept)
}

// room is what is free for new work, which needs both stores.
func (k *Keeper) room() int64 { return min(k.journalFree(), k.Results.Free()) }

// Wasted charges a coordinator for requests that are recorded, and bring no new name. Their clients may be made up.
func (k *Keeper) Wasted(coordinator uint16, requests int) {
	k.wasted[coordinator] += int64(requests) * recordBytes
}

// NoRoomFor reports whether a coordinator's new work is refused for want of room. One whose waste
// fills the journal is refused before the rest, as a client is whose signatures fill the results.
func (k *Keeper) NoRoomFor(coordinator uint16) bool {
	return k.room() <= 0 || results.Outweighs(k.wasted[coordinator], k.journalFree())
}

func (k *Keeper) wastersRefused() (n int) {
	for coordinator := range k.wasted {
		if k.NoRoomFor(coordinator) {
			n++
		}
	}
	return n
}

func (k *Keeper) raiseRoom() {
	r := k.Results
	unexported, _ := k.Journal.Unexported()
	if r.Free() <= r.Limit()/lowShare || k.journalFree() <= max(unexported, k.budget/lowShare) || r.Crowded() && r.EndsWithin(warning) {
		k.Raise(status.RoomLow, fmt.Sprintf("%s of its room are free, beside %s of signatures and %s of journal that no export has: %s",
			size(k.room()), size(r.Kept()), size(unexported), remedies))
	}
}
