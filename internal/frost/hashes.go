package frost

import (
	"crypto/sha512"

	"keelway.example/oncesig/internal/curve"
)

const (
	rfcContext    = "FROST-ED25519-SHA512-v1"
	frost3Context = "oncesig-FROST3-ED25519-SHA512-v1"
)

// hash returns the SHA-512 of its arguments, joined.
func hash(parts ...[]byte) (digest [sha512.Size]byte) {
	h := sha512.New()
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(digest[:0])
	return digest
}

func hashToScalar(parts ...[]byte) curve.Scalar {
	digest := hash(parts...)
	return curve.WideScalar(&digest)
}

// challenge is that of RFC 8032.
func challenge(r, key *curve.Encoded, message []byte) curve.Scalar {
	return hashToScalar(r[:], key[:], message)
}

// frost3Factor is the binding factor of docs/frost3.md.
func frost3Factor(signers []identifier, sums []curve.Encoded, req *Request) curve.Scalar {
	var room [64]byte
	head := append(room[:0], frost3Context...)
	head = append(head, byte(len(signers)))
	for _, id := range signers {
		head = append(head, byte(id))
	}
	return hashToScalar(head, sums[0][:], sums[1][:], req.Key[:], req.MessageHash[:])
}

// rfcFactors sets out[s][i] to signer s's binding factor (RFC 9591, section
// 4.4). The list holds each signer's D and E in turn.
func rfcFactors(out [][]curve.Scalar, i int, signers []identifier, list []curve.Encoded, req *Request) {
	const entry = 3 * 32
	var room [9 * entry]byte
	encoded := room[:0]
	for s, id := range signers {
		name := id.bytes()
		encoded = append(encoded, name[:]...)
		encoded = append(encoded, list[2*s][:]...)
		encoded = append(encoded, list[2*s+1][:]...)
	}
	message := hash([]byte(rfcContext+"msg"), req.Message)
	commitments := hash([]byte(rfcContext+"com"), encoded)
	for s, id := range signers {
		name := id.bytes()
		out[s][i] = hashToScalar([]byte(rfcContext+"rho"), req.Key[:], message[:], commitments[:], name[:])
	}
}
