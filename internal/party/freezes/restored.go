package freezes

import (
	"errors"
	"io/fs"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
)

// AwaitTwin has a stopped party start as one whose cell was listed again, unless it has run in that cell. It is
// for a new cell that gets its keys from a backup, since the others may freeze keys and call its IDs unknown without it.
func AwaitTwin(d host.Disk, box *seal.Box) error {
	if _, err := d.Read(listedName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var never [8]byte
	return d.Replace(listedName, box.Seal(nil, listedKind, nil, never[:]))
}
