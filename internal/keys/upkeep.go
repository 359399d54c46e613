package keys

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/status"
)

// memoryAlarmPercent leaves the operators time to restart all their parties with more.
const memoryAlarmPercent = 80

// Memory is about how much RAM the keys take. It is a step.
func (k *Holder) Memory() int64 { return k.store.Memory() }

func (k *Holder) memoryUse() string {
	return fmt.Sprintf("its keys take %s of the %s that its memory has for them",
		humanize.IBytes(uint64(k.store.Pinned())), humanize.IBytes(uint64(k.cfg.Memory)))
}

// full is an error once keys that cannot leave RAM have used up their memory (rule 33). That stops only the dealing of new
// keys. Those that exist must sign, so a party takes every one that is finished, copied or handed over.
func (k *Holder) full() error {
	if k.cfg.Memory == 0 || k.store.Pinned() < k.cfg.Memory {
		return nil
	}
	return fmt.Errorf("%s, so it makes no more; raise its memory (docs/runbook.md#%s)", k.memoryUse(), status.KeysMemoryLow)
}

// diskFull is the same for the disk. Every party stores every key and none is ever deleted,
// so keys would otherwise fill all the volumes together, and stop signing for good.
func (k *Holder) diskFull() error {
	if k.cfg.Room == nil || k.store.BytesWith(k.maker.Dealt()) < k.cfg.Room() {
		return nil
	}
	return fmt.Errorf("more keys would take the disk space that signing needs, so it makes none; give it a larger volume (docs/runbook.md#%s)", status.KeysDiskLow)
}

// noRoom is an error if the party or a twin is full. Every cell must copy each new key, and only this one can refuse to make it.
func (k *Holder) noRoom() error {
	if cell, full := k.copier.FullTwin(); full {
		return fmt.Errorf("its twin in cell %d has no memory or disk space for more keys; see that party's alarm, %s or %s", cell, status.KeysMemoryLow, status.KeysDiskLow)
	}
	return cmp.Or(k.full(), k.diskFull())
}

func (k *Holder) watchRoom() {
	if err := k.diskFull(); err != nil {
		k.alarm(status.KeysDiskLow, err.Error())
	}
	if err := k.full(); err != nil {
		k.alarm(status.KeysMemoryLow, err.Error())
	} else if k.cfg.Memory > 0 && k.store.Pinned() >= k.cfg.Memory/100*memoryAlarmPercent {
		k.alarm(status.KeysMemoryLow, k.memoryUse())
	}
}

// checkFirstStart runs at the start. Whatever has put back a mark that had served would
// also pass an empty disk for a new cluster's (rule 32).
func (k *Holder) checkFirstStart() {
	if k.store.Marked(store.FirstStart) && k.store.Founded() {
		k.alarm(status.StaleFirstStart, fmt.Sprintf("it has keys, yet it started with a %s file; "+
			"delete the copy that brings that back, or empty disks will give labels second keys", store.FirstStart))
	}
}

// Obstacles says what keeps a party of the cell that makes keys from making one. It is a step.
func (k *Holder) Obstacles() (o status.KeyObstacles) {
	if !k.copier.Makes() {
		return o
	}
	if err := cmp.Or(k.closed("", nil), k.noRoom(), k.store.Err()); err != nil {
		o.Refuses = err.Error()
		return o
	}
	err := k.copier.MayMake()
	switch {
	case k.copier.Whole() && k.copier.Doubts():
		o.Refuses = k.mayDeal().Error()
	case err == nil:
	case !k.copier.Current() || !k.copier.Whole():
		o.Refuses = err.Error()
	default:
		o.Unsure = err.Error()
	}
	return o
}
