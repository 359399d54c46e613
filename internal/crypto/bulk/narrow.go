//go:build !goexperiment.simd || !amd64 || go1.27

package bulk

import "crypto/cipher"

type (
	wideHash   struct{}
	wideStream struct{}
	directMAC  struct{}
)

func newDirectMAC(*[32]byte) *directMAC            { return nil }
func (*directMAC) sum(*Block, *[32]byte)           { panic("bulk: no vector code") }
func newWideHash(cipher.Block) *wideHash           { return nil }
func (*wideHash) sum([]byte) Block                 { panic("bulk: no vector code") }
func newWideStream(*[32]byte) *wideStream          { return nil }
func (*wideStream) xor(_, _ []byte, _ *Block) bool { return false }
