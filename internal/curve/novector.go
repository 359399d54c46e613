//go:build !(goexperiment.simd && amd64)

package curve

func vectorBackend() (backend, bool) { return nil, false }
