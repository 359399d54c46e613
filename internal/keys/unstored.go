package keys

import "keelway.example/oncesig/internal/protocol/status"

// Unstored says why the disk may not have all the party's keys, lost transcripts aside. It is a step.
func (k *Holder) Unstored() []status.Gap {
	switch lacking := k.succession.Lacking(); {
	case !k.store.Saved() || !k.store.Recorded():
		return status.Unwritten(status.Keys, k.store.Err())
	case !k.Usable():
		return []status.Gap{{Of: status.Keys, State: status.Copying, Cause: k.Hindrance()}}
	case lacking != nil:
		return []status.Gap{{Of: status.Keys, State: status.Lost, Cause: lacking.Error()}}
	}
	return nil
}
