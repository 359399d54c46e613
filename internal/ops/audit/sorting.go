package audit

import (
	"bytes"
	"context"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/party/journal"
)

// sorters take records from each pass of Verify to a later one, in the order of their bytes.
type sorters struct {
	groups   spill.Sorter // link key | origin
	claims   spill.Sorter // digest | order | a claim, or a member's release
	nonces   spill.Sorter // serial key | claim
	batches  spill.Sorter // origin | which requests passed every seat
	requests spill.Sorter // fingerprint | origin | position
}

func (s *sorters) all() []*spill.Sorter {
	return []*spill.Sorter{&s.groups, &s.claims, &s.nonces, &s.batches, &s.requests}
}

// drain visits a sorter's records, each of which is valid until the next, and then frees them.
func (v *verifier) drain(ctx context.Context, s *spill.Sorter, doing string, visit func(record []byte) error) error {
	defer s.Close()
	done := 0
	for record := range s.All() {
		if done%1024 == 0 {
			v.Progress(doing, done, s.Len())
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		if err := visit(record); err != nil {
			return err
		}
		done++
	}
	return s.Err()
}

const originBytes = 16

func (o origin) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, o.from.index)
	dst = binary.BigEndian.AppendUint64(dst, uint64(o.offset))
	return binary.BigEndian.AppendUint32(dst, uint32(o.entry))
}

func (v *verifier) origin(b []byte) origin {
	return origin{v.exports[binary.BigEndian.Uint32(b)], int64(binary.BigEndian.Uint64(b[4:])), int(binary.BigEndian.Uint32(b[12:]))}
}

// placedFields codes a claim with all but its origin.
func (c *claim) placedFields(to *codec.Codec) {
	c.fields(to)
	codec.Uint(to, &c.group)
	codec.Uint(to, &c.unixMS)
	codec.Uint(to, &c.order)
	to.Bool(&c.hearsay)
	released := c.release != nil
	to.Bool(&released)
	if released && to.Reading() {
		c.release = new(journal.Release)
	}
	if released {
		releaseFields(c.release, to)
	}
}

func appendClaim(key []byte, c *claim) []byte {
	return codec.Append(c.append(key), c.placedFields)
}

func (v *verifier) claim(b []byte) (*claim, error) {
	c := &claim{origin: v.origin(b)}
	return c, codec.Decode(bytes.Clone(b[originBytes:]), c.placedFields)
}
