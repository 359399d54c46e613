package create

import (
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// keyCount is how things stood when a client's keys began to be counted, which may take the disk.
type keyCount struct {
	client *policy.Client // or nil, if it has no cap
	inAll  int
}

func (k *Maker) beginCount(id ident.Client, query *store.Query) keyCount {
	gate := k.Gate()
	if gate == nil || gate.Own() == nil {
		return keyCount{}
	}
	client := gate.Own().Client(id)
	if client == nil || client.MaxKeys == 0 {
		return keyCount{}
	}
	query.Groups = client.Create
	return keyCount{client: client, inAll: k.store.Count()}
}

func (c keyCount) held(v *store.View) (held int) {
	if c.client.Creates(policy.AnyGroup) {
		return c.inAll
	}
	for _, group := range c.client.Create {
		held += v.CountIn(group)
	}
	return held
}

// withinLimit is an error if a run, with the keys that are to come beside it, would pass the cap in the party's own policy.
// Every party must deal, so the lowest cap holds.
func (k *Maker) withinLimit(v *store.View, count keyCount, run *dkg.Run, beside int) (wire.KeyVerdict, error) {
	client := k.Gate().Own().Client(run.Client)
	if client.MaxKeys == 0 {
		return wire.KeyDone, nil
	}
	if client != count.client {
		return wire.KeyLater, errors.New("its policy has just changed")
	}
	held := count.held(v)
	if held+len(run.Labels)+beside > client.MaxKeys {
		return wire.KeyDenied, fmt.Errorf("its policy lets this client's groups have %d keys; they have %d, and this would make %d more",
			client.MaxKeys, held, len(run.Labels)+beside)
	}
	if stuck := k.importsLeftFor(client); held+stuck+len(run.Labels) > client.MaxKeys {
		return wire.KeyDenied, fmt.Errorf("its policy lets this client's groups have %d keys; they have %d, unfinished imports hold %d, and this would make %d more "+
			"(docs/moving-keys.md#if-it-fails-half-way)", client.MaxKeys, held, stuck, len(run.Labels))
	}
	meanwhile := k.store.Count() - count.inAll
	if held+meanwhile+k.underWayFor(client, k.rivals(run))+len(run.Labels) > client.MaxKeys {
		return wire.KeyLater, errors.New("other calls are making the last keys that this client's groups may have")
	}
	return wire.KeyDone, nil
}

// importsLeftFor counts the keys of failed imports into a client's groups, which no waiting ends.
func (k *Maker) importsLeftFor(client *policy.Client) (count int) {
	for _, l := range k.store.MakingLocks() {
		if client.Creates(l.Transcript.Group) && l.Age(k.host.Now()) >= FinishAfter {
			count += len(l.Transcript.Imported)
		}
	}
	return count
}

// underWayFor counts the keys that may yet be added to a client's groups, but for those of sessions that are about to be replaced.
func (k *Maker) underWayFor(client *policy.Client, replaced []*session) (count int) {
	add := func(run *dkg.Run) {
		if client.Creates(run.Group) {
			count += len(run.Labels)
		}
	}
	for _, s := range k.sessions {
		if !slices.Contains(replaced, s) {
			add(&s.run)
		}
	}
	for _, l := range k.store.MakingLocks() {
		add(&l.Transcript.Run)
	}
	return count
}
