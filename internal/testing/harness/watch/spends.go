package watch

import (
	"bytes"
	"sync"

	"keelway.example/oncesig/internal/protocol/wire"
)

// recentSpends is one coordinator's last batches. Each goes to all the members of its lane, and the
// copies differ only in the tags at their end, which no checker reads. So it is decoded only once.
type recentSpends struct {
	mu   sync.Mutex
	ring [32]decodedSpend
	next int
}

type decodedSpend struct {
	shared []byte // the encoding of what all copies share
	spend  *wire.Spend
}

// decode returns a message that others may be reading, with the tags of some recipient.
func (r *recentSpends) decode(message []byte) (wire.Message, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range &r.ring {
		if known.spend != nil && bytes.HasPrefix(message[1:], known.shared) {
			return known.spend, nil
		}
	}
	m, err := wire.Decode(bytes.Clone(message)) // which it points into
	if spend, ok := m.(*wire.Spend); ok {
		shared := make([]byte, 0, len(message))
		spend.Freeze(&shared)
		r.ring[r.next] = decodedSpend{shared, spend}
		r.next = (r.next + 1) % len(r.ring)
	}
	return m, err
}
