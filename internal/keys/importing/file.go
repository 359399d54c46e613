// Package importing is the outsiders' side of bringing keys in (rule 35). Each old holder calls [Deal]
// on its own machine. Whoever collects their files calls [Assemble], and sends the parties the lots.
package importing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// MaxKeys is the most keys of one import. At 8-of-9 they still fit in [service.MaxLots].
	MaxKeys = 100_000

	magic   = "oncesig import dealing v1\n"
	maxFile = 128 << 20
)

var (
	errNoDealing = errors.New("it is not a file that `oncesig keys deal` wrote")
	errDamaged   = errors.New("it is damaged or cut short; copy it from its holder again")
)

// File is one holder's dealings of all the keys of an import. Only the parties can read the shares in it.
type File struct {
	Name    string // for messages
	Cluster ident.Cluster
	Group   string
	Holders []sharefile.Identifier // all who deal, in order
	Self    int                    // which of them made this file

	lots []lot
}

type lot struct {
	labels []string
	keys   []ident.Key
	// views is a hash of each holder's verifying shares, as this one knows them. It serves only to name who dealt a wrong share.
	views   []ident.Digest
	dealing []byte
}

func (f *File) fields(c *codec.Codec) {
	c.Fixed(f.Cluster.ID[:])
	codec.Uint(c, &f.Cluster.Threshold)
	codec.Uint(c, &f.Cluster.Parties)
	c.Require(0 < f.Cluster.Threshold && f.Cluster.Threshold <= f.Cluster.Parties && f.Cluster.Parties <= ident.MaxParties)
	c.String(&f.Group, service.MaxGroup)
	codec.List(c, &f.Holders, dkg.MaxHolders, func(id *sharefile.Identifier, c *codec.Codec) { c.Fixed(id[:]) })
	codec.Uint(c, &f.Self)
	codec.List(c, &f.lots, service.MaxLots, func(l *lot, c *codec.Codec) {
		codec.List(c, &l.labels, dkg.MaxKeys, func(label *string, c *codec.Codec) { c.String(label, ident.MaxName) })
		dkg.KeyFields(c, &l.keys)
		codec.List(c, &l.views, dkg.MaxHolders, func(d *ident.Digest, c *codec.Codec) { c.Fixed(d[:]) })
		c.Bytes(&l.dealing, dkg.MaxTranscript)
		c.Require(len(l.views) == len(f.Holders) && len(l.labels) == len(l.keys))
	})
	c.Require(f.Self < len(f.Holders) && len(f.lots) > 0)
}

// Bytes is the file's contents, which end with their SHA-256.
func (f *File) Bytes() []byte {
	size := f.Keys() * (dkg.BytesPerKey(f.Cluster) + ident.MaxName)
	data := codec.Append(append(make([]byte, 0, size), magic...), f.fields)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// Create durably writes a new file, whole or not at all.
func (f *File) Create(path string) error {
	return textfile.CreateWith(path, func(w io.Writer) error {
		_, err := w.Write(f.Bytes())
		return err
	})
}

// Load reads the file at path.
func Load(path string) (*File, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data, err := io.ReadAll(io.LimitReader(in, maxFile))
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse reads what [File.Bytes] returned.
func Parse(name string, data []byte) (*File, error) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return nil, fmt.Errorf("%s: %w", name, errNoDealing)
	}
	end := max(len(magic), len(data)-sha256.Size)
	sum := sha256.Sum256(data[:end])
	f := &File{Name: name}
	if !bytes.Equal(sum[:], data[end:]) || codec.Decode(data[len(magic):end], f.fields) != nil {
		return nil, fmt.Errorf("%s: %w", name, errDamaged)
	}
	return f, nil
}

// String names the file's holder.
func (f *File) String() string { return fmt.Sprintf("holder %v (%s)", f.Holders[f.Self], f.Name) }

// Keys is the number of keys.
func (f *File) Keys() int {
	keys := 0
	for i := range f.lots {
		keys += len(f.lots[i].keys)
	}
	return keys
}

// ID is what the operators must allow. All the holders get the same.
func (f *File) ID() ident.Digest { return f.roster().ImportID(f.digests()) }

// roster is enough for hashes and shapes. It has no party's keys.
func (f *File) roster() *dkg.Roster { return dkg.NewRoster(f.Cluster, nil, nil) }

func (f *File) digests() []ident.Digest {
	digests := make([]ident.Digest, len(f.lots))
	for i := range digests {
		digests[i] = f.request(i).Lot().Digest()
	}
	return digests
}

// request is that for lot i, without the dealings and the other lots.
func (f *File) request(i int) service.CreateKeys {
	x := &service.Import{Epoch: f.Cluster.ID, Keys: f.lots[i].keys}
	for _, holder := range f.Holders {
		x.Holders = append(x.Holders, holder.String())
	}
	return service.CreateKeys{Group: f.Group, Labels: f.lots[i].labels, Import: x}
}

// checkList refuses names that no key can have, and a label or key that comes twice.
func (f *File) checkList() error {
	labels := map[string]bool{}
	keys := map[ident.Key]string{}
	for _, l := range f.lots {
		for i, label := range l.labels {
			if no := (service.FindKey{Group: f.Group, Label: label}).Check(); no != nil {
				return fmt.Errorf("key %v: %s", l.keys[i], no.Message)
			}
			if labels[label] {
				return fmt.Errorf("the label %q is listed twice", label)
			}
			if other, seen := keys[l.keys[i]]; seen {
				return fmt.Errorf("%q and %q are the same key, and a key has one label", other, label)
			}
			labels[label] = true
			keys[l.keys[i]] = label
		}
	}
	return nil
}
