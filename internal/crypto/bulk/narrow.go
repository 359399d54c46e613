//go:build !goexperiment.simd || !amd64 || go1.27

package bulk

import "crypto/cipher"

type (
	wideHash   struct{}
	wideStream struct{}
)

func newWideHash(cipher.Block) *wideHash           { return nil }
func (*wideHash) sum([]byte) Block                 { panic("bulk: no vector code") }
func newWideStream(*[32]byte) *wideStream          { return nil }
func (*wideStream) xor(_, _ []byte, _ *Block) bool { return false }
