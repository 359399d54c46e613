package backup

import (
	"context"
	"encoding/binary"
	"iter"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/protocol/service"
)

// KeyList is any number of keys, sorted on disk by their IDs. The zero value is empty.
// Whoever reads it must then look at Err.
type KeyList struct{ sorter spill.Sorter }

// Add is safe for concurrent use.
func (l *KeyList) Add(key service.KeyInfo) {
	record := append(make([]byte, 0, 128), key.ID[:]...)
	record = binary.BigEndian.AppendUint32(record, uint32(len(key.Group)))
	l.sorter.Add(append(append(record, key.Group...), key.Label...))
}

func keyIn(record []byte) service.KeyInfo {
	group := binary.BigEndian.Uint32(record[len(ident.Key{}):])
	name := string(record[len(ident.Key{})+4:])
	return service.KeyInfo{ID: ident.Key(record), Group: name[:group], Label: name[group:]}
}

// Len counts a key as often as it was added.
func (l *KeyList) Len() int { return l.sorter.Len() }

// Err says why some keys are missing.
func (l *KeyList) Err() error { return l.sorter.Err() }

// Close frees the list's room.
func (l *KeyList) Close() { l.sorter.Close() }

// All yields the keys.
func (l *KeyList) All() iter.Seq[service.KeyInfo] {
	return func(yield func(service.KeyInfo) bool) {
		for record := range l.sorter.All() {
			if !yield(keyIn(record)) {
				return
			}
		}
	}
}

// Beside yields each key with the one of the same ID in another list, or with nil.
func (l *KeyList) Beside(other *KeyList) iter.Seq2[service.KeyInfo, *service.KeyInfo] {
	return func(yield func(service.KeyInfo, *service.KeyInfo) bool) {
		others := other.sorter.Cursor()
		for key := range l.All() {
			var match *service.KeyInfo
			if others.Find(key.ID[:]) {
				match = new(keyIn(others.Record()))
			}
			if !yield(key, match) {
				return
			}
		}
	}
}

// EachKey reads the backup again, and visits the keys of its sound transcripts in turn.
// Those that no client was told of have no label.
func (r *Report) EachKey(ctx context.Context, visit func(service.KeyInfo) error) error {
	return r.eachKey(ctx, 1, visit)
}

// Held gathers the keys of EachKey.
func (r *Report) Held(ctx context.Context) (*KeyList, error) {
	held := new(KeyList)
	return held, r.eachKey(ctx, workers(), func(key service.KeyInfo) error {
		held.Add(key)
		return nil
	})
}

func (r *Report) eachKey(ctx context.Context, workers int, visit func(service.KeyInfo) error) error {
	return r.reread(ctx, workers, everywhere, func(x *run) error {
		for _, key := range x.keys {
			if !r.labelled(x, key) {
				key.Label = ""
			}
			if err := visit(key); err != nil {
				return err
			}
		}
		return nil
	})
}
