package policy

import (
	"bytes"
	"cmp"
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
