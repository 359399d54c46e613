package call

import (
	"crypto/ed25519"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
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
		t.Host.Work(host.Sign, func() { valid = verifyAll(job) }, func() {
			punctual := t.Judge.Punctual()
			for i := range job {
				v := &job[i]
				v.inquiry.checking = false
				v.then(valid[i])
				t.consider(v.inquiry, punctual)
			}
			t.startVerifying()
			t.Advance()
		})
	}
	t.unverified = nil
}

// verifyAll runs in a job. A signature is given only if t parties have its key, which thus lies in the prime-order subgroup.
func verifyAll(job []verification) []bool {
	all := make([]curve.Signed, len(job))
	var keyless []int
	for i, v := range job {
		signer, err := service.SigningKey(v.key, v.path)
		if err != nil {
			keyless = append(keyless, i)
		}
		all[i] = curve.Signed{Key: curve.Encoded(signer), Message: v.message, Signature: v.signature}
	}
	valid := curve.VarTimeVerify(all)
	for _, i := range keyless {
		valid[i] = false
	}
	return valid
}

func valid(key ident.Key, path string, message []byte, signature frost.Signature) bool {
	signer, err := service.SigningKey(key, path)
	return err == nil && ed25519.Verify(signer[:], message, signature[:])
}
