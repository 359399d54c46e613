// Package size_test caps the lines of each layer of the product, so that growth is a decision.
//
// A feature raises its layer's cap, and a deletion lowers it, in the same commit:
//
//	go test ./test/size -update
package size_test

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	update    = flag.Bool("update", false, "set each cap to its layer's lines")
	generated = regexp.MustCompile(`(?m)^// Code generated .* DO NOT EDIT\.$`)
)

const (
	capsFile = "test/size/caps.txt"
	// slack is how far a layer may shrink before its cap must follow.
	slack = 50
)

// layers counts the hand-written lines of Go that ship: no tests, and nothing of internal/testing.
func layers(t *testing.T) map[string]int {
	lines := map[string]int{}
	tops, _ := filepath.Glob("internal/*")
	for _, top := range append(tops, "client") {
		if top == "internal/testing" {
			continue
		}
		err := filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := os.ReadFile(path)
			if !generated.Match(text) {
				lines[top] += bytes.Count(text, []byte("\n"))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return lines
}

func TestEachLayerKeepsToItsCap(t *testing.T) {
	t.Chdir("../..")
	lines := layers(t)
	if *update {
		var text []byte
		for _, layer := range slices.Sorted(maps.Keys(lines)) {
			text = fmt.Appendln(text, layer, lines[layer])
		}
		if err := os.WriteFile(capsFile, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(capsFile)
	if err != nil {
		t.Fatal(err)
	}
	for row := range strings.Lines(string(text)) {
		var layer string
		var limit int
		if _, err := fmt.Sscan(row, &layer, &limit); err != nil {
			t.Fatalf("%s: %q: %v", capsFile, row, err)
		}
		if n := lines[layer]; n > limit || n < limit-slack {
			t.Errorf("%s has %d lines, and a cap of %d; if that is meant, run go test ./test/size -update", layer, n, limit)
		}
		delete(lines, layer)
	}
	for layer := range lines {
		t.Errorf("%s has no cap", layer)
	}
}
