package series

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/party/journal"
)

// Name stands for the exports that follow one another: by their directory, or else as [ByHand].
type Name string

// ByHand is exports that a script chains for itself.
const ByHand Name = "-"

// ErrNotRegular means that an export is not one of those that the party goes by.
var ErrNotRegular = errors.New("this is not the party's regular export")

// Acknowledge tells the party that an export is safely written, so that it may delete
// those records first and raises no alarm for them. The party goes by one series alone, or a
// copy taken on the side would cost that series records. With adopt, this becomes the one.
// So it does where there is none yet, unless it is new and an earlier release has left a mark.
func Acknowledge(src audit.Source, x audit.Exported, series Name, adopt bool) error {
	if src.Copy {
		return nil
	}
	path := filepath.Join(src.DataDir, journal.MarkName)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !adopt {
		return err
	}
	_, owner, _ := bytes.Cut(text, []byte("\n"))
	switch regular := Name(owner); {
	case adopt, regular == series, regular == "" && (x.Followed || len(text) == 0):
	case regular == "", regular == ByHand:
		return ErrNotRegular
	default:
		return fmt.Errorf("%w, which goes to %s", ErrNotRegular, regular)
	}
	if x.Groups == 0 && len(text) == 0 { // a party that has yet to sign has no journal
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		src.Give(filepath.Dir(path))
	}
	defer src.Give(path)
	return disk.WriteFile(path, append(x.Reached.Text(), series...))
}
