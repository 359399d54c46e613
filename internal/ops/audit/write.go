package audit

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// lookahead is how many items a writer reads past a claim to find its release:
// some seconds' worth at peak load.
const lookahead = 256 << 10

// Counts sum up the groups of an export.
type Counts struct{ Groups, Claims, Released, Unrecorded int }

// writer writes groups as lines, or packed. Its buffer keeps the first error.
type writer struct {
	Counts
	cell   ident.Cell
	out    *bufio.Writer
	lines  *json.Encoder
	err    error
	packer *journal.Packer // nil for lines
	frame  []byte

	window   []*journal.Group // read but not yet written
	weight   int
	releases map[ident.Digest]wire.Bits // those in window
	later    map[ident.Digest]wire.Bits // those that other exports have
}

func newWriter(w io.Writer) *writer {
	out := bufio.NewWriterSize(w, 1<<20)
	return &writer{out: out, lines: json.NewEncoder(out), releases: map[ident.Digest]wire.Bits{}}
}

func (w *writer) begin(h header) {
	w.write(line{Export: &h})
	if w.cell = h.Cell; h.Packed {
		w.packer = new(journal.Packer)
	}
}

func (w *writer) write(l line) {
	if w.err == nil && w.packer == nil {
		w.err = w.lines.Encode(l)
	}
}

func (w *writer) writeFrame(frame []byte) {
	if _, err := w.out.Write(append(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(frame))), frame...)); err != nil {
		w.err = err
	}
}

func (w *writer) finish(e *end) error {
	if w.drain(0); w.packer != nil {
		w.writeFrame(nil)
		w.packer = nil
	}
	if w.write(line{End: e}); w.err != nil {
		return w.err
	}
	return w.out.Flush()
}

func weigh(g *journal.Group) int {
	weight := 1
	for _, e := range g.Entries {
		weight += 1 + len(e.Items)
	}
	for i := range g.Events {
		weight += 1 + len(g.Events[i].Keys)
	}
	return weight
}

func (w *writer) add(g *journal.Group) {
	for _, r := range g.Releases {
		w.releases[r.Claim] = r.Items
	}
	w.window = append(w.window, g)
	w.weight += weigh(g)
	w.drain(lookahead)
}

// drain writes groups until the window weighs no more than keep.
func (w *writer) drain(keep int) {
	for w.weight > keep {
		g := w.window[0]
		w.window[0], w.window = nil, w.window[1:]
		w.weight -= weigh(g)
		w.Groups++
		if w.packer != nil {
			w.frame = codec.Append(w.frame[:0], func(c *codec.Codec) { w.packer.Code(g, c) })
			w.writeFrame(w.frame)
		}
		w.write(line{Group: newGroupLine(g)})
		for _, e := range g.Entries {
			w.writeClaim(e, timeOf(g))
		}
		for _, r := range g.Releases {
			delete(w.releases, r.Claim)
			w.write(line{Release: &releaseLine{Claim: hex32(r.Claim), Items: hexBytes(r.Items), Lengths: r.Lengths}})
		}
		for i := range g.Events {
			w.write(line{Event: newEventLine(&g.Events[i])})
		}
	}
}

func (w *writer) writeClaim(e *journal.Entry, groupTime string) {
	w.Claims++
	w.write(line{Claim: newClaimLine(e)})
	released, recorded := w.releases[e.Claim]
	if !recorded {
		released, recorded = w.later[e.Claim]
	}
	for i := range e.Items {
		share := shareWithheld
		switch {
		case released.Has(i):
			share = shareReleased
			w.Released++
		case !recorded && e.Items[i].Admitted:
			share = shareUnrecorded
			w.Unrecorded++
		}
		if w.packer == nil {
			r := newRequestLine(w.cell, e, i, share)
			r.Time = groupTime
			w.write(line{Request: &r})
		}
	}
}
