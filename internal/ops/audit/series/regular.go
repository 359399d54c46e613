package series

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/party/journal"
)

// Name stands for the exports that follow one another: by their directory, or else as [ByHand].
type Name string

// ByHand is exports that a script chains for itself.
const ByHand Name = "-"

// waitingName is the mark of an export that lies on the journal's own device, and then its series and its path.
const waitingName = journal.MarkName + "-here"

var (
	// ErrNotRegular means that an export is not one of those that the party goes by.
	ErrNotRegular = errors.New("this is not the party's regular export")
	// ErrSameDevice means that whatever destroys the journal would destroy the export.
	ErrSameDevice = errors.New("the export is on the journal's own device, so it counts only once a later one finds that it has been moved away")
)

// Regular is the series that the party goes by, or nothing.
func Regular(src audit.Source) Name {
	_, name, _ := readMark(filepath.Join(src.DataDir, journal.MarkName))
	return Name(name)
}

func readMark(path string) (mark []byte, rest string, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	end := bytes.IndexByte(text, '\n') + 1
	return text[:end:end], string(text[end:]), err
}

// Acknowledge tells the party that an export is safely written, so that it may delete those records. The party goes by one
// series alone, or a copy taken on the side would cost that series records. With adopt, this becomes the one. So it does
// if it follows a mark that an earlier release has left. file is the export's absolute path.
func Acknowledge(src audit.Source, x audit.Exported, file string, series Name, adopt bool) error {
	if src.Copy {
		return nil
	}
	path := filepath.Join(src.DataDir, journal.MarkName)
	mark, owner, err := readMark(path)
	if err != nil && !adopt {
		return err
	}
	switch regular := Name(owner); {
	case adopt, regular == series, regular == "" && x.Followed && len(mark) > 0:
	case regular == "", regular == ByHand:
		return ErrNotRegular
	default:
		return fmt.Errorf("%w, which goes to %s", ErrNotRegular, regular)
	}
	if x.Groups == 0 && len(mark) == 0 { // a party that has yet to sign has no journal
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		src.Give(filepath.Dir(path))
	}
	write := func(path string, mark []byte, rest string) error {
		defer src.Give(path)
		text := append(mark, rest...)
		err := disk.WriteFile(path, text)
		if host.NoRoom(err) && replaceFrom(filepath.Join(src.DataDir, journal.SpareName), path, text) == nil {
			return nil
		}
		return err
	}
	if disk.Apart(file, filepath.Dir(path)) {
		return write(path, x.Reached.Text(), string(series))
	}
	waiting := filepath.Join(src.DataDir, waitingName)
	mark, rest, err := readMark(waiting)
	if err != nil {
		return err
	}
	if earlier, ours := strings.CutPrefix(rest, string(series)+"\n"); ours {
		replaced := earlier == file && (x.Reached != x.From || !bytes.Equal(mark, x.Reached.Text())) // so it has been moved, unless a pipe follows it again
		if _, err := os.Lstat(earlier); !errors.Is(err, fs.ErrNotExist) && !replaced {
			return ErrSameDevice
		}
		if err := write(path, mark, string(series)); err != nil {
			return err
		}
	}
	if err := write(waiting, x.Reached.Text(), string(series)+"\n"+file); err != nil {
		return err
	}
	return ErrSameDevice
}

// replaceFrom is [disk.WriteFile] into the block of a spare file, which no other program can take meanwhile.
// It first renames that, so no other export writes there too.
func replaceFrom(spare, path string, text []byte) error {
	taken := spare + "~"
	if err := os.Rename(spare, taken); err != nil {
		return err
	}
	file, err := os.OpenFile(taken, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Truncate(int64(len(text))), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(taken, path), disk.SyncDir(filepath.Dir(path)))
}
