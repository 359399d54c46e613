//go:build !(linux && amd64 && goexperiment.simd)

package roofline

// Measure cannot time the vector units in this build.
func Measure(string) (*Units, error) { return nil, ErrUnavailable }
