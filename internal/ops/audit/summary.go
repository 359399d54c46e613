package audit

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A summary is a file with what Verify needs of one valid export. It is a frame for each
// group, an empty frame, and a frame with the export's cursor. A frame is:
//
//	length (4) | CRC-32 of the length and the content (4) | content

// summaryFormat is in each one's name. Raise it with any change here, or in what makes an export valid.
const summaryFormat = 2

const (
	frameHead = 8
	// unlimited is for lists that were bounded when their export was read.
	unlimited = math.MaxInt32
)

var errSummary = errors.New("the summary of an export is damaged")

// group is one link of a chain.
type group struct {
	link
	successor ident.ClusterID // zero unless it records a handover
	exports   []string        // of keys
	claims    []claim
	releases  []journal.Release

	from *export
}

// claim is one party's record of a batch.
type claim struct {
	digest   ident.Digest
	batch    ident.Digest // of all that its signers must agree on
	signers  ident.PartySet
	size     int           // in requests
	line     int           // zero if it is packed
	blocks   []ident.Block // of every signer
	nonces   ident.Span
	admitted wire.Bits
	requests []byte // their fingerprints, which only a summary has

	// The rest is not in a summary.
	origin
	group, unixMS uint64
	order         uint64           // among all claims, by member and then by chain
	release       *journal.Release // nil if none is recorded
	hearsay       bool             // it stands for the record of the signer whose nonces it has, but is a co-signer's
}

// origin is the place of a claim in the summaries.
type origin struct {
	from   *export
	offset int64 // of its group
	entry  int
}

// A request's fingerprint is a hash of its ID, and one of what is signed under that.
const idBytes, fingerprintBytes = 16, 32

func appendFingerprint(dst []byte, it *journal.Item) []byte {
	var buffer [len(it.Stamp) + ident.MaxName + frost.MaxPath]byte
	id := sha256.Sum256(append(append(buffer[:0], it.Stamp[:]...), it.Name...))
	content := sha256.Sum256(append(append(append(buffer[:0], it.Key[:]...), it.MessageHash[:]...), it.Path...))
	return append(append(dst, id[:idBytes]...), content[:fingerprintBytes-idBytes]...)
}

func (c *claim) fingerprint(i int) []byte { return c.requests[i*fingerprintBytes:][:fingerprintBytes] }

func summarizeClaim(e *journal.Entry) claim {
	size := len(e.Items)
	c := claim{digest: e.Claim, signers: e.Signers, size: size, blocks: e.Blocks, nonces: e.Nonces, admitted: wire.NewBits(size)}
	c.requests = make([]byte, 0, size*fingerprintBytes)
	all := append(make([]byte, 0, 34+48*size), byte(e.Signers), byte(e.Signers>>8))
	all = append(all, e.Claim[:]...)
	for i := range e.Items {
		it := &e.Items[i]
		c.requests = appendFingerprint(c.requests, it)
		all = append(append(all, c.fingerprint(i)...), it.Client[:]...)
		if it.Admitted {
			c.admitted.Set(i)
		}
	}
	c.batch = sha256.Sum256(all)
	return c
}

func summarizeGroup(g *journal.Group, hash ident.Digest, line int) *group {
	kept := &group{link: linkOf(g, hash), successor: g.Successor, exports: exportsIn(g), releases: g.Releases}
	for _, e := range g.Entries {
		c := summarizeClaim(e)
		if line != 0 {
			c.line = line + 1
			line += 1 + c.size
		}
		kept.claims = append(kept.claims, c)
	}
	return kept
}

func (g *group) fields(to *codec.Codec) {
	codec.Uint(to, &g.number)
	codec.Uint(to, &g.start)
	codec.Uint(to, &g.unixMS)
	to.Fixed(g.successor[:])
	codec.List(to, &g.exports, unlimited, func(text *string, to *codec.Codec) { to.String(text, unlimited) })
	to.Fixed(g.hash[:])
	to.Fixed(g.previous[:])
	to.Fixed(g.run[:])
	codec.List(to, &g.rollbacks, unlimited, func(id *ident.Digest, to *codec.Codec) { to.Fixed(id[:]) })
	codec.List(to, &g.claims, unlimited, (*claim).fields)
	codec.List(to, &g.releases, unlimited, releaseFields)
}

