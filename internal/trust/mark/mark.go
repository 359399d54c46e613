// Package mark is what a job store's transactions leave behind, so that the parties can witness them (rule 40).
//
// Each transaction stores a mark, and fails unless the store has all the marks that its gateway knows. So a
// copy of the store that has a mark also has its writer's earlier ones, and those that its transaction found.
package mark

import (
	"crypto/ed25519"

	"keelway.example/oncesig/internal/base/codec"
)

// MaxFound is the most marks that one may name.
const MaxFound = 16

// Writer is one connection slot, in one run of a gateway. It has one transaction at a time.
type Writer [16]byte

// Run is the random part of a writer's name, which the others of its gateway's run share. The slot's number follows.
type Run [15]byte

// Run is the writer's.
func (w Writer) Run() Run { return Run(w[:]) }

// ClientSlot is the slot of a writer in a client's own program, which no gateway has.
const ClientSlot = 0xff

// OfClient reports whether the writer is such a one. Any client can make up stores, so the parties keep these marks apart.
func (w Writer) OfClient() bool { return w[len(Run{})] == ClientSlot }

// Mark is one try of a transaction. A writer's numbers rise, and none is tried twice.
type Mark struct {
	Writer Writer
	Number uint64
	// Time is the store's, in microseconds. It only says whether the mark is older than a loss that the store's owner has accepted.
	Time int64
}

func (m *Mark) fields(c *codec.Codec) {
	c.Fixed(m.Writer[:])
	codec.Uint(c, &m.Number)
	codec.Uint(c, &m.Time)
}

// Reaches reports whether every copy of the store that has m has the other, because one writer made both.
func (m Mark) Reaches(other Mark) bool { return m.Writer == other.Writer && m.Number >= other.Number }

// Tag is how a store's gateways know each other's marks. A hundred could not afford each other's signatures.
type Tag [16]byte

// Tagged is a gateway's word to the others that a transaction has committed.
type Tagged struct {
	Mark
	Tag Tag
}

// Fields codes the mark.
func (t *Tagged) Fields(c *codec.Codec) {
	t.fields(c)
	c.Fixed(t.Tag[:])
}

// Heard is what all the parties of every cell have said of one store.
type Heard []Tagged

// Fields codes the list.
func (h *Heard) Fields(c *codec.Codec) { codec.List(c, (*[]Tagged)(h), 1<<16, (*Tagged).Fields) }

// Signed is that word as the parties keep it, and pass it on.
type Signed struct {
	Tagged
	// Found are marks that the transaction found in the store, so that whoever keeps this one need not keep them.
	Found     []Mark
	Signature [ed25519.SignatureSize]byte
}

// Fields codes the mark.
func (s *Signed) Fields(c *codec.Codec) {
	s.body(c)
	c.Fixed(s.Signature[:])
}

func (s *Signed) body(c *codec.Codec) {
	s.Tagged.Fields(c)
	codec.List(c, &s.Found, MaxFound, (*Mark).fields)
}

func (s *Signed) statement() []byte { return codec.Append([]byte("oncesig job mark v1\x00"), s.body) }
