package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/party/journal"
)

// CountName is the file that counts the exports of a data directory.
const CountName = journal.Dir + "/exports"

const countFormat = "oncesig exports v1 %d\n"

// takeNumber gives an export the next number of its data directory, which orders
// exports without a clock. No other takes one until release is called. It is zero
// where that cannot be promised, as on a read-only disk.
func (src Source) takeNumber() (number uint64, release func()) {
	if src.Copy {
		return 0, func() {}
	}
	lock, err := disk.Lock(filepath.Join(src.DataDir, journal.Dir))
	if err != nil {
		return 0, func() {}
	}
	text, err := os.ReadFile(filepath.Join(src.DataDir, CountName))
	if err == nil {
		_, err = fmt.Sscanf(string(text), countFormat, &number)
	}
	if number++; err != nil && !errors.Is(err, fs.ErrNotExist) || src.note(CountName, fmt.Appendf(nil, countFormat, number)) != nil {
		number = 0
	}
	return number, func() { lock.Close() }
}

// Acknowledge tells the party that an export is safely written, so that it may
// delete those records first and raises no alarm for them.
func (src Source) Acknowledge(x Exported) error {
	if src.Copy || x.Groups == 0 {
		return nil
	}
	return src.note(journal.MarkName, x.reached.Text())
}

// note writes a file that the party can read even if another user exports.
func (src Source) note(name string, text []byte) error {
	path := filepath.Join(src.DataDir, name)
	if err := disk.WriteFile(path, text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) //nolint:gosec // it holds two numbers, in a private directory
}
