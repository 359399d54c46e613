package job

import (
	"crypto/sha256"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Content is what a job signs.
type Content struct {
	Binding frost.Binding // says how its signature is verified
	Key     ident.Key
	Path    string // of Key's child, if that is to sign
	Message []byte
}

// Digest is what a job's name is bound to.
func (c *Content) Digest() (digest [sha256.Size]byte) {
	h := sha256.New()
	h.Write(c.Key[:])
	h.Write([]byte{byte(len(c.Path))})
	h.Write([]byte(c.Path))
	h.Write(c.Message)
	h.Sum(digest[:0])
	return digest
}

func (c *Content) signedBy(signature []byte) bool {
	return len(signature) == len(frost.Signature{}) && c.Binding.Verify(c.Key, c.Path, c.Message, frost.Signature(signature))
}

// Outcome is how a job ended, in the API's words.
type Outcome string

// The outcomes.
const (
	Signed      Outcome = pb.OutcomeSigned
	NeverSigned Outcome = pb.OutcomeNeverSigned
	Unknown     Outcome = pb.OutcomeUnknown   // of ToCancel, without proof
	Withdrawn   Outcome = pb.OutcomeWithdrawn // of ToWithdraw, without proof
)

// cancelledAs precedes the outcome in the End of a job that has no signature.
const cancelledAs = "cancelled: "

// State is what a store keeps for a job.
type State struct {
	Digest [sha256.Size]byte
	ID     string // a request ID, perhaps marked
	End    []byte // empty, a signature, or a short text
}

// Yields reports whether a store replaces this state for a worker that last saw the ID was.
func (s *State) Yields(was string) bool { return s.ID == was && len(s.End) == 0 }

// Outcome is empty until the job has ended.
func (s *State) Outcome() Outcome {
	if len(s.End) == 0 {
		return ""
	}
	for _, outcome := range []Outcome{NeverSigned, Unknown, Withdrawn} {
		if string(s.End) == cancelledAs+string(outcome) {
			return outcome
		}
	}
	return Signed
}

// Cancelled reports whether the job will never have a signature, though it may have no outcome yet.
func (s *State) Cancelled() bool {
	if outcome := s.Outcome(); outcome != "" {
		return outcome != Signed
	}
	_, mark := readStoredID(s.ID)
	return mark == closed
}

// Age is how long ago a worker with that prefix made the ID.
func (s *State) Age(prefix string, now time.Time) time.Duration {
	id, _ := readStoredID(s.ID)
	return ageOf(prefix, id, now)
}

// Check returns ErrConflict or ErrDamaged unless the state is that of a job with this content.
func (s *State) Check(c *Content) error {
	switch {
	case s.Digest != c.Digest():
		return ErrConflict
	case s.Outcome() == Signed && !c.signedBy(s.End):
		return ErrDamaged
	}
	return nil
}
