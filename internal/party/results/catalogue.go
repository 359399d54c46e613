package results

import (
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
)

// A catalogue is a file that tells which parts have a stamp. It is laid out as an index is:
//
//	buckets:   tag of a stamp | position of a part in the list
//	the list:  size of the buckets | a card for each part
//	a trailer: offset of the list (8)

const catalogueSuffix = ".stamps.idx"

// catalogue is what jobs know of one. It does not change once it is written.
type catalogue struct {
	number        uint64
	size, buckets int64
	cards         []card
}

// card is a part as it was when it was catalogued.
type card struct {
	number                      uint64
	logSize, indexSize, buckets int64
	stamps, rows                uint64
}

func (c *card) fits(p *part) bool {
	return p.shared() && c.number == p.number && c.logSize == p.good && c.indexSize == p.size[indexKind]
}

func (c *catalogue) path() string { return fmt.Sprintf("%s/%012x%s", Dir, c.number, catalogueSuffix) }

func parseCatalogue(file string, size int64) (c *catalogue, ok bool) {
	if !strings.HasSuffix(file, catalogueSuffix) {
		return nil, false
	}
	c = &catalogue{size: size}
	_, err := fmt.Sscanf(file, "%x", &c.number)
	return c, err == nil && c.number < 1<<numberBits && c.path() == Dir+"/"+file
}

func (c *catalogue) pages(box *seal.Box, holding string) pages.File {
	return pages.File{Box: box, Kind: "results catalogue " + holding + " v1", Name: c.path()}
}

func (c *catalogue) fields(to *codec.Codec) {
	codec.Uint(to, &c.buckets)
	codec.List(to, &c.cards, pages.MaxPage, func(c *card, to *codec.Codec) {
		codec.Uint(to, &c.number)
		codec.Uint(to, &c.logSize)
		codec.Uint(to, &c.indexSize)
		codec.Uint(to, &c.buckets)
		codec.Uint(to, &c.stamps)
		codec.Uint(to, &c.rows)
	})
}

// stampKey is keyed, since a coordinator has some say in its stamps.
func (k *keys) stampKey(stamp ident.PanelID) uint64 {
	var name Name
	k.names.Encrypt(name[:], stamp[:])
	return name.Key()
}

// readCatalogue runs in a job. It reads the list.
func (s *Store) readCatalogue(r *pages.Reader, c *catalogue) error {
	text, err := readEnd(r, s.disk, c.pages(s.box, "list"), c.pages(s.box, "trailer"), c.size)
	if err != nil {
		return err
	}
	return codec.Decode(text, c.fields)
}

// writeCatalogue runs in a job.
func (s *Store) writeCatalogue(c *catalogue, entries []index.Entry) error {
	image := index.Build(s.box, c.path(), entries)
	c.buckets = int64(len(image))
	image = appendEnd(image, c.pages(s.box, "list"), c.pages(s.box, "trailer"), codec.Append(nil, c.fields))
	c.size = int64(len(image))
	return s.disk.Replace(c.path(), image)
}

// appendEntries runs in a job. It adds a catalogue's entries for the parts that have new positions.
func (s *Store) appendEntries(entries []index.Entry, c *catalogue, moved map[uint32]uint32) ([]index.Entry, error) {
	err := index.Open(s.disk, s.box, c.path(), c.buckets, 1).Each(new(pages.Reader), func(e index.Entry) {
		if position, ok := moved[e.Offset]; ok {
			entries = append(entries, index.Entry{Tag: e.Tag, Offset: position})
		}
	})
	return entries, err
}

// positions runs in a job. It returns, for each stamp, those of the parts that may have it.
func (s *Store) positions(r *pages.Reader, c *catalogue, stamps []ident.PanelID) ([][]uint32, error) {
	table := index.Open(s.disk, s.box, c.path(), c.buckets, len(stamps))
	all := make([][]uint32, len(stamps))
	for i, stamp := range stamps {
		found, err := table.Search(r, s.keys.stampKey(stamp))
		if err != nil {
			return nil, err
		}
		slices.Sort(found)
		all[i] = slices.Compact(found)
	}
	return all, nil
}
