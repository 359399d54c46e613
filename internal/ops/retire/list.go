package retire

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// ReadList reads a file of keys. Each line is a key's ID, alone or with its group and label after tabs.
func ReadList(path string) ([]service.KeyInfo, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseList(text)
}

// parseList passes over nothing that could be a key, since a check of fewer keys than the list has would succeed.
func parseList(text []byte) ([]service.KeyInfo, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, err
	}
	lines := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))
	var keys []service.KeyInfo
	for i, line := range strings.Split(lines, "\n") {
		cells, err := splitCells(line)
		if err == nil && len(cells) == 0 {
			continue
		}
		var key service.KeyInfo
		if err == nil {
			key, err = parseKey(cells)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d is not a key's ID, alone or with its group and label after tabs: %w", i+1, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("it lists no key")
	}
	return keys, nil
}

// splitCells drops the empty cells at a line's end. A label may have quotation
// marks of its own, so they are taken for quoting only where the ID has them too.
func splitCells(line string) ([]string, error) {
	if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
		return nil, errors.New("it is not UTF-8 text; save the file as UTF-8")
	}
	line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")) // files that were joined may each have that mark
	cells := strings.Split(line, "\t")
	if strings.HasPrefix(line, `"`) {
		row := csv.NewReader(strings.NewReader(line))
		row.Comma = '\t'
		var err error
		cells, err = row.Read()
		if err != nil {
			return nil, errors.New("its quoted cells are not divided by tabs; save the file as tab-delimited text")
		}
	}
	for len(cells) > 0 && strings.TrimSpace(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return cells, nil
}

func parseKey(cells []string) (service.KeyInfo, error) {
	first := strings.TrimSpace(cells[0])
	id, err := ident.ParseKey(first)
	switch {
	case err != nil && strings.HasPrefix(first, "{"):
		return service.KeyInfo{}, errors.New("it looks like JSON; list the keys without --json")
	case err != nil && len(cells) == 1 && strings.ContainsAny(first, ",;| "):
		return service.KeyInfo{}, fmt.Errorf("%.80q is not divided by tabs; save the file as tab-delimited text, with no title", first)
	case err != nil:
		return service.KeyInfo{}, fmt.Errorf("%.80q is not 64 hex digits; remove any heading or comment", first)
	case len(cells) == 1:
		return service.KeyInfo{ID: id}, nil
	case len(cells) == 2:
		return service.KeyInfo{}, errors.New("it has two cells")
	case len(cells) > 4 || len(cells) == 4 && cells[3] != "DISABLED":
		return service.KeyInfo{}, fmt.Errorf("%.80q follows the label; give one key to a line", cells[3])
	case isKey(cells[1]) && isKey(cells[2]):
		return service.KeyInfo{}, errors.New("it has several IDs; give one key to a line")
	}
	return service.KeyInfo{ID: id, Group: cells[1], Label: cells[2]}, nil
}

func isKey(cell string) bool {
	_, err := ident.ParseKey(cell)
	return err == nil
}
