// Package solver plays the thief: it recovers key shares from signature shares
// that were made under reused nonces.
//
// A nonce pair used m times gives m-2 equations in key shares alone. Solve puts
// those of all pairs and keys into one linear system, and checks every value
// that the system fixes against the party's public share.
package solver

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Nonce identifies a commitment point.
type Nonce [10]byte

// Unknown is one party's share of one key.
type Unknown struct {
	Party ident.Party
	Key   ident.Key
}

// Use is one captured share.
type Use struct {
	Nonce Nonce
	Unknown
	Equation
}

// PublicShares gives a party's verification share of a key, if it is known.
type PublicShares func(Unknown) (curve.Eighth, bool)

// Stolen is a key share whose public share confirms it.
type Stolen struct {
	Unknown
	Secret [32]byte
}

// Solution is what the captured shares give away.
type Solution struct {
	Equations   int // in key shares alone
	Stolen      []Stolen
	Unconfirmed int  // values that the system fixed and no public share confirmed
	CutShort    bool // elimination ran out of its budget, so more may be solvable
}

// budget bounds the scalar multiplications of one elimination: some seconds.
const budget = 50_000_000

// The nonce pair's unknowns sort above every key share, so elimination within
// one pair's shares removes them first.
const (
	columnE = 1<<31 - 2
	columnD = 1<<31 - 1
)

type term struct {
	column int
	factor ec.Scalar
}

// row says that its terms, in falling order of column, add up to sum.
type row struct {
	terms []term
	sum   ec.Scalar
}

// system is a set of rows in echelon form, by their first column.
type system struct {
	ec.Curve
	pivots map[int]*row
	work   int
}

// Solve recovers every key share that the uses determine.
func Solve(uses []Use, public PublicShares) Solution {
	if len(uses) == 0 {
		return Solution{}
	}
	unknowns, columns := number(uses)
	rows := eliminateNonces(uses, columns)
	slices.SortStableFunc(rows, func(a, b *row) int { return cmp.Compare(len(a.terms), len(b.terms)) })
	s := system{Curve: uses[0].Curve, pivots: map[int]*row{}}
	solution := Solution{Equations: len(rows)}
	for _, r := range rows {
		if solution.CutShort = s.work > budget; solution.CutShort {
			break
		}
		s.add(r)
	}
	s.work = 0
	for column, unknown := range unknowns {
		r := s.pivots[column]
		if r == nil {
			continue
		}
		if s.substitute(r); len(r.terms) > 1 {
			solution.CutShort = solution.CutShort || s.work > budget
		} else if confirms(s.Curve, public, unknown, r.sum) {
			solution.Stolen = append(solution.Stolen, Stolen{unknown, s.Bytes(&r.sum)})
		} else {
			solution.Unconfirmed++
		}
	}
	return solution
}

// number gives busy keys the low columns. Rare ones are then eliminated first,
// which keeps rows short.
func number(uses []Use) ([]Unknown, map[Unknown]int) {
	var unknowns []Unknown
	columns := map[Unknown]int{}
	for i := range uses {
		if columns[uses[i].Unknown]++; columns[uses[i].Unknown] == 1 {
			unknowns = append(unknowns, uses[i].Unknown)
		}
	}
	slices.SortStableFunc(unknowns, func(a, b Unknown) int { return cmp.Compare(columns[b], columns[a]) })
	for column, unknown := range unknowns {
		columns[unknown] = column
	}
	return unknowns, columns
}

func eliminateNonces(uses []Use, columns map[Unknown]int) []*row {
	var rows []*row
	pairs := map[Nonce]*system{}
	for i := range uses {
		u := &uses[i]
		if pairs[u.Nonce] == nil {
			pairs[u.Nonce] = &system{Curve: u.Curve, pivots: map[int]*row{}}
		}
		pair := pairs[u.Nonce]
		r := &row{[]term{{columnD, u.Curve.ScalarOf(1)}, {columnE, u.Rho}, {columns[u.Unknown], u.Weight}}, u.Z}
		r.terms = slices.DeleteFunc(r.terms, term.vanishes)
		switch pair.reduce(r); {
		case len(r.terms) == 0:
		case r.terms[0].column >= columnE:
			pair.add(r)
		default:
			rows = append(rows, r)
		}
	}
	return rows
}

func (t term) vanishes() bool { return t.factor == ec.Scalar{} }

// reduce subtracts pivot rows from r until it starts in a column without one.
func (s *system) reduce(r *row) {
	for len(r.terms) > 0 && s.pivots[r.terms[0].column] != nil {
		s.subtract(r, r.terms[0].factor, s.pivots[r.terms[0].column])
	}
}

// add makes r a pivot row, unless the others imply or contradict it.
func (s *system) add(r *row) {
	if s.reduce(r); len(r.terms) == 0 {
		return
	}
	if r.terms[0].factor != s.ScalarOf(1) {
		inverse := s.VarTimeInvert(new(ec.Scalar), &r.terms[0].factor)
		for i := range r.terms {
			s.Multiply(&r.terms[i].factor, &r.terms[i].factor, inverse)
		}
		s.Multiply(&r.sum, &r.sum, inverse)
	}
	s.pivots[r.terms[0].column] = r
}

// substitute clears from r the columns of all other pivot rows. Past the budget
// it uses only those that are solved.
func (s *system) substitute(r *row) {
	for i := 1; i < len(r.terms); {
		if pivot := s.pivots[r.terms[i].column]; pivot != nil && (s.work <= budget || len(pivot.terms) == 1) {
			s.subtract(r, r.terms[i].factor, pivot)
		} else {
			i++
		}
	}
}

// subtract sets r to r - times·other.
func (s *system) subtract(r *row, times ec.Scalar, other *row) {
	s.work += len(r.terms) + len(other.terms)
	s.Negate(&times, &times)
	merged, rest := make([]term, 0, len(r.terms)+len(other.terms)), r.terms
	for _, t := range other.terms {
		for len(rest) > 0 && rest[0].column > t.column {
			merged, rest = append(merged, rest[0]), rest[1:]
		}
		s.Multiply(&t.factor, &t.factor, &times)
		if len(rest) > 0 && rest[0].column == t.column {
			s.Add(&t.factor, &t.factor, &rest[0].factor)
			rest = rest[1:]
		}
		if !t.vanishes() {
			merged = append(merged, t)
		}
	}
	r.terms = append(merged, rest...)
	s.MultiplyAdd(&r.sum, &times, &other.sum, &r.sum)
}

func confirms(c ec.Curve, public PublicShares, unknown Unknown, secret ec.Scalar) bool {
	if public == nil {
		return false
	}
	point, known := public(unknown)
	return known && Opens(c, secret, point)
}
