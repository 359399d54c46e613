package results

import (
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// From version 3 on, these pages follow the buckets of a part's index:
//
//	the census:                for each of the largest clients: tag, rows. There is none if no row has a tag.
//	for each section, a list:  stamp | the distance of each of its pages from the one before
//	the contents:              size of the log's sound pages | size of the buckets | for each section: stamp, tally, place of its list
//	the trailer:               offset of the contents (8)

const (
	trailerBytes = int64(8 + pages.Overhead)
	// maxSections keeps the contents within a page.
	maxSections = 1 << 16
)

// contents is what a start must know of a part.
type contents struct {
	logSize, buckets int64
	sections         []*outline
	census           census // unless they were read from an index
}

// outline is a section as jobs know it.
type outline struct {
	stamp ident.PanelID
	tally tally
	list  page.Extent
	pages *pageList // unless it was read from an index
}

func contentsOf(p *part) *contents {
	c := &contents{logSize: p.good, census: p.census}
	for _, section := range p.sections {
		if section.pages != nil {
			c.sections = append(c.sections, &outline{stamp: section.holding.stamp, tally: section.tally, pages: section.pages})
		}
	}
	return c
}

func (c *contents) fields(to *codec.Codec) {
	codec.Uint(to, &c.logSize)
	codec.Uint(to, &c.buckets)
	codec.List(to, &c.sections, maxSections, func(o **outline, to *codec.Codec) {
		if to.Reading() {
			*o = new(outline)
		}
		to.Fixed((*o).stamp[:])
		(*o).tally.fields(to)
		codec.Uint(to, &(*o).list.Offset)
		codec.Uint(to, &(*o).list.Length)
	})
}

func (o *outline) listFields(to *codec.Codec) {
	to.Fixed(o.stamp[:])
	var last uint32
	codec.List(to, &o.pages.offsets, pages.MaxPage, func(offset *uint32, to *codec.Codec) {
		distance := *offset - last
		codec.Uint(to, &distance)
		last += distance
		if to.Reading() {
			*offset = last
		}
	})
}

func (id partID) indexPages(box *seal.Box, holding string) pages.File {
	return pages.File{Box: box, Kind: "results " + holding + " v1", Name: id.path(indexKind)}
}

// appendTo completes an index that has its buckets, and notes where all is.
func (c *contents) appendTo(index pages.Image, box *seal.Box, id partID) pages.Image {
	c.buckets = int64(len(index))
	if id.version < version {
		return index
	}
	if slices.ContainsFunc(c.census, func(r clientRows) bool { return r.client != page.Tag{} }) {
		index = id.indexPages(box, "census").Append(index, c.buckets, codec.Append(nil, c.census.fields))
	}
	lists := id.indexPages(box, "list")
	for _, o := range c.sections {
		at := len(index)
		index = lists.Append(index, int64(at), codec.Append(nil, o.listFields))
		o.list = page.Extent{Offset: uint32(at), Length: uint32(len(index) - at)}
	}
	return appendEnd(index, id.indexPages(box, "contents"), id.indexPages(box, "trailer"), codec.Append(nil, c.fields))
}

// appendEnd ends a file with a page, and a trailer that tells where that is.
func appendEnd(image pages.Image, last, trailer pages.File, text []byte) pages.Image {
	at := int64(len(image))
	image = last.Append(image, at, text)
	return trailer.Append(image, int64(len(image)), binary.BigEndian.AppendUint64(nil, uint64(at)))
}

func readEnd(r *pages.Reader, src pages.Source, last, trailer pages.File, size int64) ([]byte, error) {
	text, err := r.Read(src, trailer, size, size-trailerBytes, int(trailerBytes))
	if err != nil {
		return nil, err
	}
	at := int64(binary.BigEndian.Uint64(text))
	return r.Read(src, last, size, at, int(size-at))
}

// readContents runs in a job.
func (s *Store) readContents(r *pages.Reader, id partID, indexSize int64) (*contents, error) {
	text, err := readEnd(r, s.disk, id.indexPages(s.box, "contents"), id.indexPages(s.box, "trailer"), indexSize)
	if err != nil {
		return nil, err
	}
	c := new(contents)
	return c, codec.Decode(text, c.fields)
}

// readList runs in a job. It returns the offsets of a stamp's pages.
func (s *Store) readList(r *pages.Reader, id partID, stamp ident.PanelID, at page.Extent) ([]uint32, error) {
	text, err := r.Read(s.disk, id.indexPages(s.box, "list"), int64(at.Offset)+int64(at.Length), int64(at.Offset), int(at.Length))
	if err != nil {
		return nil, err
	}
	o := outline{pages: new(pageList)}
	if codec.Decode(text, o.listFields) != nil || o.stamp != stamp { // the index has been built again meanwhile
		return nil, pages.ErrDamaged
	}
	return o.pages.offsets, nil
}
