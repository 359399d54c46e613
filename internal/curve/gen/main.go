// Command gen writes the fields' straight-line arithmetic. Loops and generics
// cannot stand in for it: the compiler neither unrolls the one nor inlines
// through the other.
package main

import (
	"bytes"
	"fmt"
	"go/format"
	"log"
	"os"
)

var files = map[string]func(*writer){
	"portable_field.go": portableSource,
	"avx2_field.go":     func(w *writer) { vectorWriter{writer: w, element: "quad", lanes: 4}.source() },
	"avx512_field.go":   func(w *writer) { vectorWriter{writer: w, element: "wide", lanes: 8, residue: true}.source() },
}

func main() {
	for file, write := range files {
		source, err := generate(write)
		if err == nil {
			err = os.WriteFile(file, source, 0o600)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

func generate(write func(*writer)) ([]byte, error) {
	w := new(writer)
	write(w)
	return format.Source(w.Bytes())
}

type writer struct{ bytes.Buffer }

func (w *writer) line(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
