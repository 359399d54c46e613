package admission

import (
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

const maxLabels = 1 << 18

// labels are the keys that a gateway has found for one caller. A label keeps its
// key for ever, and the parties still check the policy for each signature.
type labels struct {
	mu   sync.RWMutex
	keys map[service.FindKey]ident.Key
}

func (l *labels) Find(name service.FindKey) (ident.Key, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	key, ok := l.keys[name]
	return key, ok
}

func (l *labels) Add(keys ...service.KeyInfo) {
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
