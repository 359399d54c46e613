package roofline

import "errors"

// ErrUnavailable means that the vector units cannot be timed.
var ErrUnavailable = errors.New("the roofline needs Linux, a CPU with AVX2, and a build with GOEXPERIMENT=simd")

// Units are this machine's unit costs. Each is CPU time, the kernel's included, in V: the time
// of one crypto/ed25519.Verify.
type Units struct {
	Field                    Field
	Cycle, VectorOp          float64
	SHA256Block, SHA512Block float64
	CacheMiss                float64 // among others that overlap it
	SealByte, SmallSeal      float64 // in two passes of AES-GCM; small is 100 bytes
	PacketByte, SmallPacket  float64 // sent and received by UDP; bytes travel 40 packets to a call
	AppendByte               float64
	Sync                     float64 // of 4 KiB written in place, past the page cache
	Wake                     float64 // of a thread whose core has gone idle, for both threads
}
