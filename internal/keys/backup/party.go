package backup

import (
	"cmp"
	"io/fs"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/keys/store"
)

// Holding is the transcripts that a party's data directory has, or has had. The zero value has none.
type Holding struct {
	runs   *spill.Sorter
	reader *store.Reader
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
	reader, ids, err := store.OpenReader(data, o.Secret, o.Cell)
	h := Holding{runs: new(spill.Sorter), reader: reader}
	for i, id := range ids {
		h.add(owned{id: id, standing: standingAt(reader, id), lost: i >= len(reader.Found)})
	}
	return h, err
}

func standingAt(party *store.Reader, id ident.Digest) standing {
	switch rank, is, known := party.Confirmed(id); {
	case is:
		return confirmed + standing(rank)
	case known:
		return unconfirmed
	}
	return unstated
}

// confirmedIn returns the runs that a stopped party has confirmed.
func confirmedIn(files *store.Files) Holding {
	h := Holding{runs: new(spill.Sorter)}
	for id, own := range files.Ranks() {
		h.add(owned{id: id, standing: confirmed + standing(own)})
	}
	return h
}

func (o Operator) files(d host.Disk) *store.Files {
	return store.NewFiles(d, store.NewMember(o.Manifest, o.Secret), o.Secret, o.Cell)
}
