package audit

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

const maxLine = 4 << 10

// ErrBadExport means that a file is not a whole export signed by a party of the cluster.
var ErrBadExport = errors.New("not a valid export")

// Cursor is where an export ended.
type Cursor struct {
	header header
	end    end
}

// ReadCursor checks an export's signature and returns where it ended. It leaves
// the chain to Verify.
func ReadCursor(r io.Reader, m *manifest.Manifest) (*Cursor, error) {
	return read(r, m, nil)
}

// visitor is given each group of an export with its hash and line number.
// Nothing it is given is authentic until read has returned without error.
type visitor func(g *journal.Group, hash ident.Digest, line int)

type parser struct {
	Cursor
	manifest *manifest.Manifest
	visit    visitor // nil to pass over the groups
	hash     hash.Hash
	lines    int

	begun, ended, signed bool

	group     *journal.Group // being put together
	groupLine int
	reached   end // by the groups so far
	encoded   []byte
}

// scanLines yields an export's lines whatever a transfer did to their ends.
func scanLines(r io.Reader, visit func(number int, text []byte) error) error {
	scanner := bufio.NewScanner(bufio.NewReaderSize(r, 1<<20))
	scanner.Buffer(make([]byte, maxLine), maxLine)
	number := 1
	for ; scanner.Scan(); number++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		if err := visit(number, text); err != nil {
			return fmt.Errorf("%w: line %d: %w", ErrBadExport, number, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%w: line %d is longer than %d bytes", ErrBadExport, number, maxLine)
	}
	return scanner.Err()
}

func read(r io.Reader, m *manifest.Manifest, visit visitor) (*Cursor, error) {
	p := &parser{manifest: m, visit: visit, hash: sha256.New()}
	err := scanLines(r, func(number int, text []byte) error {
		p.lines = number
		err := p.decode(text)
		p.hash.Write(text)
		p.hash.Write([]byte{'\n'})
		return err
	})
	if err == nil && !p.signed {
		err = fmt.Errorf("%w: it stops before its signature, so it was cut short", ErrBadExport)
	}
	if err != nil {
		return nil, err
	}
	return &p.Cursor, nil
}

func (p *parser) decode(text []byte) error {
	if p.visit == nil && p.begun && !p.ended && !bytes.HasPrefix(text, []byte(`{"end":`)) {
		return nil
	}
	var l line
	if err := decodeLine(text, &l); err != nil {
		return err
	}
	return p.take(&l)
}

func (p *parser) take(l *line) error {
	switch {
	case p.signed:
		return errors.New("text follows the signature; give each export as a file of its own")
	case !p.begun:
		return p.begin(l.Export)
	case p.ended:
		p.signed = ed25519.Verify(p.manifest.Party(p.header.Party).Identity, p.hash.Sum([]byte(signingContext)), l.Signature)
		if !p.signed || l.hasContent() {
			return fmt.Errorf("party %d did not sign these lines; the file was changed", p.header.Party)
		}
	case l.End != nil:
		p.closeGroup()
		if p.end, p.ended = *l.End, true; p.visit != nil && (p.end.Groups != p.reached.Groups || p.end.Head != p.reached.Head) {
			return errors.New("the last group does not have the hash that the export ends on")
		}
	case l.Group != nil:
		p.closeGroup()
		g := l.Group
		p.group = &journal.Group{Number: g.Number, Start: g.Start, Previous: ident.Digest(g.Previous), Run: ident.Incarnation(g.Run), UnixMS: g.UnixMS}
		p.groupLine = p.lines
	default:
		return p.extendGroup(l)
	}
	return nil
}

func (l *line) hasContent() bool {
	return l.Export != nil || l.Group != nil || l.Claim != nil || l.Request != nil || l.Release != nil || l.End != nil
}

func (p *parser) begin(h *header) error {
	switch {
	case h == nil:
		return errors.New("it does not start as an export does")
	case h.Format != formatName:
		return fmt.Errorf("its format is %q, and this release reads %q", h.Format, formatName)
	case ident.ClusterID(h.Cluster) != p.manifest.Cluster().ID || p.manifest.Party(h.Party) == nil:
		return errors.New("it is from another cluster than the manifest's")
	}
	p.header, p.begun = *h, true
	return nil
}

func (p *parser) extendGroup(l *line) error {
	g := p.group
	switch {
	case g == nil:
	case l.Claim != nil && len(g.Releases) == 0:
		g.Entries = append(g.Entries, l.Claim.entry(p.header.Party))
		return nil
	case l.Release != nil:
		g.Releases = append(g.Releases, journal.Release{Claim: ident.Digest(l.Release.Claim), Items: wire.Bits(l.Release.Items), Lengths: l.Release.Lengths})
		return nil
	case l.Request != nil && len(g.Entries) > 0 && len(g.Releases) == 0:
		if e := g.Entries[len(g.Entries)-1]; len(e.Items) < wire.MaxBatch {
			return l.Request.addTo(p.header.Cell, e)
		}
	}
	return errors.New("the line is out of place")
}

func (p *parser) closeGroup() {
	if p.group == nil {
		return
	}
	p.encoded = p.group.Append(p.encoded[:0])
	hash := journal.Hash(p.encoded)
	p.reached = end{Groups: p.group.Number + 1, Head: hex32(hash)}
	p.visit(p.group, hash, p.groupLine)
}
