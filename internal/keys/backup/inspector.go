package backup

import (
	"bytes"
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// run is a transcript that has been read.
type run struct {
	id          ident.Digest
	record      []byte // the encoding of certificate
	certificate *dkg.Record
	transcript  *dkg.Transcript

	at       place
	standing standing
	keys     []service.KeyInfo // after findKeys
	lacked   *store.Recovered  // after prove, unless the party has the run
}

func (x *run) len() int { return len(x.transcript.Labels) }

// findKeys fills in keys.
func (x *run) findKeys() error {
	t := x.transcript
	if x.len() == 0 {
		return nil
	}
	ids, err := t.Keys()
	if err != nil {
		return err
	}
	x.keys = make([]service.KeyInfo, len(ids))
	for i, label := range t.FinalLabels() {
		x.keys[i] = service.KeyInfo{ID: ident.Key(ids[i]), Group: t.Group, Label: label}
	}
	return nil
}

// outline is a run without its bulk.
func (x *run) outline() *run { return &run{id: x.id, at: x.at, standing: x.standing, keys: x.keys} }

// inspector checks a backup's transcripts for one party. It is safe for concurrent use.
type inspector struct {
	operator Operator
	backup   fs.FS
	roster   *dkg.Roster
	files    *store.Files // on no disk
	// own, if not nil, reads the party's own copy of a transcript.
	own func(ident.Digest) (*dkg.Record, error)
}

func (o Operator) inspector(backup fs.FS) inspector {
	return inspector{operator: o, backup: backup, roster: o.Manifest.Roster(), files: o.files(nil)}
}

// parse decodes a transcript with its certificate, and checks neither.
func (in inspector) parse(record []byte) (*run, error) {
	certificate := new(dkg.Record)
	if codec.Decode(record, certificate.Fields) != nil {
		return nil, ErrDamaged
	}
	t, err := in.roster.Parse(certificate.Transcript)
	if err != nil {
		return nil, err
	}
	return &run{id: t.ID, record: record, certificate: certificate, transcript: t}, nil
}

// prove checks a run's n signatures and the party's shares in it. The party did that before
// it sealed its own copy, so an equal one needs no more, which takes a fiftieth of the time.
func (in inspector) prove(x *run) error {
	held := false
	if in.own != nil {
		own, err := in.own(x.id)
		held = err == nil
		if held && bytes.Equal(own.Transcript, x.certificate.Transcript) && slices.Equal(own.Endorsements, x.certificate.Endorsements) {
			return nil
		}
	}
	shares, err := in.files.Recover(x.certificate)
	if !held {
		x.lacked = shares
	}
	return err
}

// check returns the run in a record if it is the one wanted, and sound. proven says that those very bytes have passed before.
func (in inspector) check(id ident.Digest, record []byte, proven bool) (*run, error) {
	x, err := in.parse(record)
	switch {
	case err != nil:
		return nil, err
	case x.id != id:
		return nil, ErrDamaged
	case proven:
		return x, nil
	}
	return x, in.prove(x)
}

// fetch reads a run from the party's own disk.
func (in inspector) fetch(id ident.Digest) (*run, error) {
	certificate, err := in.own(id)
	if err != nil {
		return nil, err
	}
	return in.check(id, codec.Append(make([]byte, 0, len(certificate.Transcript)+640), certificate.Fields), true)
}

// entries returns the runs that a file should hold, or its own name if that is unknown.
func (in inspector) entries(name fileName) []entry {
	var x *contents
	if name.packed {
		x, _ = in.operator.readContents(in.backup, name)
	}
	if name.packed && x == nil {
		x = in.operator.readPack(in.backup, name).contents
	}
	if x == nil {
		return []entry{{id: name.id}}
	}
	return x.entries
}

// records returns as much as can be read of a file of either kind.
func (in inspector) records(name fileName, wanted func(entry int) bool) ([]entry, [][]byte) {
	if !name.packed {
		record, _, _ := in.operator.readFile(in.backup, name.path())
		return []entry{{id: name.id}}, [][]byte{record}
	}
	p := in.operator.readPack(in.backup, name)
	if p.contents == nil {
		return nil, nil
	}
	return p.entries, p.open(p.data, wanted)
}
