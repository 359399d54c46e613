//go:build linux && amd64 && goexperiment.simd && !go1.27

package roofline

import "simd/archsimd"

// These keep every vector port busy with the field's mix: half of the operations multiply,
// and enough chains run side by side that none waits for its last result.
const portRounds, portOps = 1000, 18

var (
	floats   [14 * 8]float64
	integers [9 * 8]int64
)

func busyPorts512() {
	float := func(i int) archsimd.Float64x8 { return archsimd.LoadFloat64x8Slice(floats[8*i:]) }
	whole := func(i int) archsimd.Int64x8 { return archsimd.LoadInt64x8Slice(integers[8*i:]) }
	f0, f1, f2, f3, f4 := float(0), float(1), float(2), float(3), float(4)
	m0, m1, m2, m3 := whole(0), whole(1), whole(2), whole(3)
	a0, a1, a2, a3, a4 := whole(4), whole(5), whole(6), whole(7), whole(8)
	for range portRounds {
		f0, f1, f2, f3, f4 = f0.MulAdd(f0, f0), f1.MulAdd(f1, f1), f2.MulAdd(f2, f2), f3.MulAdd(f3, f3), f4.MulAdd(f4, f4)
		a0, a1, a2, a3, a4 = a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3), a4.Add(a4)
		m0, m1, m2, m3 = m0.Mul(m0), m1.Mul(m1), m2.Mul(m2), m3.Mul(m3)
		a0, a1, a2, a3 = a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3)
	}
	f0.Add(f1).Add(f2).Add(f3).Add(f4).StoreSlice(floats[:])
	m0.Add(m1).Add(m2).Add(m3).Add(a0).Add(a1).Add(a2).Add(a3).Add(a4).StoreSlice(integers[:])
	archsimd.ClearAVXUpperBits()
}

func busyPorts256() {
	float := func(i int) archsimd.Float64x4 { return archsimd.LoadFloat64x4Slice(floats[4*i:]) }
	f0, f1, f2, f3, f4, f5, f6, f7, f8 := float(0), float(1), float(2), float(3), float(4), float(5), float(6), float(7), float(8)
	a0, a1, a2, a3, a4 := float(9), float(10), float(11), float(12), float(13)
	for range portRounds {
		f0, f1, f2, f3, f4 = f0.MulAdd(f0, f0), f1.MulAdd(f1, f1), f2.MulAdd(f2, f2), f3.MulAdd(f3, f3), f4.MulAdd(f4, f4)
		a0, a1, a2, a3, a4 = a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3), a4.Add(a4)
		f5, f6, f7, f8 = f5.MulAdd(f5, f5), f6.MulAdd(f6, f6), f7.MulAdd(f7, f7), f8.MulAdd(f8, f8)
		a0, a1, a2, a3 = a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3)
	}
	f0.Add(f1).Add(f2).Add(f3).Add(f4).Add(f5).Add(f6).Add(f7).Add(f8).Add(a0).Add(a1).Add(a2).Add(a3).Add(a4).StoreSlice(floats[:])
	archsimd.ClearAVXUpperBits()
}
