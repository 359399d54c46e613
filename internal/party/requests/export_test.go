package requests

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// PrintOf is Prints for one request.
func (b *Book) PrintOf(w Stater, s wire.Subject, messageHash ident.Digest) *Print {
	return new(b.Prints(w, 1, func(int) (*wire.Subject, *ident.Digest) { return &s, &messageHash })[0])
}
