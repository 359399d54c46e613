//go:build !(goexperiment.simd && amd64 && !go1.27)

package secp

func vectorEngines() []multiplier { return nil }
