package callers

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/ops/cli/command"
)

var (
	// decoration is what tools print around values: rules and brackets, bars,
	// counts of rows, bullets, empty values, and a number that a spreadsheet has rounded.
	decoration = regexp.MustCompile(`(?i)^(?:[-=+|:*_~.<>{}\[\]\s\x{2500}-\x{257f}]+|[|\x{2502}].*|.* [|\x{2502}](?: .*)?|-\[ RECORD .*|\(\d+ \pL+(?: \pL+)?\)` +
		`|\d+ rows? .*|[-*\x{2022}] .*|null|\\N|\d\.\d+E\+\d+)$`)
	heading = regexp.MustCompile(`(?i)^(?:(?:key|customer)?[ _]?(?:labels?|names?|ids?)|sep=.):?$`)
	// notALabel is a file's name, a list, or a flag whose dashes a word processor has changed.
	notALabel = regexp.MustCompile(`(?i)^(?:-|help|(?:\.{0,2}|~)/.*|.*\.(?:txt|csv|tsv|json|xlsx?|lst|list)|\S*[,;]\S*|[\x{2010}-\x{2015}].*)$`)
)

// checkTypedLabels refuses arguments that were more likely meant as something
// else, unless they come after "--", whose position is dashAt or -1.
func checkTypedLabels(labels []string, dashAt int) error {
	if dashAt >= 0 {
		labels = labels[:dashAt]
	}
	for _, label := range labels {
		if info, err := os.Stat(label); notALabel.MatchString(label) || err == nil && info.Mode().IsRegular() {
			return fmt.Errorf("%.60q looks like a file, a list or a flag, and a key is for ever. Read a file with --labels FILE; if it is a label, put -- before it", label)
		}
	}
	return nil
}

func readLabelsFile(cmd *cobra.Command, path string) ([]string, error) {
	file, err := command.OpenInput(cmd, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	labels, err := readLabels(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return labels, nil
}

// readLabels takes one label a line, without blank lines and outer spaces. A key
// is for ever, so it refuses what looks like a table instead of guessing.
func readLabels(r io.Reader) ([]string, error) {
	const maxLine = 64 << 10
	var labels []string
	firstAt := map[string]int{}
	lines := textfile.Lines(r, maxLine)
	for n := 1; lines.Scan(); n++ {
		line := strings.TrimSpace(lines.Text())
		cell, alone := onlyCell(line)
		label := pb.Label(strings.TrimSpace(cell))
		switch err := client.CheckLabel("", label); {
		case len(lines.Bytes()) >= maxLine:
			return nil, fmt.Errorf("line %d: a label has at most %d bytes", n, client.MaxName)
		case label == "":
			continue
		case decoration.MatchString(line) || len(labels) == 0 && heading.MatchString(line):
			return nil, fmt.Errorf("line %d: %.60q looks like part of a query's or a list's layout; export the bare labels, as `psql -At` does (or put such a label in double quotes)", n, label)
		case !alone:
			return nil, fmt.Errorf("line %d: %.60q looks like a table's row or a comment; the file takes one label a line (put such a label in double quotes)", n, label)
		case strings.ContainsFunc(label, invisible):
			return nil, fmt.Errorf("line %d: %+.60q has a no-break or zero-width space, or another mark that does not show, so nobody could type it (such a label can be given as an argument)", n, label)
		case strings.ContainsRune(label, utf8.RuneError):
			return nil, fmt.Errorf("line %d is not UTF-8 text; save the file as UTF-8", n)
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", n, err)
		case firstAt[label] != 0:
			return nil, fmt.Errorf("line %d: %q is also on line %d", n, label, firstAt[label])
		case len(labels) == command.MaxNewKeys:
			return nil, fmt.Errorf("more than %d labels; split the file", command.MaxNewKeys)
		}
		firstAt[label], labels = n, append(labels, label)
	}
	switch err := lines.Err(); {
	case err != nil:
		return nil, err
	case len(labels) == 0:
		return nil, errors.New("no labels in it")
	}
	return labels, nil
}

// invisible is true for what looks like a plain space or like nothing, but for the joiners that some scripts and emoji are spelled with.
func invisible(r rune) bool {
	return r != ' ' && !unicode.Is(unicode.Join_Control, r) && unicode.In(r, unicode.Zs, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point)
}

// onlyCell unquotes a line as a spreadsheet quotes one column, and reports
// whether the line holds that cell and nothing else.
func onlyCell(line string) (cell string, alone bool) {
	if !strings.HasPrefix(line, `"`) {
		return line, !strings.ContainsAny(line, ",;\t") && !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, "```")
	}
	if cells, err := csv.NewReader(strings.NewReader(line)).Read(); err == nil && len(cells) == 1 {
		return cells[0], true
	}
	return line, false
}
