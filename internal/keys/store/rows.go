package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The kinds of row in the index, by the first byte of their keys. A position is that of a run in the catalog.
const (
	rowChain   = 'c' // position: the hash of the catalog before it, if a checkpoint ended there
	rowGroup   = 'g' // group, 0: how many shares it has
	rowHeir    = 'h' // ID of a run of the last epoch: ID of the run that inherited its keys
	rowKey     = 'k' // ID of a key, position: the share
	rowLabel   = 'l' // group, 0, label, 0, ID of a key: position. No name has a zero, so this is the order of listings.
	rowMembers = 'm' // position: the start of each key's ID
	rowPlace   = 'p' // position: what the catalog lists
	rowRun     = 'r' // ID of a run: the run, and where its transcript lies. Only this kind and rowGroup are ever replaced.

	keySize    = len(ident.Key{})
	memberSize = 4
)

// stem is [index.Dir.Stem].
func stem(key []byte) []byte {
	switch key[0] {
	case rowKey:
		return key[:1+keySize]
	case rowLabel:
		return key[:len(key)-keySize]
	}
	return key
}

func atPosition(kind byte, position int) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, uint32(position))
}

func withID(kind byte, id [32]byte) []byte { return slices.Concat([]byte{kind}, id[:]) }

func appendName(dst []byte, name Name) []byte {
	dst = append(append(append(dst, rowLabel), name.Group...), 0)
	return append(append(dst, name.Label...), 0)
}

// keyRow is the value of a rowKey.
type keyRow struct {
	inherited bool
	*Share
}

func (x *keyRow) fields(c *codec.Codec) {
	c.Bool(&x.inherited)
	codec.Uint(c, &x.column)
	secretFields(&x.Secret, c)
	c.Fixed(x.Point[:])
	c.Fixed(x.Public[:])
	c.Fixed(x.Bond[:]) // as it was when the share was checked, so that damage in RAM since then still shows
	c.String(&x.group, ident.MaxName)
	c.String(&x.label, ident.MaxName)
}

func (s *Share) decode(key, value []byte) error {
	s.id = ident.Key(key[1:])
	s.position = binary.BigEndian.Uint32(key[1+keySize:])
	return codec.Decode(value, (&keyRow{Share: s}).fields)
}

// decodeLabel returns a share that only describes its key, and cannot sign.
func decodeLabel(key, value []byte) *Share {
	names := stem(key)
	group, label, _ := bytes.Cut(names[1:len(names)-1], []byte{0})
	return &Share{id: ident.Key(key[len(names):]), group: string(group), label: string(label), position: binary.BigEndian.Uint32(value)}
}

// runRow is the value of a rowRun. It has only what never changes about the run.
type runRow struct {
	*Run
	place transcripts.Place
}

func (x *runRow) fields(c *codec.Codec) {
	codec.Uint(c, &x.Position)
	codec.Uint(c, &x.Keys)
	c.String(&x.Group, ident.MaxName)
	codec.Uint(c, &x.Revision)
	codec.List(c, &x.Sources, dkg.MaxSources, digestFields)
	codec.Uint(c, &x.Estate)
	dkg.HeldBackFields(c, &x.HeldBack, ident.MaxParties*dkg.MaxHeldBack)
	x.place.Fields(c)
}

func digestFields(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) }

// addRows adds all the rows of a run but its rowRun. Its ID and position decide those of its keys. It is safe in jobs.
func addRows(b *index.Batch, r *Run, shares []Share) {
	b.Add(atPosition(rowPlace, r.Position), codec.Append(nil, new(r.lot()).Fields))
	for _, source := range r.Sources {
		b.Add(withID(rowHeir, source), r.ID[:])
	}
	position := atPosition(0, r.Position)[1:]
	var key, members []byte
	value := make([]byte, 0, 1024)
	for i := range shares {
		s := &shares[i]
		members = append(members, s.id[:memberSize]...)
		key = append(append(append(key[:0], rowKey), s.id[:]...), position...)
		b.AddImplied(key, codec.Append(value, (&keyRow{len(r.Sources) > 0, s}).fields))
		if s.label != "" {
			key = append(appendName(key[:0], s.Name()), s.id[:]...)
			b.AddImplied(key, position)
		}
	}
	clear(value[:cap(value)])
	b.Add(atPosition(rowMembers, r.Position), members)
}

// searcher reads the index. Its methods block, and return nil for what is not there.
type searcher struct{ index.Set }

func (x searcher) share(id ident.Key) (s *Share, _ error) {
	key := [1 + keySize]byte{rowKey}
	copy(key[1:], id[:])
	err := x.Any(key[:], func(key, value []byte) error {
		s = new(Share)
		return s.decode(key, value)
	})
	return s, err
}

