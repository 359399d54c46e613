package secp

import "testing"

// size bounds the limbs of an element on eight lanes, as a multiple of a product's.
type size int

func (v *size) Add(a, b *size) *size      { *v = *a + *b; return v }
func (v *size) Subtract(a, b *size) *size { return v.Add(a, b) }

// Times carries at most 2^11 round, which the wrap makes less than 2^48.
func (v *size) Times(a *size, k uint8) *size { return v.within(*a*size(k), 1<<10) }
func (v *size) Multiply(a, b *size) *size    { return v.within(*a**b, 20) }

func (v *size) within(got, most size) *size {
	if got > most {
		panic(got)
	}
	*v = 1
	return v
}

func TestTheFormulasKeepLimbsWithinBounds(t *testing.T) {
	var f formulas[size, *size]
	most := point[size]{2, 2, 2}
	for name, formula := range map[string]func(p *point[size]){
		"double":    func(p *point[size]) { f.double(p, p) },
		"add":       func(p *point[size]) { f.add(p, p, &most) },
		"addAffine": func(p *point[size]) { f.addAffine(p, &most) },
	} {
		p := most
		if formula(&p); max(p.x, p.y, p.z) > 2 {
			t.Errorf("%s gives %v", name, p)
		}
	}
}
