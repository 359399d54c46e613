package keys

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"sync"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Directories of the data directory. Each name is also its records' sealed kind.
const (
	transcriptDir = "keys/transcripts" // certified transcripts, a file each: the truth
	pendingDir    = "keys/pending"     // transcripts that the party has endorsed as stored
	shareDir      = "keys/shares"      // a log of decrypted shares, which only makes a start fast

	sharesVersion         = 1
	handoverSharesVersion = 2 // adds sources and estate
	segmentBytes          = 16 << 20
	frameHeader           = 4 + len(ident.Digest{})
)

// Vault is a party's keys on disk. Its methods block.
type Vault struct {
	disk   host.Disk
	box    *seal.Box
	member *dkg.Member

	// The share log's open segment, which only save touches. Every start and
	// every failed write begins a new one, so nothing follows a torn record.
	logging     sync.Mutex
	segment     uint64
	segmentSize int
}

// NewVault returns the keys that a party keeps on d for one cell.
func NewVault(d host.Disk, m *manifest.Manifest, self *secret.Party, cell ident.Cell) *Vault {
	return &Vault{disk: d, box: seal.NewBox(self.Sealing(), self.Number, cell), member: NewMember(m, self)}
}

// FileName is the name of the file in dir that holds a transcript.
func FileName(dir string, id ident.Digest) string { return dir + "/" + hex.EncodeToString(id[:]) }

func parseName(name string) (ident.Digest, bool) {
	id, err := hex.DecodeString(name)
	if err != nil || len(id) != len(ident.Digest{}) {
		return ident.Digest{}, false
	}
	return ident.Digest(id), true
}

// list returns the IDs that the files of dir are named after, and their total size.
func (v *Vault) list(dir string) (ids []ident.Digest, size int64, err error) {
	files, err := v.disk.List(dir)
	for _, f := range files {
		if id, ok := parseName(f.Name); ok {
			ids, size = append(ids, id), size+f.Size
		}
	}
	return ids, size, err
}

// List returns the IDs of the certified transcripts.
func (v *Vault) List() ([]ident.Digest, error) {
	ids, _, err := v.list(transcriptDir)
	return ids, err
}

// Read returns a certified transcript.
func (v *Vault) Read(id ident.Digest) (*dkg.Record, error) { return v.read(transcriptDir, id) }

func (v *Vault) read(dir string, id ident.Digest) (*dkg.Record, error) {
	sealed, err := v.disk.Read(FileName(dir, id))
	if err != nil {
		return nil, err
	}
	return openRecord(v.box, dir, id, sealed)
}

func openRecord(box *seal.Box, dir string, id ident.Digest, sealed []byte) (*dkg.Record, error) {
	rec := new(dkg.Record)
	plain, err := box.Open(nil, dir, id[:], sealed)
	if err == nil {
		err = codec.Decode(plain, rec.Fields)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", FileName(dir, id), err)
	}
	return rec, nil
}

func (v *Vault) seal(dir string, id ident.Digest, rec *dkg.Record) []byte {
	return v.box.Seal(nil, dir, id[:], codec.Append(nil, rec.Fields))
}

// shareSet is a party's shares of the keys of one run.
type shareSet struct {
	id     ident.Digest
	group  string
	labels []string
	keys   []dkg.Key

	// In a handover.
	sources []ident.Digest
	estate  int
}

func (s *shareSet) fields(c *codec.Codec) {
	version := sharesVersion
	if len(s.sources) > 0 || len(s.keys) == 0 {
		version = handoverSharesVersion
	}
	codec.Uint(c, &version)
	c.Require(version == sharesVersion || version == handoverSharesVersion)
	if version == handoverSharesVersion {
		codec.List(c, &s.sources, dkg.MaxSources, func(id *ident.Digest, c *codec.Codec) { c.Fixed(id[:]) })
		codec.Uint(c, &s.estate)
	}
	c.String(&s.group, ident.MaxName)
	codec.List(c, &s.labels, dkg.MaxKeys, func(label *string, c *codec.Codec) { c.String(label, ident.MaxName) })
	codec.List(c, &s.keys, dkg.MaxKeys, keyFields)
	c.Require(len(s.keys) == len(s.labels))
}

