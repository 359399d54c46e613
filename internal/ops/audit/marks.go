package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/party/journal"
)

// CountName is the file that has a byte for each export of a data directory.
const CountName = "export-count"

// takeNumber gives an export the next number of its data directory, which orders
// exports without a clock. No other takes one until release is called. It is zero
// where that cannot be promised, as on a read-only disk.
func (src Source) takeNumber() (number uint64, release func()) {
	path, none := filepath.Join(src.DataDir, CountName), func() {}
	if src.Copy {
		return 0, none
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, none
	}
	defer file.Close()
	src.give(path)
	lock, err := disk.Lock(path)
	if err != nil {
		return 0, none
	}
	if _, err = file.WriteString("."); err == nil {
		err = errors.Join(file.Sync(), disk.SyncDir(src.DataDir))
	}
	if info, statErr := file.Stat(); err == nil && statErr == nil {
		number = uint64(info.Size())
	}
	return number, func() { lock.Close() }
}

// Series names the exports that follow one another: by their directory, or else as [ByHand].
type Series string

// ByHand is exports that a script chains for itself.
const ByHand Series = "-"

// ErrNotRegular means that an export is not one of those that the party goes by.
var ErrNotRegular = errors.New("this is not the party's regular export")

// Acknowledge tells the party that an export is safely written, so that it may delete
// those records first and raises no alarm for them. The party goes by one series alone, or a
// copy taken on the side would cost that series records. With adopt, this becomes the one.
// So it does where there is none yet, unless it is new and an earlier release has left a mark.
func (src Source) Acknowledge(x Exported, series Series, adopt bool) error {
	if src.Copy {
		return nil
	}
	path := filepath.Join(src.DataDir, journal.MarkName)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !adopt {
		return err
	}
	_, owner, _ := bytes.Cut(text, []byte("\n"))
	switch regular := Series(owner); {
	case adopt, regular == series, regular == "" && (x.followed || len(text) == 0):
	case regular == "", regular == ByHand:
		return ErrNotRegular
	default:
		return fmt.Errorf("%w, which goes to %s", ErrNotRegular, regular)
	}
	if x.Groups == 0 && len(text) == 0 { // a party that has yet to sign has no journal
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		src.give(filepath.Dir(path))
	}
	defer src.give(path)
	return disk.WriteFile(path, append(x.reached.Text(), series...))
}

// give hands a file to the data directory's owner, in case root is exporting.
func (src Source) give(path string) {
	if info, err := os.Stat(src.DataDir); err == nil {
		if owner, ok := info.Sys().(*syscall.Stat_t); ok {
			_ = os.Lchown(path, int(owner.Uid), -1) // anyone else owns it already, or may not
		}
	}
}
