package create

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/event"
)

// record puts a run on the audit record, once in each incarnation that is asked to store it. The run does not wait,
// so a journal's trouble stops no key. All n parties record it, and again if it must be finished after their crash.
func (k *Maker) record(l *store.Lock) {
	if k.Record == nil || l.Audited {
		return
	}
	l.Audited = true
	var e event.Event
	k.host.Work(store.ClassOf(&l.Transcript.Run), func() { e = eventOf(l.Transcript) }, func() { k.Record(e) })
}

func eventOf(t *dkg.Transcript) event.Event {
	e := event.Event{Kind: event.Create, ID: t.ID, Client: t.Client, Group: t.Group}
	if t.Imports() {
		e.Kind = event.Import
	}
	keys, err := t.Keys()
	if err != nil {
		panic(err) // this party has checked the transcript
	}
	for i, label := range t.Labels {
		e.Keys = append(e.Keys, event.Key{ID: ident.Key(keys[i]), Label: label})
	}
	return e
}
