package freezes

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/trust/freeze"
)

// request is one owner's change.
type request struct {
	owner  ident.Client
	change ident.Digest
}

const maxAudited = 4096

// audits are the changes that the party has certified lately, so that a repeat writes nothing, and is free.
type audits struct{ newer, older map[ident.Digest]audit }

type audit struct {
	owner ident.Client
	thaws ident.Digest // that its targets had then
}

func (a *audits) of(change ident.Digest) audit { return cmp.Or(a.newer[change], a.older[change]) }

func (a *audits) has(r request) bool { return a.of(r.change).owner == r.owner }

func (a *audits) note(r request, now freeze.States) {
	if a.newer == nil || len(a.newer) == maxAudited {
		a.newer, a.older = map[ident.Digest]audit{}, a.newer
	}
	a.newer[r.change] = audit{r.owner, thawsOf(now)}
}

// thawsOf is zero if no target is thawed.
func thawsOf(states freeze.States) (sum ident.Digest) {
	for _, s := range states {
		if s.Thawed {
			sum = sha256.Sum256(append(sum[:], s.Mark[:]...))
		}
	}
	return sum
}

// auditAgain records a freeze that has ended a thaw which came after the party had certified it.
// The audit would otherwise end with the thaw. No freeze waits for this, or a failing journal would keep its key signing.
func (k *Keeper) auditAgain(n *news) {
	earlier := k.audited.of(n.id)
	if earlier == (audit{}) || n.thaws == (ident.Digest{}) || n.thaws == earlier.thaws {
		return
	}
	e := eventOf(n.id, earlier.owner, &n.Change)
	e.Text = strings.TrimSuffix("approved earlier, and in force from now; "+e.Text, "; ")
	k.cfg.Audit(func(error) {}, e)
}

func eventOf(id ident.Digest, client ident.Client, ch *freeze.Change) event.Event {
	e := event.Event{Kind: event.Freeze, ID: id, Client: client, Group: ch.Group}
	if ch.Thaw {
		e.Kind = event.Thaw
	}
	if ch.Reason != "" {
		e.Text = "reason: " + ch.Reason
	}
	for _, t := range ch.Targets {
		e.Keys = append(e.Keys, event.Key{ID: t.Key, Path: t.Path})
	}
	return e
}
