package export

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const orderName = "order.toml"

// The kinds of file that a participant adds to a folder.
const (
	signature = "signature"
	dealing   = "dealing"
	receipt   = "receipt"
)

// Folder is a directory with an order, and what each participant has added. It holds no
// secret. Each file has one writer, so copies of a folder are merged by copying their files.
type Folder struct {
	*Order
	dir string
}

// Create starts an order's folder.
func Create(dir string, o *Order) (*Folder, error) {
	if err := os.MkdirAll(dir, 0o775); err != nil {
		return nil, err
	}
	return &Folder{Order: o, dir: dir}, orderFormat.Create(filepath.Join(dir, orderName), o.Text())
}

// Open reads a folder's order. Anyone may have written that, so compare its ID before you act on it.
func Open(dir string) (*Folder, error) {
	o, err := textfile.Load(orderFormat, filepath.Join(dir, orderName), parseOrder)
	return &Folder{Order: o, dir: dir}, err
}

type participant struct {
	role string
	card *manifest.Card
}

func (p participant) String() string { return fmt.Sprint(p.role, " ", p.card.Number) }

func (p participant) didNotSign() error { return fmt.Errorf("%v did not sign it for this order", p) }

func (o *Order) dealers() (all []participant) {
	for p := range o.Dealers.All() {
		all = append(all, participant{"party", &o.Parties[p-1]})
	}
	return all
}

func (o *Order) receivers() (all []participant) {
	for i := range o.Receivers {
		all = append(all, participant{"receiver", &o.Receivers[i]})
	}
	return all
}

func (o *Order) signers() []participant { return append(o.dealers(), o.receivers()...) }

// Receives reports whether the secret is a receiver's.
func (o *Order) Receives(self *secret.Party) bool {
	_, err := find(o.receivers(), self)
	return err == nil
}

func find(among []participant, self *secret.Party) (participant, error) {
	for _, p := range among {
		if p.card.Fingerprint() == self.Card().Fingerprint() {
			return p, nil
		}
	}
	return participant{}, fmt.Errorf("%w: this step is for %v", ErrStranger, names(among))
}

func names(all []participant) (text string) {
	for i, p := range all {
		if i > 0 {
			text += ", "
		}
		text += p.String()
	}
	return text
}

func (f *Folder) path(p participant, kind string) string {
	return filepath.Join(f.dir, fmt.Sprintf("%s%d.%s", p.role, p.card.Number, kind))
}

func load[T any](f *Folder, p participant, kind string, format textfile.Format, parse func([]byte) (T, error)) (T, error) {
	value, err := textfile.Load(format, f.path(p, kind), parse)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("the %s of %v is missing (%s)", kind, p, f.path(p, kind))
	}
	return value, err
}
