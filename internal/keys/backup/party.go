package backup

import (
	"cmp"
	"io/fs"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/keys/store"
)

// Holding is the transcripts that a party's data directory has or has had, and its freezes. The zero value has none.
type Holding struct {
	// Confirmed counts the transcripts that it does not call unconfirmed.
	Confirmed uint64

	runs   *spill.Sorter
	reader *store.Reader

	frozen    *freezes // from a Survey
	frozenErr error
}

// owned is one of them.
type owned struct {
	id       ident.Digest
	standing standing
	lost     bool
}

// Len is their number.
func (h Holding) Len() int {
	if h.runs == nil {
		return 0
	}
	return h.runs.Len()
}

// Freezes counts those that a Survey found, thawed ones too.
func (h Holding) Freezes() uint64 { return h.frozen.Weight() }

func (h Holding) add(own owned) {
	var record [idBytes + 2]byte
	copy(record[:], own.id[:])
	record[idBytes] = byte(own.standing)
	if own.lost {
		record[idBytes+1] = 1
	}
	h.runs.Add(record[:])
}

func (h Holding) cursor() *spill.Cursor { return cmp.Or(h.runs, new(spill.Sorter)).Cursor() }

func takeOwned(c *spill.Cursor) *owned {
	record := c.Record()
	own := &owned{id: ident.Digest(record), standing: standing(record[idBytes]), lost: record[idBytes+1] == 1}
	c.Next()
	return own
}

// Survey reads a party's data directory. After an error, it has what the other files show.
func (o Operator) Survey(data fs.FS) (Holding, error) {
	reader, err := store.OpenReader(data, o.Secret, o.Cell)
	h := holdingOf(reader, func(store.Kept) bool { return true })
	h.frozen, h.frozenErr = o.ownFreezes()
	return h, err
}

// standingsOf returns the runs that a party has recorded as confirmed or presumed.
func standingsOf(party *store.Reader) Holding {
	return holdingOf(party, func(k store.Kept) bool { return k.Confirmed || k.Presumed })
}

func holdingOf(party *store.Reader, wanted func(store.Kept) bool) Holding {
	h := Holding{runs: new(spill.Sorter), reader: party}
	for k := range party.Runs {
		if wanted(k) {
			h.add(owned{id: k.ID, standing: standingOf(k), lost: k.Lost})
		}
		if standingOf(k) != unconfirmed {
			h.Confirmed++
		}
	}
	return h
}

// err says that any run may be missing.
func (h Holding) err() error {
	if h.runs == nil {
		return nil
	}
	return cmp.Or(h.reader.Err(), h.runs.Err())
}

func standingOf(k store.Kept) standing {
	switch {
	case k.Confirmed:
		return confirmed + standing(k.Rank)
	case k.Presumed || k.Unlogged:
		return unstated
	}
	return unconfirmed
}

func (o Operator) files(d host.Disk) *store.Files {
	return store.NewFiles(d, store.NewMember(o.Manifest, o.Secret), o.Secret, o.Cell)
}
