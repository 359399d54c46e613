package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"slices"
	"strings"
)

// operation is one line of a formula in group.go, such as P(&g.b).Square(&p.y).
type operation struct {
	name              string
	results, operands []string
}

// formulas holds the methods of group.go by name.
type formulas map[string]*ast.FuncDecl

func parseFormulas(path string) (formulas, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
	if err != nil {
		return nil, err
	}
	found := formulas{}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok {
			found[f.Name.Name] = f
		}
	}
	return found, nil
}

// operations lists a formula's steps. It may call another formula, if their
// parameters have the same names.
func (f formulas) operations(name string) (list []operation) {
	for _, statement := range f[name].Body.List {
		call := statement.(*ast.ExprStmt).X.(*ast.CallExpr)
		method := call.Fun.(*ast.SelectorExpr)
		receiver, ok := method.X.(*ast.CallExpr)
		if !ok {
			list = append(list, f.operations(method.Sel.Name)...)
			continue
		}
		var places []string
		for _, argument := range slices.Concat(receiver.Args, call.Args) {
			places = append(places, strings.TrimPrefix(types.ExprString(argument), "&"))
		}
		results := 1
		if method.Sel.Name == "Butterfly" {
			results = 2
		}
		list = append(list, operation{method.Sel.Name, places[:results], places[results:]})
	}
	return list
}

// writeFormulas gives a back end its own copy of the busiest formulas.
func (w *writer) writeFormulas(backend, element string, body func([]operation)) {
	w.line("\ntype %[1]sFormulas temporaries[%[1]s]", element)
	w.line("\nfunc (%s) formulas(t *temporaries[%[2]s]) formulas[%[2]s] { return (*%[2]sFormulas)(t) }", backend, element)
	const addition = "p *point[%[2]s], q *addend[%[2]s]"
	for _, f := range [][2]string{{"double", "r, p *point[%[2]s]"}, {"add", addition}, {"addAffine", addition}} {
		w.line("\n//go:norace\nfunc (g *%[2]sFormulas) %[1]s("+f[1]+") {", f[0], element)
		body(w.formulas.operations(f[0]))
		w.line("}")
	}
}

// calls writes a formula as it stands.
func (w *writer) calls(steps []operation) {
	for _, op := range steps {
		w.line("%s.%s(&%s)", op.results[0], op.name, strings.Join(slices.Concat(op.results[1:], op.operands), ", &"))
	}
}

// sumsFirst moves each sum as early as it may go, which is mostly to just after a
// product that it needs.
func sumsFirst(steps []operation) []operation {
	for i := range steps {
		for j := i; j > 0 && sums[steps[j].name] != nil && !disturbs(steps[j], steps[j-1]) && !disturbs(steps[j-1], steps[j]); j-- {
			steps[j], steps[j-1] = steps[j-1], steps[j]
		}
	}
	return steps
}

// disturbs reports whether a writes a place that b uses. Points r and p may be one.
func disturbs(a, b operation) bool {
	alias := strings.NewReplacer("r.", "p.").Replace
	return slices.ContainsFunc(slices.Concat(b.results, b.operands), func(used string) bool {
		return slices.ContainsFunc(a.results, func(written string) bool { return alias(written) == alias(used) })
	})
}

// sums are the operations that take each limb on its own, with the expression for
// each result.
var sums = map[string][]string{
	"Add":       {"%[1]s.Add(%[2]s)"},
	"Subtract":  {"%[1]s.Sub(%[2]s)"},
	"AddTwice":  {"%[2]s.Add(%[2]s).Add(%[1]s)"},
	"Butterfly": {"%[1]s.Add(%[2]s)", "%[1]s.Sub(%[2]s)"},
}

// needed reports whether a value left in a place outlives the rest of a formula,
// or is read by it. The temporaries are in g.
func needed(place string, rest []operation) bool {
	for _, op := range rest {
		if slices.Contains(op.operands, place) {
			return true
		}
		if slices.Contains(op.results, place) {
			return false
		}
	}
	return !strings.HasPrefix(place, "g.")
}

// limb writes one limb of a run of sums, and stores what the rest will need. Held
// names the variables in which places already are.
func (w *writer) limb(i int, held map[string]string, run, rest []operation) {
	for step, op := range run {
		var operands []any
		for _, place := range op.operands {
			operands = append(operands, cmp.Or(held[place], fmt.Sprintf("%s[%d]", place, i)))
		}
		for k, place := range op.results {
			held[place] = fmt.Sprintf("s%d%c%d", i, 'a'+k, step)
			w.line("%s := %s", held[place], fmt.Sprintf(sums[op.name][k], operands...))
		}
	}
	for _, place := range slices.Sorted(maps.Keys(held)) {
		if needed(place, rest) {
			w.line("%s[%d] = %s", place, i, held[place])
		}
	}
}
