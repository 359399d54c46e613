package secp

import "testing"

// size bounds the limbs of an element on a vector field, as a multiple of a product's.
type size[L limits] int

// limits are what a field's file states: the largest operand, product and subtrahend, and what a difference adds to its first operand.
type limits interface {
	of(subtrahend int) (operand, product, mostSubtracted, added int)
}

type (
	onEightLanes struct{}
	onFourLanes  struct{}
)

func (onEightLanes) of(subtrahend int) (_, _, _, _ int) { return 20, 20, 20, subtrahend }
func (onFourLanes) of(int) (_, _, _, _ int)             { return 50, 100, 2, 4 }

func within(got, most int) {
	if got > most {
		panic(got)
	}
}

func (v *size[L]) Add(a, b *size[L]) *size[L] { *v = *a + *b; return v }

func (v *size[L]) Subtract(a, b *size[L]) *size[L] {
	_, _, most, added := (*new(L)).of(int(*b))
	within(int(*b), most)
	*v = *a + size[L](added)
	return v
}

func (v *size[L]) Times(a *size[L], _ uint8) *size[L] {
	within(int(*a), 6)
	*v = 1
	return v
}

func (v *size[L]) Multiply(a, b *size[L]) *size[L] {
	operand, product, _, _ := (*new(L)).of(0)
	within(int(max(*a, *b)), operand)
	within(int(*a**b), product)
	*v = 1
	return v
}

func TestTheFormulasKeepLimbsWithinBounds(t *testing.T) {
	keepBounds(t, point[size[onEightLanes]]{2, 2, 2}, 2)
	keepBounds(t, point[size[onFourLanes]]{5, 2, 2}, 4)
}

// keepBounds takes the most that the formulas may give, and the size of such a y once it is negated.
func keepBounds[L limits](t *testing.T, most point[size[L]], negated size[L]) {
	t.Helper()
	var f formulas[size[L], *size[L]]
	worst := point[size[L]]{most.x, negated, most.z}
	for name, formula := range map[string]func(p *point[size[L]]){
		"double":    func(p *point[size[L]]) { f.double(p, p) },
		"add":       func(p *point[size[L]]) { f.add(p, p, &worst) },
		"addAffine": func(p *point[size[L]]) { f.addAffine(p, &worst) },
	} {
		p := worst
		if formula(&p); p.x > most.x || p.y > most.y || p.z > most.z {
			t.Errorf("%T: %s gives %v", p, name, p)
		}
	}
}