func (c *claim) fields(to *codec.Codec) {
	to.Fixed(c.digest[:])
	to.Fixed(c.batch[:])
	codec.Uint(to, &c.signers)
	codec.Uint(to, &c.size)
	codec.Uint(to, &c.line)
	codec.List(to, &c.blocks, unlimited, blockFields)
	blockFields(&c.nonces.Block, to)
	codec.Uint(to, &c.nonces.Offset)
	codec.Uint(to, &c.nonces.Count)
	to.Bytes((*[]byte)(&c.admitted), unlimited)
	to.Bytes(&c.requests, unlimited)
}

func blockFields(b *ident.Block, to *codec.Codec) {
	codec.Uint(to, &b.Party)
	to.Fixed(b.Birth[:])
	codec.Uint(to, &b.Index)
}

func releaseFields(r *journal.Release, to *codec.Codec) {
	to.Fixed(r.Claim[:])
	to.Bytes((*[]byte)(&r.Items), unlimited)
	codec.List(to, &r.Lengths, unlimited, func(n *uint64, to *codec.Codec) { codec.Uint(to, n) })
}

// storedCursor is a Cursor as a summary has it.
type storedCursor struct {
	Header header `json:"header"`
	End    end    `json:"end"`
	Digest hex32  `json:"digest"`
}

// writeSummary reads an export with p. What it writes has no cursor unless the export is valid.
func writeSummary(w io.Writer, p *parser, export io.Reader) error {
	out := bufio.NewWriterSize(w, 256<<10)
	var content []byte
	p.visit = func(g *journal.Group, hash ident.Digest, line int) error {
		content = codec.Append(content[:0], summarizeGroup(g, hash, line).fields)
		return writeFrame(out, content)
	}
	if err := p.read(export); err != nil {
		return err
	}
	cursor, err := json.Marshal(storedCursor{p.header, p.end, hex32(p.digest)})
	return errors.Join(err, writeFrame(out, nil), writeFrame(out, cursor), out.Flush())
}

// readSummary visits each group with its offset. The group is valid until the next.
func readSummary(r io.Reader, visit func(g *group, offset int64)) (Cursor, error) {
	in := bufio.NewReaderSize(r, 256<<10)
	var offset int64
	for {
		content, err := readFrame(in)
		if err != nil {
			return Cursor{}, err
		}
		if len(content) == 0 {
			break
		}
		var g group
		if codec.Decode(content, g.fields) != nil {
			return Cursor{}, errSummary
		}
		visit(&g, offset)
		offset += frameHead + int64(len(content))
	}
	var c storedCursor
	content, err := readFrame(in)
	if err == nil {
		err = json.Unmarshal(content, &c)
	}
	return Cursor{c.Header, c.End, ident.Digest(c.Digest)}, err
}

func checksum(length, content []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(length), crc32.IEEETable, content)
}

func writeFrame(out *bufio.Writer, content []byte) error {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(content)))
	_, _ = out.Write(binary.BigEndian.AppendUint32(head, checksum(head, content))) // the next write repeats an error
	_, err := out.Write(content)
	return err
}

func readFrame(in io.Reader) (content []byte, err error) {
	var head [frameHead]byte
	_, err = io.ReadFull(in, head[:])
	// A damaged length may not ask for more memory than the file has bytes.
	for left := int(binary.BigEndian.Uint32(head[:])); err == nil && left > 0; {
		n := min(left, 1<<20)
		content = slices.Grow(content, n)[:len(content)+n]
		_, err = io.ReadFull(in, content[len(content)-n:])
		left -= n
	}
	if err != nil || checksum(head[:4], content) != binary.BigEndian.Uint32(head[4:]) {
		return nil, errors.Join(errSummary, err)
	}
	return content, nil
}
