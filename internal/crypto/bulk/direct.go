//go:build goexperiment.simd && amd64 && !go1.27

package bulk

import (
	"crypto/aes"
	"encoding/binary"
	"simd/archsimd"
	"unsafe"
)

const rounds = 14

// schedule is the round keys, as little-endian words.
type schedule [rounds + 1][4]uint32

// expand follows FIPS 197, section 5.2.
func (s *schedule) expand(key *[32]byte) {
	w := (*[4 * len(s)]uint32)(unsafe.Pointer(s))
	for i := range w {
		switch {
		case i < 8:
			w[i] = binary.LittleEndian.Uint32(key[4*i:])
		case i%8 == 0:
			w[i] = w[i-8] ^ substitute(w[i-1]>>8|w[i-1]<<24) ^ 1<<(i/8-1)
		case i%8 == 4:
			w[i] = w[i-8] ^ substitute(w[i-1])
		default:
			w[i] = w[i-8] ^ w[i-1]
		}
	}
}

// substitute applies the S-box to each byte. So does a last round, where all columns are alike.
//
//go:noinline
func substitute(word uint32) uint32 {
	columns := archsimd.LoadUint32x4(&[4]uint32{word, word, word, word})
	return columns.AsUint8x16().AESEncryptLastRound(archsimd.Uint32x4{}).AsUint32x4().GetElem(0)
}

// directMAC uses the AES instructions without the calls of package cipher, which take longer than they do.
type directMAC struct{ keys schedule }

func newDirectMAC(key *[32]byte) *directMAC {
	if !archsimd.X86.AVXAES() {
		return nil
	}
	m := new(directMAC)
	m.keys.expand(key)
	return m
}

func (m *directMAC) sum(sum *Block, data *[2 * aes.BlockSize]byte) {
	var state archsimd.Uint8x16
	for i := range 2 {
		state = state.Xor(archsimd.LoadUint8x16((*Block)(data[i*aes.BlockSize:]))).Xor(archsimd.LoadUint32x4(&m.keys[0]).AsUint8x16())
		for r := 1; r < rounds; r++ {
			state = state.AESEncryptOneRound(archsimd.LoadUint32x4(&m.keys[r]))
		}
		state = state.AESEncryptLastRound(archsimd.LoadUint32x4(&m.keys[rounds]))
	}
	state.Store(sum)
}
