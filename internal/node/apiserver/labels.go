package apiserver

import (
	"cmp"
	"context"
	"sync"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

const maxLabels = 1 << 18

var defaultGroup = service.DefaultGroup

// labels are the keys that a gateway has found for one caller. A label keeps its
// key for ever, and the parties still check the policy for each signature.
type labels struct {
	mu   sync.RWMutex
	keys map[service.FindKey]ident.Key
}

func (l *labels) find(name service.FindKey) (ident.Key, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	key, ok := l.keys[name]
	return key, ok
}

func (l *labels) has(r *pb.SignRequest) bool {
	_, ok := l.find(nameOf(r.Group, r.Label))
	return ok
}

func nameOf(group *string, label string) service.FindKey {
	return service.FindKey{Group: pb.Label(*cmp.Or(group, &defaultGroup)), Label: pb.Label(label)}
}

func (l *labels) add(keys ...service.KeyInfo) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keys == nil {
		l.keys = map[service.FindKey]ident.Key{}
	}
	for _, key := range keys {
		for some := range l.keys {
			if len(l.keys) < maxLabels {
				break
			}
			delete(l.keys, some)
		}
		l.keys[service.FindKey{Group: key.Group, Label: key.Label}] = key.ID
	}
}

// learnLabels asks one question for all of a batch's new labels. Those that it leaves
// unknown, for whatever reason, are then asked for one by one and get their own refusals.
func (a *api) learnLabels(ctx context.Context, requests []*pb.SignRequest) {
	p := passOf(ctx)
	var wanted service.FindKeys
	for _, r := range requests {
		if r.Label == "" || p.tagger == nil || p.labels.has(r) {
			continue
		}
		if name := nameOf(r.Group, r.Label); name.Check() == nil {
			wanted.Names = append(wanted.Names, name)
		}
	}
	if len(wanted.Names) > 1 {
		keys, _ := askKeys(ctx, a, wanted, nil, a.keys.FindAll)
		p.labels.add(keys...)
	}
}

// labelled returns the key with a label, for the bearer of a gateway's token.
func (a *api) labelled(ctx context.Context, group *string, label string) (ident.Key, *refusal) {
	if no := checkGroup(group); no != nil {
		return ident.Key{}, no
	}
	p, name := passOf(ctx), nameOf(group, label)
	if p.key != nil {
		return ident.Key{}, invalid("label", "a client's tags cover the key's ID, so give key; GET /v1/keys?label= finds it")
	}
	if key, ok := p.labels.find(name); ok {
		return key, nil
	}
	info, err := askKeys(ctx, a, name, nil, a.keys.Find)
	if err != nil {
		return ident.Key{}, refusalOf(err)
	}
	p.labels.add(info)
	return info.ID, nil
}
