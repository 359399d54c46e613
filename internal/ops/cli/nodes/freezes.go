package nodes

import (
	"fmt"
	"os"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/party/freezes"
)

// backedUpFreezes moves a party's freezes to and from the backup in dir.
type backedUpFreezes struct {
	backup.Freezes
	box          *seal.Box
	dataDir, dir string
}

func freezesOf(o backup.Operator, dataDir, dir string) *backedUpFreezes {
	return &backedUpFreezes{Freezes: backup.Freezes{Operator: o}, box: seal.NewBox(o.Secret.Sealing(), o.Secret.Number, o.Cell), dataDir: dataDir, dir: dir}
}

func (f *backedUpFreezes) stored(visit func([]byte) error) error {
	return freezes.Stored(f.dataDir, f.box, visit)
}

// takeStored returns how many of the party's records were news.
func (f *backedUpFreezes) takeStored() (count int, _ error) {
	err := f.stored(func(record []byte) error {
		news, err := f.Take(record)
		if news {
			count++
		}
		return err
	})
	return count, err
}

func (f *backedUpFreezes) verify(offline bool) error {
	if err := f.Read(os.DirFS(f.dir), nil); err != nil || offline {
		return err
	}
	lacking, err := f.takeStored()
	if lacking > 0 {
		f.Problems = append(f.Problems, fmt.Errorf("the backup lacks %d of the party's freezes and thaws", lacking))
	}
	return err
}

func (f *backedUpFreezes) restore(d host.Disk) error {
	if _, err := f.takeStored(); err != nil {
		return err
	}
	return f.Read(os.DirFS(f.dir), func(records [][]byte) error { return freezes.Add(d, f.box, records) })
}

// report adds the problems to those of the keys.
func (f *backedUpFreezes) report(r *backup.Report, err error) (*backup.Report, error) {
	if r != nil {
		r.Problems = append(r.Problems, f.Problems...)
	}
	return r, err
}
