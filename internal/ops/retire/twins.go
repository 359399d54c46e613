package retire

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
)

// Each cell has its own results and journal, and an operator's parties in two cells share no host.
// So the check runs on each, and the last run needs a receipt from all the others (rule 31).

// receiptLife bounds how long a cell may have gone on signing since it was checked.
const receiptLife = time.Hour

var receiptFormat = textfile.Format{
	Name: "cell check", Public: true, Version: 1, MaxBytes: 4 << 10,
	Comment: "These parties have passed `oncesig succession check`. Give this file to the check in another cell, with --twin.",
}

type receipt struct {
	textfile.Header
	At     time.Time `toml:"checked_at"`
	Passed []place   `toml:"passed"`
}

// place names one party process.
type place struct {
	Epoch textfile.Hex `toml:"epoch"`
	Cell  ident.Cell   `toml:"cell"`
	Party ident.Party  `toml:"party"`
}

func (s *side) twin(cell ident.Cell) place {
	id := s.Manifest.Cluster().ID
	return place{textfile.ToHex(id[:]), cell, s.Secret.Number}
}

// writeReceipt replaces any earlier one, so that a check that fails leaves none that counts.
func writeReceipt(path string, items []Item, sides []*side, now time.Time) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		if _, err := readReceipt(path); err != nil {
			return fmt.Errorf("--out replaces only an earlier check: %w", err)
		}
	}
	r := receipt{At: now.UTC()}
	if !slices.ContainsFunc(items, func(item Item) bool { return item.Missing != nil }) {
		for _, s := range sides {
			r.Passed = append(r.Passed, s.twin(s.Cell))
		}
	}
	return receiptFormat.Replace(path, receiptFormat.Encode(&r))
}

func readReceipt(path string) (receipt, error) {
	return textfile.Load(receiptFormat, path, func(text []byte) (r receipt, _ error) {
		err := receiptFormat.Decode(text, &r)
		return r, err
	})
}

// checkTwins gives an item for each other cell of the epochs that the operator is in.
func checkTwins(paths []string, sides []*side, now time.Time) (items []Item, _ error) {
	var passed []place
	for _, path := range paths {
		r, err := readReceipt(path)
		if err != nil {
			return nil, err
		}
		if now.Sub(r.At).Abs() <= receiptLife {
			passed = append(passed, r.Passed...)
		}
	}
	for _, s := range sides {
		for _, cell := range s.inForce.Cells {
			if cell.Number == s.Cell {
				continue
			}
			item := Item{Claim: fmt.Sprintf("your party in cell %d has passed this check", cell.Number)}
			if !slices.Contains(passed, s.twin(cell.Number)) {
				item.Missing = errors.New("run it there with --out FILE until it passes, and give that file here with --twin, within an hour")
			}
			items = append(items, item)
		}
	}
	return items, nil
}
