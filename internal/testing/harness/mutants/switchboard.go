package mutants

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// switchVariable names the break that a shared binary runs with.
const switchVariable = "ONCESIG_PLANTED_BREAK"

// switchboard puts many breaks into one build. It adds each broken function to its
// file under a new name, and has the sound one call it when that break is on.
type switchboard struct{ planted map[string]*plantedFile }

type plantedFile struct {
	*source
	// detours are the statements to put first in each function, by its index among the declarations.
	detours map[int]string
	copies  string
}

// source is a parsed file.
type source struct {
	text string
	tree *ast.File
}

func newSwitchboard() *switchboard { return &switchboard{map[string]*plantedFile{}} }

// add plants the break, to be turned on by setting. It plants nothing, and returns false,
// if the break changes more than the bodies of functions.
func (s *switchboard) add(root string, b *Break, setting string) (bool, error) {
	texts, err := b.Apply(root)
	if err != nil {
		return false, err
	}
	broken := map[*plantedFile]*source{}
	for path, text := range texts {
		file, err := s.open(path)
		if err != nil {
			return false, err
		}
		broken[file], err = parse(path, text)
		if err != nil || !file.differsOnlyInBodies(broken[file]) {
			return false, nil // the break's own build reports a syntax error
		}
	}
	for file, source := range broken {
		file.plant(source, b, setting)
	}
	return true, nil
}

func (s *switchboard) open(path string) (*plantedFile, error) {
	if file := s.planted[path]; file != nil {
		return file, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sound, err := parse(path, string(text))
	if err != nil {
		return nil, err
	}
	s.planted[path] = &plantedFile{source: sound, detours: map[int]string{}}
	return s.planted[path], nil
}

// files returns the text of each file that the build needs, by its path.
func (s *switchboard) files() map[string]string {
	files := map[string]string{}
	for path, file := range s.planted {
		files[path] = file.withDetours() + file.copies
		files[filepath.Join(filepath.Dir(path), "planted_break.go")] = fmt.Sprintf(
			"package %s\n\nimport plantedOS \"os\"\n\nvar plantedBreak = plantedOS.Getenv(%q)\n", file.tree.Name, switchVariable)
	}
	return files
}

func parse(path, text string) (*source, error) {
	tree, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return &source{text, tree}, err
}

func (s *source) offset(pos token.Pos) int { return int(pos - s.tree.FileStart) }

func (s *source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }

func (s *source) of(node ast.Node) string { return s.between(node.Pos(), node.End()) }

func (s *source) differsOnlyInBodies(broken *source) bool {
	return slices.EqualFunc(s.tree.Decls, broken.tree.Decls, func(a, b ast.Decl) bool {
		if s.of(a) == broken.of(b) {
			return true
		}
		before, wasFunc := a.(*ast.FuncDecl)
		after, isFunc := b.(*ast.FuncDecl)
		if !wasFunc || !isFunc || s.of(before.Type) != broken.of(after.Type) {
			return false
		}
		return !strings.Contains(broken.of(after), "recover()") // which sees no panic from one call deeper
	})
}

func (f *plantedFile) plant(broken *source, b *Break, setting string) {
	for i, decl := range broken.tree.Decls {
		if f.of(f.tree.Decls[i]) == broken.of(decl) {
			continue
		}
		function := decl.(*ast.FuncDecl)
		name := "planted" + setting + function.Name.Name
		// The directive makes the compiler name the break if the copy does not compile.
		f.copies += fmt.Sprintf("\n//line %v:1\n", b)
		f.copies += broken.between(function.Pos(), function.Name.Pos()) + name + broken.between(function.Name.End(), function.End()) + "\n"
		detour := broken.call(function, name) + "; return"
		if function.Type.Results != nil {
			detour = "return " + broken.call(function, name)
		}
		f.detours[i] += fmt.Sprintf("if plantedBreak == %q { %s };", setting, detour)
	}
}

// call is an expression that passes all of a function's arguments to its namesake.
func (s *source) call(function *ast.FuncDecl, name string) string {
	if function.Recv != nil {
		name = s.arguments(function.Recv) + "." + name
	}
	if function.Type.TypeParams != nil {
		name += "[" + s.arguments(function.Type.TypeParams) + "]"
	}
	return name + "(" + s.arguments(function.Type.Params) + ")"
}

func (s *source) arguments(parameters *ast.FieldList) string {
	var all []string
	for _, field := range parameters.List {
		_, variadic := field.Type.(*ast.Ellipsis)
		names := field.Names
		if names == nil {
			names = []*ast.Ident{{Name: "_"}}
		}
		for _, name := range names {
			switch {
			case name.Name != "_" && variadic:
				all = append(all, name.Name+"...")
			case name.Name != "_":
				all = append(all, name.Name)
			case !variadic: // the function cannot read it, so any value will do
				all = append(all, "(*new("+s.of(field.Type)+"))")
			}
		}
	}
	return strings.Join(all, ", ")
}

// withDetours keeps every line's number.
func (f *plantedFile) withDetours() string {
	text := f.text
	for i, decl := range slices.Backward(f.tree.Decls) {
		if detours := f.detours[i]; detours != "" {
			at := f.offset(decl.(*ast.FuncDecl).Body.Lbrace) + 1
			text = text[:at] + detours + text[at:]
		}
	}
	return text
}
