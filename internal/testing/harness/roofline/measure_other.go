//go:build !(linux && amd64 && goexperiment.simd && !go1.27)

package roofline

// Measure cannot time the vector units in this build.
func Measure(string) (*Units, error) { return nil, ErrUnavailable }
