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
