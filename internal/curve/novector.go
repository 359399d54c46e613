//go:build !(goexperiment.simd && amd64)

package curve

func vectorBackend() (backend, bool) { return nil, false }

func vectorSum512(*[maxLanes][64]byte, [][]byte) bool { return false }
