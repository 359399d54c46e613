package durable

import (
	"context"
	"sync"

	"keelway.example/oncesig/internal/trust/mark"
)

// Parties is how the SDK lets a program's own store be witnessed (rule 40). It travels
// in the context of each swap, so that it reaches a store which the program has wrapped.
type Parties struct {
	// Show has the parties witness a mark, unless it is nil. It returns all that they hold of the store, unchecked.
	Show func(context.Context, mark.Store, *mark.Signed) (mark.Heard, error)
	// Writers is for stores, which a program may make anew for each job, to keep their state in.
	Writers sync.Map
}

type partiesKey struct{}

// Into returns a context that carries p.
func (p *Parties) Into(ctx context.Context) context.Context {
	return context.WithValue(ctx, partiesKey{}, p)
}

// PartiesOf is nil for a swap that the SDK did not make.
func PartiesOf(ctx context.Context) *Parties {
	p, _ := ctx.Value(partiesKey{}).(*Parties)
	return p
}
