package frost

import "crypto/sha256"

// Bond ties a key share to the verification shares that it was checked against. Testing it
// takes one hash, where checking the share again would take the key's commitments and a multiplication.
type Bond [16]byte

// NewBond is for whoever has checked the share, or has read it from a record that was sealed
// after that check. Public covers all the key's verification shares.
func NewBond(k *KeyShare, public [32]byte) Bond {
	var text bondText
	sum := sha256.Sum256(text.set(k, &public))
	clear(text[:])
	return Bond(sum[:])
}

// Bonded is a key share, with what it is said to have been checked against.
type Bonded struct {
	Secret KeyShare
	Public [32]byte
	Bond   Bond
}

// BondsHold reports, for each of n key shares, whether its bond fits.
func BondsHold(n int, key func(i int) *Bonded) []bool {
	work := getScratch()
	defer work.release()
	var text bondText
	digests := resize(&work.digests, n)
	for i := range digests {
		k := key(i)
		work.digester.Add(&digests[i], text.set(&k.Secret, &k.Public))
	}
	work.digester.Flush()
	clear(text[:])
	hold := make([]bool, n)
	for i := range hold {
		hold[i] = Bond(digests[i][:]) == key(i).Bond
	}
	return hold
}

const bondLabel = "oncesig share bond v1"

// bondText is hashed to give a bond. It holds the secret.
type bondText [len(bondLabel) + 64]byte

func (text *bondText) set(k *KeyShare, public *[32]byte) []byte {
	copy(text[:], bondLabel)
	copy(text[len(bondLabel):], public[:])
	copy(text[len(bondLabel)+len(public):], k.s[:])
	return text[:]
}
