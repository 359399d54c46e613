package audit

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

var errPacking = fmt.Errorf("%w: its packed groups are malformed", files.ErrBadExport)

// ErrOtherCluster means that an export cannot be checked with this manifest.
var ErrOtherCluster = errors.New("it is from another cluster than the manifest's, or another epoch")

// Cursor is where an export ended.
type Cursor struct {
	header header
	end    end
	digest ident.Digest // of all that is signed
}

// ReadCursor checks an export's signature and returns where it ended. It leaves
// the chain to Verify.
func ReadCursor(r io.Reader, m *manifest.Manifest) (*Cursor, error) {
	p := &parser{manifest: m, oneEpoch: true}
	if err := p.read(r); err != nil {
		return nil, err
	}
	return &p.Cursor, nil
}

// visitor is given each group of an export with its hash and line number, which
// is zero if it is packed.
// Nothing it is given is authentic until read has returned without error.
type visitor func(g *journal.Group, hash ident.Digest, line int) error

type parser struct {
	Cursor
	manifest *manifest.Manifest
	oneEpoch bool         // no export of an earlier epoch will do
	visit    visitor      // nil to pass over the groups
	started  func(header) // may be nil
	hash     hash.Hash
	lines    int

	begun, ended, signed bool

	group     *journal.Group // being put together
	groupLine int
	groupTime string
	reached   end // by the groups so far
	encoded   []byte
	stopped   error // by the visitor
}

// readFile reads the export at path, and names it in any error.
func readFile(ctx context.Context, path string, with *parser) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return with.readNamed(ctx, path, file)
}

func (p *parser) readNamed(ctx context.Context, name string, r io.Reader) error {
	if err := p.read(cancellable{r, ctx.Err}); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (p *parser) read(r io.Reader) error {
	in, err := files.Open(r)
	if err != nil {
		return err
	}
	for p.hash = sha256.New(); ; {
		text, err := in.Line()
		switch {
		case err != nil, len(text) == 0 && p.signed:
			return err
		case len(text) == 0:
			return files.ErrCutShort
		}
		first := !p.begun
		p.lines = in.Lines
		if err := p.decode(text); p.stopped != nil {
			return p.stopped
		} else if err != nil {
			return fmt.Errorf("%w: line %d: %w", files.ErrBadExport, p.lines, err)
		}
		p.hash.Write(text)
		p.hash.Write([]byte{'\n'})
		if first && p.header.Packed {
			if err := p.readFrames(in); err != nil {
				return err
			}
		}
	}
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
		p.hash.Sum(p.digest[:0])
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
		p.group, p.groupLine = l.Group.group(), p.lines
		p.groupTime = timeOf(p.group)
	default:
		return p.extendGroup(l)
	}
	return nil
}

func (l *line) hasContent() bool {
	return l.Export != nil || l.Group != nil || l.Claim != nil || l.Request != nil || l.Release != nil || l.Event != nil || l.End != nil
}

func (p *parser) begin(h *header) error {
	if h != nil && !p.oneEpoch {
		p.manifest = p.manifest.EpochOf(h.Cell) // by the cell, so that no epoch's secret can speak for another's
	}
	switch {
	case h == nil:
		return errors.New("it does not start as an export does")
	case h.Format != formatName && h.Format != formatV1:
		return fmt.Errorf("its format is %q, and this release reads up to %q", h.Format, formatName)
	case ident.ClusterID(h.Cluster) != p.manifest.Cluster().ID || p.manifest.Party(h.Party) == nil:
		return ErrOtherCluster
	}
	if p.header, p.begun = *h, true; p.started != nil {
		p.started(*h)
	}
	return nil
}

func (p *parser) extendGroup(l *line) error {
	g := p.group
	switch {
	case g == nil:
	case l.Claim != nil && len(g.Releases) == 0:
		g.Entries = append(g.Entries, l.Claim.entry(p.header.Party))
		return nil
	case l.Event != nil:
		g.Events = append(g.Events, l.Event.event())
		return nil
	case l.Release != nil:
		g.Releases = append(g.Releases, journal.Release{Claim: ident.Digest(l.Release.Claim), Items: wire.Bits(l.Release.Items), Lengths: l.Release.Lengths})
		return nil
	case l.Request != nil && len(g.Entries) > 0 && len(g.Releases) == 0:
		if e := g.Entries[len(g.Entries)-1]; len(e.Items) < wire.MaxBatch {
			return l.Request.addTo(p.header.Cell, e, p.groupTime)
		}
	}
	return errors.New("the line is out of place")
}

func (p *parser) closeGroup() {
	if p.group == nil {
		return
	}
	p.encoded = p.group.Append(p.encoded[:0])
	p.stopped = p.takeGroup(p.group, journal.Hash(p.encoded), p.groupLine)
}

func (p *parser) takeGroup(g *journal.Group, hash ident.Digest, line int) error {
	// What people read must be what the chain covers.
	if len(g.Events) > 0 && (g.V1 || g.HandsOver()) || g.V1 && g.HandsOver() || g.V1 && slices.ContainsFunc(g.Entries, func(e *journal.Entry) bool {
		return len(e.Blocks) > 0 || slices.ContainsFunc(e.Items, func(it journal.Item) bool { return it.Path != "" })
	}) {
		return fmt.Errorf("%w: group %d has fields that its format lacks", files.ErrBadExport, g.Number)
	}
	p.reached = end{Groups: g.Number + 1, Head: hex32(hash)}
	return p.visit(g, hash, line)
}

// Overlap is how many of its groups an export that is made after this one repeats.
func (c *Cursor) Overlap() int { return int(min(c.end.Groups, 1)) }
