package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A pack is a file of many transcripts: each sealed by itself, so that damage costs only those that it hits; then an
// envelope with its contents; then that envelope's length. The same envelope is also a file in contentsDir, so that
// the loss of either leaves it known what the pack held. Both are named after the hash of the contents, which the index signs.

const (
	packSuffix  = ".pack"
	contentsDir = "contents"
	entryKind   = "backup pack"

	packBytes   = 2 << 20 // past which a pack is full; a worker holds one several times over
	packEntries = 4096
	maxPack     = 8 << 20 // that is read
	lengthBytes = 4

	// leastFiles is how many a backup is spread over, so that the loss of one costs few keys.
	leastFiles = 16
)

// runsPerFile is the most that a new file takes, in a backup of so many. A run that is alone needs no pack.
func runsPerFile(runs int) int { return min(max(1, runs/leastFiles), packEntries) }

// contents describes a pack.
type contents struct {
	key     seal.Key
	body    ident.Digest // of all the sealed transcripts
	entries []entry
}

type entry struct {
	id   ident.Digest
	keys int
	size int // when sealed
}

func (x *contents) fields(c *codec.Codec) {
	c.Fixed(x.key[:])
	c.Fixed(x.body[:])
	codec.List(c, &x.entries, packEntries, func(e *entry, c *codec.Codec) {
		c.Fixed(e.id[:])
		codec.Uint(c, &e.keys)
		codec.Uint(c, &e.size)
		c.Require(e.keys <= dkg.MaxKeys && e.size <= maxPack)
	})
	c.Require(x.bodyBytes() <= maxPack)
}

func (x *contents) bodyBytes() (size int) {
	for _, e := range x.entries {
		size += e.size
	}
	return size
}

func (x *contents) name() fileName {
	return fileName{id: sha256.Sum256(codec.Append(nil, x.fields)), packed: true}
}

func (n fileName) contentsPath() string { return store.FileName(contentsDir, n.id) }

// newPack returns the contents and the body of a pack of some runs.
func newPack(runs []*run) (*contents, []byte) {
	x := new(contents)
	rand.Read(x.key[:])
	records := make([][]byte, len(runs))
	for i, r := range runs {
		records[i] = r.record
		x.entries = append(x.entries, entry{id: r.id, keys: r.len(), size: len(r.record) + seal.Overhead})
	}
	body := x.seal(records)
	x.body = sha256.Sum256(body)
	return x, body
}

// seal gives the same body each time, which lets an export mend a pack under its own name.
func (x *contents) seal(records [][]byte) []byte {
	box := seal.NewBox(&x.key, 0, 0)
	body := make([]byte, 0, x.bodyBytes()+64*len(records)+1024) // with room for what follows it
	for i, record := range records {
		body = box.Seal(body, entryKind, x.entries[i].id[:], record)
	}
	return body
}

// open returns the encoded records in a pack, with nil for each that is damaged or not wanted.
func (x *contents) open(pack []byte, wanted func(entry int) bool) [][]byte {
	box := seal.NewBox(&x.key, 0, 0)
	records := make([][]byte, len(x.entries))
	for i, e := range x.entries {
		if e.size > len(pack) {
			break
		}
		if wanted(i) {
			records[i], _ = box.Open(nil, entryKind, e.id[:], pack[:e.size])
		}
		pack = pack[e.size:]
	}
	return records
}

func everyEntry(int) bool { return true }

// intact reports whether a pack has the very body that was written.
func (x *contents) intact(pack []byte) bool {
	return len(pack) >= x.bodyBytes() && sha256.Sum256(pack[:x.bodyBytes()]) == x.body
}

// write puts the pack first, since it is of use without the other file.
func (x *contents) write(to directory, m *manifest.Manifest, body []byte) error {
	name := x.name()
	envelope, err := enclose(m, name.contentsPath(), transcriptVersion, codec.Append(nil, x.fields))
	if err != nil {
		return err
	}
	pack := binary.BigEndian.AppendUint32(append(body, envelope...), uint32(len(envelope)))
	if err := to.write(name.path(), pack); err != nil {
		return err
	}
	return to.write(name.contentsPath(), envelope)
}

func parseContents(name fileName, plain []byte) *contents {
	x := new(contents)
	if sha256.Sum256(plain) != name.id || codec.Decode(plain, x.fields) != nil {
		return nil
	}
	return x
}

// readContents reads the copy that is a file of its own.
func (o Operator) readContents(backup fs.FS, name fileName) (*contents, error) {
	plain, _, err := o.readFile(backup, name.contentsPath())
	if err != nil {
		return nil, err
	}
	x := parseContents(name, plain)
	if x == nil {
		return nil, fmt.Errorf("%s: %w", name.contentsPath(), ErrDamaged)
	}
	return x, nil
}

// contentsAtEnd reads the copy that ends a pack, or returns nil.
func (o Operator) contentsAtEnd(name fileName, pack []byte) *contents {
	end := len(pack) - lengthBytes
	if end < 0 {
		return nil
	}
	start := int64(end) - int64(binary.BigEndian.Uint32(pack[end:]))
	if start < 0 {
		return nil
	}
	plain, _, _ := disclose(o.Secret, name.contentsPath(), pack[start:end])
	x := parseContents(name, plain)
	if x == nil || int64(x.bodyBytes()) != start {
		return nil
	}
	return x
}

// pack is as much of one as could be read.
type pack struct {
	*contents // nil if neither copy is sound
	data      []byte
	// What is wrong with each of the two files, apart from the transcripts.
	packErr, contentsErr error
}

func (o Operator) readPack(backup fs.FS, name fileName) (p pack) {
	p.data, p.packErr = readAround(backup, name.path())
	p.contents, p.contentsErr = o.readContents(backup, name)
	switch atEnd := o.contentsAtEnd(name, p.data); {
	case atEnd != nil:
		p.contents = atEnd
	case p.packErr == nil:
		p.packErr = fmt.Errorf("%s: %w", name.path(), ErrDamaged)
	}
	return p
}

// readAround reads a pack, with zeros in place of any bad sector.
func readAround(backup fs.FS, path string) (_ []byte, failed error) {
	size, err := sizeOf(backup, path, maxPack)
	if err != nil {
		return nil, err
	}
	f, err := backup.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, size)
	read, failed := io.ReadFull(f, data)
	const sector = 4096
	if from, ok := f.(io.ReaderAt); ok {
		for at := read - read%sector; at < len(data) && failed != nil; at += sector {
			_, _ = from.ReadAt(data[at:min(at+sector, len(data))], int64(at)) // the first error speaks for the rest
		}
	}
	return data, failed
}
