package policy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
)

// Import lets one list of keys and labels come into a group from outside (rule 35).
type Import struct {
	Group string
	ID    ident.Digest
}

func compareImports(a, b Import) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), bytes.Compare(a.ID[:], b.ID[:]))
}

func (x *Import) fields(c *codec.Codec) {
	c.String(&x.Group, MaxName)
	c.Fixed(x.ID[:])
}

type importText struct {
	Group string       `toml:"group"`
	ID    textfile.Hex `toml:"id"`
}

// MayImport reports whether the party's own operator allows an import. It takes every party, so any one can stop it.
func (g *Gate) MayImport(group string, id ident.Digest) bool {
	own := g.Own()
	if own == nil {
		return false
	}
	_, found := slices.BinarySearchFunc(own.rules.Imports, Import{Group: group, ID: id}, compareImports)
	return found
}

// ImportSerial is as much of an import's ID as its transcripts hold.
func ImportSerial(id ident.Digest) uint64 { return binary.BigEndian.Uint64(id[:]) }

// StillAllows reports whether the party's operator has not withdrawn an import that [Gate.MayImport] once passed.
func (g *Gate) StillAllows(group string, serial uint64) bool {
	own := g.Own()
	return own != nil && slices.ContainsFunc(own.rules.Imports, func(x Import) bool { return x.Group == group && ImportSerial(x.ID) == serial })
}