func keyFields(k *dkg.Key, c *codec.Codec) {
	var raw [32]byte
	scalar := k.Secret.Scalar()
	if c.Reading() {
		c.Fixed(raw[:])
		_, err := scalar.SetCanonicalBytes(raw[:])
		c.Require(err == nil)
		k.Secret = frost.NewKeyShare(&scalar)
	} else {
		c.Fixed(scalar.Bytes())
	}
	c.Fixed(k.ID[:])
	c.Fixed(k.Point[:])
	c.Fixed(k.Public[:])
}

// files is what saving one run writes, already sealed. Either part may be nil.
type files struct {
	id         ident.Digest
	transcript []byte
	frame      []byte // for the share log
}

func (f *files) size() int { return len(f.transcript) + len(f.frame) }

// Recovered is a certified transcript whose shares have been checked.
type Recovered struct {
	shares shareSet
	files  files
}

// Len is the number of keys.
func (r *Recovered) Len() int { return len(r.shares.keys) }

// Keys describes them.
func (r *Recovered) Keys() []service.KeyInfo {
	keys := make([]service.KeyInfo, r.Len())
	for i, label := range r.shares.labels {
		keys[i] = service.KeyInfo{ID: r.shares.keys[i].ID, Group: r.shares.group, Label: label}
	}
	return keys
}

// Recover checks a record's n signatures and the party's shares in it (rule 20).
// It does not touch the disk, and is safe for concurrent use.
func (v *Vault) Recover(rec *dkg.Record) (*Recovered, error) {
	t, err := v.member.Verify(dkg.Stored, rec)
	if err != nil {
		return nil, err
	}
	keys, err := v.member.Open(t)
	if err != nil {
		return nil, err
	}
	return v.pack(t, rec.Endorsements, keys), nil
}

func (v *Vault) pack(t *dkg.Transcript, stored []dkg.Endorsement, keys []dkg.Key) *Recovered {
	r := &Recovered{shares: shareSet{id: t.ID, group: t.Group, labels: t.Labels, keys: keys, sources: t.Sources, estate: t.Estate.Keys}}
	plain := codec.Append(make([]byte, 0, (len(keys)+1)*(162+ident.MaxName)+32*len(t.Sources)), r.shares.fields)
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(plain)+seal.Overhead))
	r.files = files{
		id:         t.ID,
		transcript: v.seal(transcriptDir, t.ID, &dkg.Record{Endorsements: stored, Transcript: t.Bytes}),
		frame:      v.box.Seal(append(frame, t.ID[:]...), shareDir, t.ID[:], plain),
	}
	clear(plain)
	return r
}

// Save writes a run durably.
func (v *Vault) Save(r *Recovered) error { return v.save(r.files) }

func (v *Vault) save(f files) error {
	if f.transcript != nil {
		if err := v.disk.Replace(FileName(transcriptDir, f.id), f.transcript); err != nil {
			return err
		}
	}
	if f.frame != nil {
		if err := v.appendShares(f.frame); err != nil {
			return err
		}
	}
	return v.disk.Remove(FileName(pendingDir, f.id))
}

// appendShares does not sync: what is lost is made again from the transcripts.
func (v *Vault) appendShares(frame []byte) error {
	v.logging.Lock()
	defer v.logging.Unlock()
	if v.segmentSize == 0 {
		segments, err := v.disk.List(shareDir)
		if err != nil {
			return err
		}
		v.segment = 0
		for _, f := range segments {
			if n, err := strconv.ParseUint(f.Name, 10, 32); err == nil && f.Size > 0 {
				v.segment = max(v.segment, n+1)
			}
		}
	}
	err := v.disk.Append(fmt.Sprintf("%s/%010d", shareDir, v.segment), frame, false)
	if v.segmentSize += len(frame); err != nil || v.segmentSize > segmentBytes {
		v.segmentSize = 0
	}
	return err
}

// readShares calls each for every sound record of a segment, and reports whether
// there was nothing else in it.
func (v *Vault) readShares(segment []byte, each func(*shareSet)) (sound bool) {
	sound = true
	var plain []byte
	for len(segment) >= frameHeader {
		size, id := int64(binary.BigEndian.Uint32(segment)), segment[4:frameHeader]
		if segment = segment[frameHeader:]; size > int64(len(segment)) {
			return false
		}
		set := shareSet{id: ident.Digest(id)}
		var err error
		if plain, err = v.box.Open(plain[:0], shareDir, id, segment[:size]); err == nil {
			err = codec.Decode(plain, set.fields)
		}
		if err == nil {
			each(&set)
		}
		clear(plain)
		clear(set.keys)
		sound, segment = sound && err == nil, segment[size:]
	}
	return sound && len(segment) == 0
}
