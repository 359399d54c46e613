package page

import (
	"bytes"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
)

// Logs of version 1 are read but never written. A page is whole records, each
// name | length (4) | result.
const headerV1 = len(Name{}) + 4

// RecordsV1 yields the name and encoded result of each record in a page.
func RecordsV1(page []byte) func(yield func(Name, []byte) bool) {
	return func(yield func(Name, []byte) bool) {
		for len(page) >= headerV1 {
			body := page[headerV1:]
			n := int64(binary.BigEndian.Uint32(page[len(Name{}):]))
			if n > int64(len(body)) || !yield(Name(page), body[:n]) {
				return
			}
			page = body[n:]
		}
	}
}

// FindV1 returns a copy of the named record, or nil.
func FindV1(page []byte, name Name) *Record {
	for found, encoded := range RecordsV1(page) {
		if found != name {
			continue
		}
		if r := (&Record{Name: name}); codec.Decode(bytes.Clone(encoded), r.fieldsV1) == nil {
			return r
		}
	}
	return nil
}

func (r *Record) fieldsV1(c *codec.Codec) {
	c.Fixed(r.Result.Key[:])
	c.Fixed(r.Result.MessageHash[:])
	c.Fixed(r.Result.Signature[:])
	c.Bool(&r.Result.HasMessage)
	c.Bytes(&r.Result.Message, ident.MaxMessage)
}
