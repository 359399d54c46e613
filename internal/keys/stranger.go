package keys

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Stranger passes done one of the keys that the party does not hold in the group, or nil,
// and whether it is sure that the group has no such key. It is a step.
func (k *Holder) Stranger(group string, ids []ident.Key, done func(key *ident.Key, sure bool)) {
	k.stranger(group, ids, false, func(key *ident.Key, sure bool) {
		if sure {
			done(key, true)
			return
		}
		k.copier.Missed()
		k.copier.Assure(func(a wire.Assurance) { k.stranger(group, ids, k.unlessForgotten(a) == wire.Certain, done) })
	})
}

// stranger is Stranger, given whether the party is sure of having every key.
func (k *Holder) stranger(group string, ids []ident.Key, sure bool, done func(key *ident.Key, sure bool)) {
	k.store.Look(store.Query{Keys: ids}, func(v *store.View, err error) {
		for i := range ids {
			if err != nil {
				done(&ids[i], false)
				return
			}
			if s := v.Find(ids[i]); s == nil || s.Group() != group {
				done(&ids[i], s != nil || sure)
				return
			}
		}
		done(nil, true)
	})
}
