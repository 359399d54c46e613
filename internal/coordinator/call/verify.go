package call

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
)

// verifiedTogether is about a millisecond's work.
const verifiedTogether = 64

// verification is a signature that an inquiry waits for the check of.
type verification struct {
	inquiry   *inquiry
	key       ident.Key
	path      string
	message   []byte
	signature frost.Signature
	then      func(valid bool)
}

// verify has a signature checked outside the step, and holds the inquiry meanwhile.
func (t *Table) verify(q *inquiry, key ident.Key, path string, message []byte, signature frost.Signature, then func(valid bool)) {
	q.checking = true
	t.unverified = append(t.unverified, verification{inquiry: q, key: key, path: path, message: message, signature: signature, then: then})
}

// startVerifying ends every step that has considered an inquiry.
func (t *Table) startVerifying() {
	for job := range slices.Chunk(t.unverified, verifiedTogether) {
		var valid []bool
		t.Host.Work(host.Sign, func() { valid = verifyAll(t.Binding, job) }, func() {
			punctual := t.Judge.Punctual()
			for i := range job {
				v := &job[i]
				v.inquiry.checking = false
				if !v.inquiry.moot() {
					v.then(valid[i])
				}
				t.consider(v.inquiry, punctual)
			}
			t.startVerifying()
			t.Advance()
		})
	}
	t.unverified = nil
}

// verifyAll runs in a job. A signature is given only if t parties have its key, which thus lies in the prime-order subgroup.
func verifyAll(binding frost.Binding, job []verification) []bool {
	all := make([]frost.Signed, len(job))
	for i, v := range job {
		all[i] = frost.Signed{Key: v.key, Path: v.path, Message: v.message, Signature: v.signature}
	}
	return binding.VerifyAll(all)
}
