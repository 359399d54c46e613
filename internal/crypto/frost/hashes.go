package frost

import (
	"crypto/sha512"
	"encoding/binary"

	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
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

// challenge queues that of RFC 8032 or BIP 340.
func (b Binding) challenge(work *scratch, dst *ec.Scalar, r, key *curve.Encoded, message []byte) {
	if b == BIP445 {
		*dst = ec.Secp256k1.Uniform(new(bitcoin.Challenge.Sum(r[:], key[:], message)))
		return
	}
	work.hasher.Add(dst.Edwards(), r[:], key[:], message)
}

// bip445Factor is the nonce coefficient of BIP 445's GetSessionValues, whose identifiers start at zero.
func bip445Factor(signers []identifier, sums []curve.Encoded, req *Request) ec.Scalar {
	var room [160]byte
	head := binary.BigEndian.AppendUint32(room[:0], uint32(len(signers)))
	for _, id := range signers {
		head = binary.BigEndian.AppendUint32(head, uint32(id-1))
	}
	head = ec.Secp256k1.AppendPoint(head, &req.Commitments[0].D, &sums[0])
	head = ec.Secp256k1.AppendPoint(head, &req.Commitments[0].E, &sums[1])
	head = append(append(head, req.Key[:]...), flag(req.Tweak.Negated))
	return ec.Secp256k1.Uniform(new(bitcoin.NonceCoefficient.Sum(head, req.Message)))
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// frost3Factor queues the binding factor of docs/design/frost3.md.
func frost3Factor(h *curve.Hasher, dst *ec.Scalar, signers []identifier, sums []curve.Encoded, req *Request) {
	var room [64]byte
	head := append(room[:0], frost3Context...)
	head = append(head, byte(len(signers)))
	for _, id := range signers {
		head = append(head, byte(id))
	}
	h.Add(dst.Edwards(), head, sums[0][:], sums[1][:], req.Key[:], req.MessageHash[:])
}

// rfcFactors queues signer s's binding factor for out[s][i] (RFC 9591, section
// 4.4). The list holds each signer's D and E in turn.
func rfcFactors(h *curve.Hasher, out [][]ec.Scalar, i int, signers []identifier, list []curve.Encoded, req *Request) {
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
		h.Add(out[s][i].Edwards(), []byte(rfcContext+"rho"), req.Key[:], message[:], commitments[:], name[:])
	}
}
