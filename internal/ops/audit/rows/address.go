package rows

import (
	"crypto/sha3"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/big"
	"strings"

	"golang.org/x/crypto/blake2b"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Address is an account on some chain.
type Address struct {
	bytes [32]byte
	// hashed means that it may also be Aptos's or Sui's, which are spelt alike, and are hashes of the key.
	hashed bool
}

var (
	errNotTaproot = errors.New("this cluster signs for Bitcoin, and that is no Taproot address, or has a wrong character")
	errNoAddress  = errors.New("that is no key's address on Solana, Stellar (G...), Aptos or Sui (64 hex digits), or has a wrong character; " +
		"for NEAR give the implicit account, or the key with ed25519: before it")
)

// ParseAddress reads the address of one key of a cluster.
func ParseAddress(binding frost.Binding, text string) (*Address, error) {
	text = strings.TrimSpace(text)
	if binding == frost.BIP445 {
		if output, valid := bitcoin.OutputOf(text); valid {
			return &Address{bytes: output}, nil
		}
		return nil, errNotTaproot
	}
	if raw, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(text), "0x")); err == nil && len(raw) == len(ident.Key{}) {
		return &Address{bytes: [32]byte(raw), hashed: true}, nil
	}
	key, valid := stellarKey(text)
	if !valid {
		key, valid = base58Key(strings.TrimPrefix(text, "ed25519:"))
	}
	// Base 58 has no checksum, but fifteen in sixteen mistakes give no key.
	if _, err := curve.Decode(curve.Encoded(key)); !valid || err != nil {
		return nil, errNoAddress
	}
	return &Address{bytes: key}, nil
}

// isOf reports whether the account is a public key's. Aptos's and Sui's number for Ed25519 is zero.
func (a *Address) isOf(key ident.Key) bool {
	return key == a.bytes || a.hashed && (sha3.Sum256(append(key[:], 0)) == a.bytes || blake2b.Sum256(append([]byte{0}, key[:]...)) == a.bytes)
}

// stellarKey reads base 32 of a version, the key, and the CRC-16 that XMODEM has.
func stellarKey(text string) (key [32]byte, valid bool) {
	const account, polynomial = 6 << 3, 0x1021
	raw, err := base32.StdEncoding.DecodeString(text)
	if err != nil || len(raw) != 1+len(key)+2 || raw[0] != account {
		return key, false
	}
	var sum uint16
	for _, b := range raw[:1+len(key)] {
		sum ^= uint16(b) << 8
		for range 8 {
			sum = sum<<1 ^ sum>>15*polynomial
		}
	}
	return [32]byte(raw[1:]), sum == binary.LittleEndian.Uint16(raw[1+len(key):])
}

func base58Key(text string) (key [32]byte, valid bool) {
	const digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	n, rest := new(big.Int), strings.TrimLeft(text, digits[:1])
	for _, c := range rest {
		digit := strings.IndexRune(digits, c)
		if digit < 0 || n.BitLen() > 8*len(key) {
			return key, false
		}
		n.Add(n.Mul(n, big.NewInt(int64(len(digits)))), big.NewInt(int64(digit)))
	}
	if zeros := len(text) - len(rest); zeros+len(n.Bytes()) != len(key) {
		return key, false
	}
	return [32]byte(n.FillBytes(key[:])), true
}
