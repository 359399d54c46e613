package bitcoin

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// Network says how addresses and extended keys are written.
type Network struct {
	Name    string
	prefix  string
	version uint32
}

// The networks. Signet's addresses are testnet's.
var (
	Mainnet = Network{"mainnet", "bc", 0x0488b21e}
	Testnet = Network{"testnet", "tb", 0x043587cf}
	Regtest = Network{"regtest", "bcrt", 0x043587cf}
)

// ParseNetwork reads a network's name.
func ParseNetwork(name string) (Network, error) {
	for _, n := range []Network{Mainnet, Testnet, Regtest} {
		if strings.EqualFold(strings.TrimSpace(name), n.Name) {
			return n, nil
		}
	}
	return Network{}, fmt.Errorf("unknown network %q: use mainnet, regtest, or testnet, which serves for signet too", name)
}

const base32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"

// checksum is the BCH code of BIPs 173 and 380: so many symbols of five bits, spelt out.
func checksum(symbols []byte, length int, generator [5]uint64, constant uint64) string {
	top := 5 * (length - 1)
	sum := uint64(1)
	for _, symbol := range slices.Concat(symbols, make([]byte, length)) {
		over := sum >> top
		sum = sum&(1<<top-1)<<5 ^ uint64(symbol)
		for i, g := range generator {
			sum ^= over >> i & 1 * g
		}
	}
	return spell(symbolsOf(new(big.Int).SetUint64(sum^constant), length))
}

func symbolsOf(n *big.Int, length int) []byte {
	symbols := make([]byte, length)
	for i := range symbols {
		symbols[i] = byte(new(big.Int).Rsh(n, uint(5*(length-1-i))).Uint64() % 32)
	}
	return symbols
}

func spell(symbols []byte) string {
	text := make([]byte, len(symbols))
	for i, symbol := range symbols {
		text[i] = base32[symbol]
	}
	return string(text)
}

// Address is the Bech32m address of a Taproot output's key (BIP 350).
func (n Network) Address(output [32]byte) string {
	const witnessVersion, keySymbols = 1, 52
	key := new(big.Int).SetBytes(output[:])
	data := append([]byte{witnessVersion}, symbolsOf(key.Lsh(key, 5*keySymbols-256), keySymbols)...)
	var high, low []byte
	for _, c := range []byte(n.prefix) {
		high, low = append(high, c>>5), append(low, c&31)
	}
	generator := [5]uint64{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3}
	return n.prefix + "1" + spell(data) + checksum(slices.Concat(high, []byte{0}, low, data), 6, generator, 0x2bc830a3)
}

// Xpub is a stored key's extended public key, as BIP 328 makes one.
func (n Network) Xpub(key [32]byte) string {
	const base58 = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	var depthParentAndIndex [9]byte
	raw := slices.Concat(binary.BigEndian.AppendUint32(nil, n.version), depthParentAndIndex[:], chainCode[:], []byte{2}, key[:])
	once := sha256.Sum256(raw)
	twice := sha256.Sum256(once[:])
	var text []byte
	for rest, digit := new(big.Int).SetBytes(append(raw, twice[:4]...)), new(big.Int); rest.Sign() > 0; {
		rest.DivMod(rest, big.NewInt(int64(len(base58))), digit)
		text = append(text, base58[digit.Int64()])
	}
	slices.Reverse(text)
	return string(text)
}

// Descriptor appends its checksum to an output's descriptor (BIP 380).
func Descriptor(text string) string {
	const characters = "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~ijklmnopqrstuvwxyzABCDEFGH`#\"\\ "
	var symbols []byte
	for three := range slices.Chunk([]byte(text), 3) {
		var groups byte
		for _, c := range three {
			position := byte(strings.IndexByte(characters, c))
			symbols, groups = append(symbols, position%32), 3*groups+position/32
		}
		symbols = append(symbols, groups)
	}
	return text + "#" + checksum(symbols, 8, [5]uint64{0xf5dee51989, 0xa9fdca3312, 0x1bab10e32d, 0x3706b1677a, 0x644d626ffd}, 1)
}
