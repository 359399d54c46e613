package secp

// oneLane is the portable back end.
type oneLane struct{}

func (oneLane) width() int                         { return 1 }
func (oneLane) load(dst *field, _ int, src *field) { *dst = *src }
func (oneLane) store(dst, src *field, _ int)       { *dst = *src }

// digit returns the entry that a window stands for, and all ones if that is negated.
func digit(value uint64) (entry, negative uint64) {
	negative = value/entries - 1
	return (value ^ negative) % entries, negative
}

func (oneLane) pick(dst *point[field], table *multiples[field], windows *choices) {
	entry, negative := digit(windows[0])
	if *dst = table[entry]; negative != 0 {
		dst.y.Subtract(new(field), &dst.y)
	}
}

func (oneLane) lookup(dst *point[field], row int, windows *choices) {
	entry, negative := digit(windows[0])
	table := &baseTable()[row]
	var x0, x1, x2, x3, y0, y1, y2, y3 uint64
	for i := range table {
		p, chosen := &table[i], -(((uint64(i) ^ entry) - 1) >> 63)
		x0, x1, x2, x3 = x0|p.x[0]&chosen, x1|p.x[1]&chosen, x2|p.x[2]&chosen, x3|p.x[3]&chosen
		y0, y1, y2, y3 = y0|p.y[0]&chosen, y1|p.y[1]&chosen, y2|p.y[2]&chosen, y3|p.y[3]&chosen
	}
	dst.x = field{x0, x1, x2, x3}
	dst.y.Subtract(&field{y0 &^ negative, y1 &^ negative, y2 &^ negative, y3 &^ negative},
		&field{y0 & negative, y1 & negative, y2 & negative, y3 & negative})
}
