package keys

import (
	"math/big"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Strangers passes done a bit for each of the keys that the party does not hold in the group,
// and whether it is sure that the group lacks the first of those. It is a step.
func (k *Holder) Strangers(group string, ids []ident.Key, done func(lacked *big.Int, sure bool)) {
	k.strangers(group, ids, false, func(lacked *big.Int, sure bool) {
		if sure {
			done(lacked, true)
			return
		}
		k.copier.Missed()
		k.copier.Assure(func(a wire.Assurance) { k.strangers(group, ids, k.unlessForgotten(a) == wire.Certain, done) })
	})
}

// strangers is Strangers, given whether the party is sure of having every key.
func (k *Holder) strangers(group string, ids []ident.Key, certain bool, done func(lacked *big.Int, sure bool)) {
	k.store.Look(store.Query{Keys: ids}, func(v *store.View, err error) {
		lacked, sure := new(big.Int), true
		for i, id := range slices.Backward(ids) {
			if err != nil {
				lacked, sure = lacked.SetBit(lacked, i, 1), false
			} else if s := v.Find(id); s == nil || s.Group() != group {
				lacked, sure = lacked.SetBit(lacked, i, 1), s != nil || certain
			}
		}
		done(lacked, sure)
	})
}
