package freezes

import (
	"errors"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Each try of a freeze that brings no new mark gets one from its gateway, so a late one would beat the thaw
// of its repeat. It spreads from any party that stores it, so each must first know of every thaw that is done.

var errAlone = errors.New("it hears too few of its peers to tell whether the keys were thawed meanwhile")

// levelling has all the calls that come during one [Keeper.Refresh] share the next.
type levelling struct {
	refreshing bool
	unlevelled []func(level bool)
}

func (k *Keeper) onceLevel(then ...func(level bool)) {
	k.unlevelled = append(k.unlevelled, then...)
	if k.refreshing || len(k.unlevelled) == 0 {
		return
	}
	calls := k.unlevelled
	k.refreshing, k.unlevelled = true, nil
	k.refreshWithin(service.FreezePatience, func(level bool) {
		for _, then := range calls {
			then(level)
		}
		k.refreshing = false
		k.onceLevel()
	})
}

// storeUnlessLate keeps a freeze out if a key has been frozen and thawed since its bearer saw its mark.
func (k *Keeper) storeUnlessLate(m *wire.FreezeCall, reply replier) {
	var r freeze.Record
	var seen freeze.Seen
	if len(m.Records) != 1 || codec.Decode(m.Records[0], r.Fields) != nil || codec.Decode(m.Request, seen.Fields) != nil {
		reply.refuse(wire.FreezeDenied, errMalformed)
		return
	}
	k.onceLevel(func(level bool) {
		if !level {
			reply.refuse(wire.FreezeLater, errAlone)
			return
		}
		k.look(&r.Query, reply, func(now freeze.States, _ int) {
			if _, late := seen.Outdated(now); late {
				reply.refuse(wire.FreezeLater, errMoved)
				return
			}
			k.store(m, reply)
		})
	})
}
