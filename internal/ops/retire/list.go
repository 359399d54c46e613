package retire

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/protocol/service"
)

// ReadList reads a file of keys. Each line is a key's ID, alone or with its group and label after tabs.
func ReadList(path string) (*backup.KeyList, error) { return readList(path, io.Discard) }

// readList copies to sum the very bytes that it has read, since others may be able to change the file.
func readList(path string, sum io.Writer) (*backup.KeyList, error) {
	keys := new(backup.KeyList)
	file, err := os.Open(path)
	if err != nil {
		return keys, err
	}
	defer file.Close()
	if err := parseList(io.TeeReader(file, sum), keys.Add); err != nil {
		return new(backup.KeyList), err
	}
	return keys, keys.Err()
}

// maxLine is far more than one key takes.
const maxLine = 32 << 10

// parseList passes over nothing that could be a key, since a check of fewer keys than the list has would succeed.
func parseList(text io.Reader, add func(service.KeyInfo)) error {
	lines := textfile.Lines(text, maxLine)
	keys := 0
	for number := 1; lines.Scan(); number++ {
		cells, err := splitCells(lines.Text())
		if err == nil && len(cells) == 0 {
			continue
		}
		var key service.KeyInfo
		if err == nil {
			key, err = parseKey(cells)
		}
		if err == nil && len(lines.Bytes()) >= maxLine {
			err = errors.New("it is too long; give one key to a line")
		}
		if err != nil {
			return fmt.Errorf("line %d is not a key's ID, alone or with its group and label after tabs: %w", number, err)
		}
		add(key)
		keys++
	}
	if keys == 0 {
		return cmp.Or(lines.Err(), errors.New("it lists no key"))
	}
	return lines.Err()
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
	case len(cells) > 4 || len(cells) == 4 && cells[3] != "DISABLED" && cells[3] != "FROZEN":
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
