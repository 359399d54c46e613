//go:build !(goexperiment.simd && amd64 && !go1.28)

package curve

func vectorBackends() []choice { return nil }

func vectorSum512(*[maxLanes][64]byte, [][]byte) bool { return false }

const wideHashes = false

func vectorSum256(*Digester) bool { return false }
