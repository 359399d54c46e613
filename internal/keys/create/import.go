package create

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// A run that imports keys takes the steps of one that makes them (rule 35). It holds its
// keys as it holds its labels, so that no key gets two names.

// mayImport returns an error unless the party's operator has allowed these very keys under these labels.
// The right to make keys is not enough: whoever stole it could give labels keys that it knows.
func (k *Maker) mayImport(request *service.CreateKeys) error {
	if request.Import.Epoch != k.member.Cluster.ID {
		return errors.New("the dealings are for another cluster or epoch; have the holders deal again, with the present manifest")
	}
	if !slices.Contains(request.Import.Lots, request.Lot().Digest()) {
		return errors.New("those keys and labels are not part of the import")
	}
	id := k.member.ImportID(request.Import.Lots)
	if !k.Gate().MayImport(request.Group, id) {
		return fmt.Errorf("its policy does not allow this import; each operator must run `oncesig policy allow-import %s %x`", request.Group, id[:])
	}
	return nil
}

// covers reports whether a lot has each of a transcript's keys, under the same name.
func covers(lot *dkg.Lot, t *dkg.Transcript) bool {
	keys := make(map[string]ident.Key, len(lot.Labels))
	for i, label := range lot.Labels {
		keys[label] = lot.Keys[i]
	}
	for i, key := range t.Imported {
		if keys[t.Labels[i]] != key {
			return false
		}
	}
	return lot.Group == t.Group
}

// heldByImport names only what the request does, since the import may be another tenant's.
func heldByImport(t *dkg.Transcript, request *service.CreateKeys) error {
	what := "one of the keys"
	held := slices.Sorted(slices.Values(t.Labels))
	for _, label := range request.Labels {
		if _, found := slices.BinarySearch(held, label); found && t.Group == request.Group {
			what = "the label " + label
			break
		}
	}
	return fmt.Errorf("%s is already held by an unfinished import, which only a repeat of that import finishes, and which ends once every operator has withdrawn it (docs/operate/moving-keys.md#if-it-fails-half-way)", what)
}

func (k *Maker) serialOf(x *service.Import) uint64 {
	return policy.ImportSerial(k.member.ImportID(x.Lots))
}

// importOf returns the serial of an import under way that has all of a transcript's keys, or zero.
func (k *Maker) importOf(t *dkg.Transcript) uint64 {
	for _, s := range k.rivals(&t.Run) {
		if s.lot != nil && covers(s.lot, t) {
			return s.run.Serial
		}
	}
	return 0
}

var errWithdrawn = errors.New("its policy does not allow that import now")

// Withdrawn reports whether a lock imports keys that a policy, which may be nil, does not allow.
// It guards every step after the Deal, so that nobody can finish such a run (rule 38).
func Withdrawn(gate *policy.Gate, l *store.Lock) bool {
	t := l.Transcript
	return t.Imports() && (gate == nil || !gate.StillAllows(t.Group, cmp.Or(l.Import, t.Serial)))
}

// resume makes an import the one that each unconfirmed run belongs to, if it has all of that run's keys under the same names.
// It fails for a run that has lost its room under a cap.
func (k *Maker) resume(v *store.View, count keyCount, request *service.CreateKeys) error {
	covered := map[*store.Run]int{}
	for i, label := range request.Labels {
		s := v.Named(request.Group, label)
		if s == nil || s.Key() != request.Import.Keys[i] || k.store.RunOf(s).Standing() != store.Unconfirmed {
			continue
		}
		r := k.store.RunOf(s)
		switch covered[r]++; {
		case covered[r] < r.Keys:
		case (!r.Weighed || r.Crowded) && !r.Claimed() && k.crowded(v, count, r):
			return errCrowded
		case !request.Import.DryRun:
			r.SetCrowded(false)
			r.Import = k.serialOf(request.Import)
		}
	}
	return nil
}

// lacking returns the keys of an import that the party does not hold, given the key that each label has.
func (k *Maker) lacking(v *store.View, request *service.CreateKeys, labelled []ident.Key) ([]ident.Key, error) {
	var keys []ident.Key
	for i, key := range request.Import.Keys {
		switch {
		case labelled[i] == key && key != ident.Key{}:
		case labelled[i] != ident.Key{}:
			return nil, fmt.Errorf("the label %s already has another key", request.Labels[i])
		case v.Find(key) != nil:
			return nil, fmt.Errorf("the key for %s is already held, under another label or group", request.Labels[i])
		case k.Gate().Stopped(key):
			return nil, service.DisabledLabel(request.Labels[i])
		default:
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// lockOnAny returns a lock whose transcript imports one of the keys, or nil.
func (k *Maker) lockOnAny(keys []ident.Key) *store.Lock {
	for name := range store.Claims(&dkg.Run{Imported: keys}) {
		if l := k.store.LockOn(name); l != nil {
			return l
		}
	}
	return nil
}

// repeats reports whether the party has committed one of a transcript's imported keys to another.
func (k *Maker) repeats(v *store.View, t *dkg.Transcript) bool {
	return k.lockOnAny(t.Imported) != nil || v.Repeats(t)
}

// giveToken answers a Deal with fresh bytes in place of a dealing. As with a dealing, no party
// can then check the run before this one has given up its rivals, so two runs cannot split the parties.
func (k *Maker) giveToken(s *session, answer wire.RunReply, reply Responder) {
	s.dealing = make([]byte, len(ident.Digest{}))
	k.host.Random(s.dealing)
	answer.Dealing = s.dealing
	reply(answer)
}
