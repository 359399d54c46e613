package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// labelsPart is the part of the memory that is for labels.
	labelsPart = 16
	// labelCost is an entry of a map that has just grown.
	labelCost = 160
)

// labelCache has the keys that a gateway has found, for all its clients and tokens. A label keeps
// its key for ever, and the parties still check the policy for each signature.
type labelCache struct {
	most int
	mu   sync.RWMutex
	keys map[ident.Digest]ident.Key
}

func newLabelCache(bytes int64) *labelCache {
	return &labelCache{most: max(int(bytes/labelCost), 1), keys: map[ident.Digest]ident.Key{}}
}

// labels is what one client has found. The zero value finds nothing, and keeps nothing.
type labels struct {
	cache  *labelCache
	client ident.Client
}

func (l labels) entry(group, label string) ident.Digest {
	text := append(make([]byte, 0, 256), l.client[:]...)
	return sha256.Sum256(append(append(binary.AppendUvarint(text, uint64(len(group))), group...), label...))
}

func (l labels) Find(name service.FindKey) (key ident.Key, ok bool) {
	if l.cache == nil {
		return key, false
	}
	entry := l.entry(name.Group, name.Label)
	l.cache.mu.RLock()
	defer l.cache.mu.RUnlock()
	key, ok = l.cache.keys[entry]
	return key, ok
}

func (l labels) Add(keys ...service.KeyInfo) {
	c := l.cache
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		for some := range c.keys {
			if len(c.keys) < c.most {
				break
			}
			delete(c.keys, some)
		}
		c.keys[l.entry(key.Group, key.Label)] = key.ID
	}
}
