package frost

import "crypto/sha256"

// Bond ties a key share to the verification shares that it was checked against. Testing it
// takes one hash, where checking the share again would take the key's commitments and a multiplication.
type Bond [16]byte

// NewBond is for whoever has checked the share, or has read it from a record that was sealed
// after that check. Public covers all the key's verification shares.
func NewBond(k *KeyShare, public [32]byte) Bond {
	const label = "oncesig share bond v1"
	var text [len(label) + 64]byte
	copy(text[copy(text[:], label):], public[:])
	copy(text[len(label)+len(public):], k.s.Bytes())
	sum := sha256.Sum256(text[:])
	clear(text[:])
	return Bond(sum[:])
}
