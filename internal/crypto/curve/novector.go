//go:build !(goexperiment.simd && amd64 && !go1.27)

package curve

func vectorBackends() []choice { return nil }

func sum512(digests [][64]byte, inputs [][]byte) { sumEach512(digests, inputs) }

const wideHashes = false

func vectorSum256(*Digester) bool { return false }
