package config

import (
	"fmt"
	"strings"
	"testing"
)

// The decoder makes an error, with the text around it, for each unknown field.
func TestManyUnknownFieldsCostNoMoreThanOne(t *testing.T) {
	var text strings.Builder
	text.WriteString("Listen = '127.0.0.1:1'\n")
	for i := range 2000 {
		fmt.Fprintf(&text, "[k%d]\n", i)
	}
	var err error
	data := []byte(text.String())
	allocations := testing.AllocsPerRun(1, func() { err = parse(data, ".", new(Coordinator)) })
	if fmt.Sprint(err) != `line 2: unknown field "k0"` || allocations > 3*2000 {
		t.Errorf("%v allocations gave %v", allocations, err)
	}
}
