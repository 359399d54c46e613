// Command gen writes the straight-line code of the fields and hashes. Loops and generics
// cannot stand in for it: the compiler neither unrolls the one nor inlines
// through the other.
package main

import (
	"bytes"
	"fmt"
	"go/format"
	"log"
	"os"
	"path/filepath"
)

var files = map[string]func(*writer){
	"portable_field.go":       portableSource,
	"avx2_field.go":           func(w *writer) { vectorWriter{writer: w, backend: "fourLanes", element: "quad", lanes: 4}.source() },
	"avx512_integer_field.go": func(w *writer) { integerWriter{w}.source() },
	"avx512_tables.go":        tablesSource,
	"avx2_hashes.go":          quadHashesSource,
	"avx512_hashes.go":        hashesSource,
	"avx512_float_field.go": func(w *writer) {
		vectorWriter{writer: w, backend: "eightFloats", element: "wide", lanes: 8, residue: true}.source()
	},
}

func main() {
	for file, write := range files {
		source, err := generate(".", write)
		if err == nil {
			err = os.WriteFile(file, source, 0o600)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

// generate returns a file for the package in dir.
func generate(dir string, write func(*writer)) ([]byte, error) {
	formulas, err := parseFormulas(filepath.Join(dir, "group.go"))
	if err != nil {
		return nil, err
	}
	w := &writer{formulas: formulas}
	write(w)
	return format.Source(w.Bytes())
}

type writer struct {
	bytes.Buffer
	formulas formulas
}

func (w *writer) line(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
