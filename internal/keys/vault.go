package keys

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Directories of the data directory. Each name is also its records' sealed kind.
const (
	transcriptDir = "keys/transcripts" // certified transcripts: the truth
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

	certified, pending *rack

	// The share log's open segment, which only save touches. Every start and
	// every failed write begins a new one, so nothing follows a torn record.
	segment     uint64
	segmentSize int
}

// NewVault returns the keys that a party keeps on d for one cell.
func NewVault(d host.Disk, m *manifest.Manifest, self *secret.Party, cell ident.Cell) *Vault {
	box := seal.NewBox(self.Sealing(), self.Number, cell)
	return &Vault{
		disk: d, box: box, member: NewMember(m, self),
		certified: newRack(d, box, transcriptDir), pending: newRack(d, box, pendingDir),
	}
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

// List returns the IDs of the certified transcripts. It comes before any Read.
func (v *Vault) List() ([]ident.Digest, error) {
	found, err := v.certified.load()
	return found.ids, err
}

// Read returns a certified transcript.
func (v *Vault) Read(id ident.Digest) (*dkg.Record, error) {
	rec, _, err := v.certified.read(id)
	return rec, err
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

// files is what saving one run writes. Any part may be missing.
type files struct {
	transcript entry
	found      string // where the transcript was found instead; its writer may have died before it synced
	frame      []byte // for the share log, sealed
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
		transcript: newEntry(t.ID, &dkg.Record{Endorsements: stored, Transcript: t.Bytes}),
		frame:      v.box.Seal(append(frame, t.ID[:]...), shareDir, t.ID[:], plain),
	}
	clear(plain)
	return r
}

// Save writes runs durably, with one sync for many. Calls must take turns.
func (v *Vault) Save(runs ...*Recovered) error {
	for len(runs) > 0 {
		group := make([]*files, groupSize(len(runs), func(i int) int { return runs[i].files.size() }))
		for i := range group {
			group[i] = &runs[i].files
		}
		if _, err := v.save(group); err != nil {
			return err
		}
		runs = runs[len(group):]
	}
	return nil
}

// written is how far a save came.
type written struct {
	bytes       int
	transcripts bool
}

// save writes shares last, so that one in their log shows that its transcript was synced.
func (v *Vault) save(group []*files) (written, error) {
	var entries []entry
	var frames []byte
	var synced []string
	for _, f := range group {
		if f.transcript != nil {
			entries = append(entries, f.transcript)
		}
		if strings.HasSuffix(f.found, logSuffix) && !slices.Contains(synced, f.found) {
			if err := v.disk.Append(f.found, nil, true); err != nil {
				return written{}, err
			}
			synced = append(synced, f.found)
		}
		frames = append(frames, f.frame...)
	}
	size, err := v.certified.write(v.disk, entries)
	if err != nil {
		return written{}, err
	}
	if len(frames) == 0 {
		return written{size, true}, nil
	}
	if err = v.appendShares(frames); err != nil {
		return written{size, true}, err
	}
	return written{size + len(frames), true}, nil
}

// appendShares does not sync: what is lost is made again from the transcripts.
func (v *Vault) appendShares(frame []byte) error {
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
func readShares(box *seal.Box, segment []byte, each func(*shareSet)) (sound bool) {
	sound = true
	var plain []byte
	for len(segment) >= frameHeader {
		size, id := int64(binary.BigEndian.Uint32(segment)), segment[4:frameHeader]
		if segment = segment[frameHeader:]; size > int64(len(segment)) {
			return false
		}
		set := shareSet{id: ident.Digest(id)}
		var err error
		if plain, err = box.Open(plain[:0], shareDir, id, segment[:size]); err == nil {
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
