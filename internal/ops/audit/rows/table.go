package rows

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"keelway.example/oncesig/internal/base/ident"
)

// Table is rows whose cells are strings, numbers or sets of parties. Clients chose some of the strings.
type Table struct {
	Columns []string
	Len     int
	Row     func(i int) []any
}

// Formats are the ways to write a table, by name.
var Formats = map[string]func(Table, io.Writer) error{"table": Table.writeText, "json": Table.writeJSON, "csv": Table.writeCSV}

// spell returns row i as text, with each string passed through defuse.
func (t Table) spell(i int, defuse func(string) string) []string {
	cells := make([]string, len(t.Columns))
	for k, cell := range t.Row(i) {
		switch cell := cell.(type) {
		case string:
			cells[k] = defuse(cell)
		case []byte: // as in JSON; base 64 is no formula that could run
			cells[k] = cmp.Or(base64.StdEncoding.EncodeToString(cell), defuse(""))
		default:
			cells[k] = fmt.Sprint(cell)
		}
	}
	return cells
}

// printable quotes text that could steer a terminal, or pass for other rows.
func printable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

func (t Table) writeText(w io.Writer) error {
	const alignedRows = 1000       // a tabwriter holds all that it aligns
	buffered := bufio.NewWriter(w) // it keeps the first error for Flush
	out := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, strings.ToUpper(strings.Join(t.Columns, "\t")))
	for i := range t.Len {
		cells := t.spell(i, func(text string) string { return cmp.Or(printable(text), "-") })
		fmt.Fprintln(out, strings.Join(cells, "\t"))
		if (i+1)%alignedRows == 0 {
			_ = out.Flush()
		}
	}
	_ = out.Flush()
	return buffered.Flush()
}

// noFormula keeps a spreadsheet from running a label or a path.
func noFormula(text string) string {
	if strings.IndexAny(text, "=+-@") == 0 {
		return "'" + printable(text)
	}
	return printable(text)
}

func (t Table) writeCSV(w io.Writer) error {
	out := csv.NewWriter(w) // it keeps the first error
	_ = out.Write(t.Columns)
	for i := range t.Len {
		_ = out.Write(t.spell(i, noFormula))
	}
	out.Flush()
	return out.Error()
}

func (t Table) writeJSON(w io.Writer) error {
	out := bufio.NewWriter(w)
	lines := json.NewEncoder(out)
	object := map[string]any{}
	for i := range t.Len {
		for k, cell := range t.Row(i) {
			if set, ok := cell.(ident.PartySet); ok {
				cell = numbers(set)
			}
			object[t.Columns[k]] = cell
		}
		if err := lines.Encode(object); err != nil {
			return err
		}
	}
	return out.Flush()
}

func numbers(set ident.PartySet) []int {
	list := []int{}
	for p := range set.All() {
		list = append(list, int(p))
	}
	return list
}
