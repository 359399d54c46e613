package ident

import (
	"bytes"
	"cmp"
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
