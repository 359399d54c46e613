package ident

import (
	"bytes"
	"cmp"

	"keelway.example/oncesig/internal/base/codec"
)

// Edition names one signed policy or one revision of a manifest. Zero means none.
type Edition struct {
	Version uint64
	Digest  Digest
}

// Compare orders editions of one file: the higher version wins, then the higher digest (rule 27).
func (e Edition) Compare(other Edition) int {
	return cmp.Or(cmp.Compare(e.Version, other.Version), bytes.Compare(e.Digest[:], other.Digest[:]))
}

// Fields codes the edition.
func (e *Edition) Fields(c *codec.Codec) {
	if codec.Uint(c, &e.Version); e.Version != 0 {
		c.Fixed(e.Digest[:])
	}
}
