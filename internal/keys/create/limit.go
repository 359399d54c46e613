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
	caps  []*policy.Client // by each policy that caps the client
	inAll int
}

// maxGroups bounds the work that another operator's policy can cause.
const maxGroups = 64

func (k *Maker) caps(id ident.Client) []*policy.Client {
	gate := k.Gate()
	if gate == nil || gate.Own() == nil {
		return nil
	}
	own := gate.Own().Client(id)
	return slices.DeleteFunc(gate.Caps(id), func(c *policy.Client) bool { return own == nil || len(c.Create) > len(own.Create)+maxGroups })
}

func (k *Maker) beginCount(id ident.Client, query *store.Query) keyCount {
	caps := k.caps(id)
	for _, client := range caps {
		query.Groups = append(query.Groups, client.Create...)
	}
	slices.Sort(query.Groups)
	query.Groups = slices.Compact(query.Groups)
	return keyCount{caps: caps, inAll: k.store.Count()}
}

func (c keyCount) held(v *store.View, client *policy.Client) (held int) {
	if client.Creates(policy.AnyGroup) {
		return c.inAll
	}
	for _, group := range client.Create {
		held += v.CountIn(group)
	}
	return held
}

// withinLimit is an error if a run, with the keys that are to come beside it, could pass a cap. Every party must deal, so the lowest holds.
//
// A run that any one party has stored will be finished, though the others may have forgotten it. So each party
// guards every operator's cap, and counts its own unfinished runs as though each of its peers had as many more.
func (k *Maker) withinLimit(v *store.View, count keyCount, run *dkg.Run, beside int, dryRun bool) (wire.KeyVerdict, error) {
	if !slices.Equal(k.caps(run.Client), count.caps) {
		return wire.KeyLater, errors.New("a policy has just changed")
	}
	if err := k.withinOwnLimit(v, count, run, beside); err != nil {
		return wire.KeyDenied, err
	}
	later := wire.KeyLater
	if len(run.Imported) > 0 {
		later = wire.KeyCrowded
	}
	switch {
	case dryRun || !k.mayPassCap(v, count, run, 1):
		return wire.KeyDone, nil
	case slices.ContainsFunc(count.caps, func(client *policy.Client) bool { return k.importsLeftFor(client) > 0 }):
		return later, errors.New("a failed import holds the room under this client's cap on keys; repeat or withdraw it (docs/operate/moving-keys.md#if-it-fails-half-way)")
	}
	return later, errors.New("other calls are making the last keys that this client's groups may have")
}

// mayPassCap reports whether unfinished runs leave no room for so many like one. A run that passes a cap by itself is for that operator's party to deny.
func (k *Maker) mayPassCap(v *store.View, count keyCount, run *dkg.Run, like int) bool {
	return slices.ContainsFunc(count.caps, func(client *policy.Client) bool {
		room := client.MaxKeys - count.held(v, client) + k.unlabelledFor(client)
		meanwhile := k.store.Count() - count.inAll
		return len(run.Labels) <= room && meanwhile+k.member.Cluster.Parties*k.underWayFor(client, k.rivals(run))+like*len(run.Labels) > room
	})
}

func (k *Maker) withinOwnLimit(v *store.View, count keyCount, run *dkg.Run, beside int) error {
	client := k.Gate().Entry(run.Client)
	if client.MaxKeys == 0 {
		return nil
	}
	held := k.charged(v, count, client)
	if held+len(run.Labels)+beside > client.MaxKeys {
		return fmt.Errorf("its policy lets this client's groups have %d keys; they have %d, and this would make %d more",
			client.MaxKeys, held, len(run.Labels)+beside)
	}
	if stuck := k.importsLeftFor(client); held+stuck+len(run.Labels) > client.MaxKeys {
		return fmt.Errorf("its policy lets this client's groups have %d keys; they have %d, unfinished imports hold %d, and this would make %d more "+
			"(docs/operate/moving-keys.md#if-it-fails-half-way)", client.MaxKeys, held, stuck, len(run.Labels))
	}
	return nil
}

var errCrowded = errors.New("other keys have taken this import's room under a cap on keys while it was withdrawn; " +
	"the operators can raise the cap with `oncesig policy limit`")

// Weigh notes whether a certified import has room under its client's caps, unless the keys cannot be counted just now.
func (k *Maker) Weigh(r *store.Run, done func()) {
	var query store.Query
	count := k.beginCount(r.Client, &query)
	k.store.Look(query, func(v *store.View, err error) {
		if err == nil && slices.Equal(k.caps(r.Client), count.caps) && k.store.Count() == count.inAll {
			r.SetCrowded(k.crowded(v, count, r))
		}
		done()
	})
}

// crowded reports whether a run would pass a cap, with the rest of its import.
func (k *Maker) crowded(v *store.View, count keyCount, r *store.Run) bool {
	return slices.ContainsFunc(count.caps, func(client *policy.Client) bool {
		keys := k.charged(v, count, client) + k.underWayFor(client, nil)
		for _, other := range k.store.Unsettled() {
			if other.Dormant() && client.Creates(other.Group) && other.Import == r.Import {
				keys += other.Keys
			}
		}
		return client.Creates(r.Group) && keys > client.MaxKeys
	})
}

// charged is how many of the keys that the party holds count against a client's cap.
func (k *Maker) charged(v *store.View, count keyCount, client *policy.Client) int {
	return count.held(v, client) - k.unlabelledFor(client)
}

// unlabelledFor counts the keys in a client's groups whose runs have ended without giving them labels (rule 38).
func (k *Maker) unlabelledFor(client *policy.Client) (count int) {
	for _, r := range k.store.Unsettled() {
		if client.Creates(r.Group) && (r.Dormant() || r.Standing() == store.Void) {
			count += r.Keys
		}
	}
	return count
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
		if !s.dryRun && !slices.Contains(replaced, s) {
			add(&s.run)
		}
	}
	for _, l := range k.store.MakingLocks() {
		add(&l.Transcript.Run)
	}
	return count
}