func (x searcher) named(name Name) (s *Share, _ error) {
	want := appendName(make([]byte, 0, 3+2*ident.MaxName), name)
	err := x.Any(want, func(key, value []byte) error {
		if len(stem(key)) == len(want) { // a name that is asked for may have a zero
			s = &Share{id: ident.Key(key[len(want):]), group: name.Group, label: name.Label, position: binary.BigEndian.Uint32(value)}
		}
		return nil
	})
	return s, err
}

// run returns one as it is unless it is resident: confirmed for good, and on the disk.
func (x searcher) run(id ident.Digest) (r *Run, _ error) {
	err := x.Latest(withID(rowRun, id), func(_, value []byte) error {
		r = settledRun()
		r.ID = id
		row := runRow{Run: r}
		err := codec.Decode(value, row.fields)
		r.filed = row.place
		return err
	})
	return r, err
}

func settledRun() *Run {
	r := &Run{logged: true}
	r.stand(Confirmed)
	return r
}

// runAt is for a position that the index must have.
func (x searcher) runAt(position int) (r *Run, _ error) {
	var lot wire.Lot
	err := x.Any(atPosition(rowPlace, position), func(_, value []byte) error { return codec.Decode(value, lot.Fields) })
	if err == nil {
		r, err = x.run(lot.ID)
	}
	if err == nil && r == nil {
		err = pages.ErrDamaged
	}
	return r, err
}

func (x searcher) digest(key []byte) (d ident.Digest, _ error) {
	err := x.Any(key, func(_, value []byte) error {
		d = ident.Digest(value)
		return nil
	})
	return d, err
}

func groupKey(group string) []byte { return append(append([]byte{rowGroup}, group...), 0) }

func (x searcher) countIn(group string) (count int, _ error) {
	err := x.Latest(groupKey(group), func(_, value []byte) error {
		count = int(binary.BigEndian.Uint64(value))
		return nil
	})
	return count, err
}

func (x searcher) heir(source ident.Digest) (*Run, error) {
	id, err := x.digest(withID(rowHeir, source))
	if err != nil {
		return nil, err
	}
	return x.run(id)
}

// shares is for a run that the index must have.
func (x searcher) shares(position int) ([]Share, error) {
	sc := x.Scan()
	defer sc.Close()
	want := atPosition(rowMembers, position)
	if err := sc.Seek(want); err != nil {
		return nil, err
	}
	key, members := sc.Row()
	if !bytes.Equal(key, want) {
		return nil, pages.ErrDamaged
	}
	shares := make([]Share, len(members)/memberSize)
	found := 0
	keys := index.Set{sc.Segment()}.Scan() // a run's rows stay together
	defer keys.Close()
	for _, member := range slices.SortedFunc(slices.Chunk(members, memberSize), bytes.Compare) {
		prefix := append([]byte{rowKey}, member...)
		err := keys.Seek(prefix)
		for key, value := keys.Row(); err == nil && bytes.HasPrefix(key, prefix); key, value = keys.Row() {
			var s Share
			if s.decode(key, value) == nil && s.Position() == position {
				shares[s.column] = s
				found++
			}
			err = keys.Next()
		}
		if err != nil {
			return nil, err
		}
	}
	if found != len(shares) {
		return nil, pages.ErrDamaged
	}
	return shares, nil
}

// wholeRun is a run with its shares.
type wholeRun struct {
	*Run
	shares []Share
}

// precedents is what the index has that bears on a run which has come.
type precedents struct {
	same   *Run
	rivals []wholeRun // which have one of its labels or keys
}

func (x searcher) precedents(set *shareSet) (p precedents, err error) {
	p.same, err = x.run(set.id)
	if err != nil || p.same != nil || len(x.Set) == 0 {
		return p, err
	}
	var positions []int
	for i := range set.keys {
		same, err := x.share(set.keys[i].ID)
		if err != nil {
			return p, err
		}
		named, err := x.named(Name{set.group, set.labels[i]})
		if err != nil {
			return p, err
		}
		for _, s := range []*Share{same, named} {
			if s != nil && !slices.Contains(positions, s.Position()) {
				positions = append(positions, s.Position())
			}
		}
	}
	for _, position := range positions {
		r, err := x.runAt(position)
		if err != nil {
			return p, err
		}
		shares, err := x.shares(position)
		if err != nil {
			return p, err
		}
		p.rivals = append(p.rivals, wholeRun{r, shares})
	}
	return p, nil
}
