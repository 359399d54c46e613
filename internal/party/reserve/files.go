package reserve

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Dir is the reserve's place in a party's data directory.
const Dir = "reserve"

// The deed names the panel and holds each chunk's secret. A chunk's file holds
// only its commitments, so a move rewrites the deed and nothing else.
const (
	deedName  = "deed"
	deedFile  = Dir + "/" + deedName
	deedKind  = "reserve deed v2"
	chunkKind = "reserve chunk v1"
	// Chunks in a deed of this kind have no custody. Its panel is seats that have all ended.
	oldDeedKind = "reserve deed v1"

	commitmentBytes = 128
)

type deed struct {
	old       bool
	panel     ident.Panel
	nextIndex uint64
	chunks    []*chunk
}

func (d *deed) fields(c *codec.Codec) {
	wire.PanelFields(&d.panel, c)
	codec.Uint(c, &d.nextIndex)
	codec.List(c, &d.chunks, wire.MaxSpans, func(p **chunk, c *codec.Codec) {
		if c.Reading() {
			*p = new(chunk)
		}
		ch := *p
		wire.BlockFields(&ch.First, c)
		codec.Uint(c, &ch.Blocks)
		codec.Uint(c, &ch.BlockSize)
		c.Require(ch.Blocks <= safety.MaxChunkBlocks && ch.BlockSize <= ident.MaxBlockSize)
		if c.Fixed(ch.Fresh[:]); !d.old {
			c.Fixed(ch.Custody[:])
		}
	})
}

// tag ties a chunk's file to both its serials and its secret.
func (c *chunk) tag() []byte {
	tag := c.Fresh.Derive("chunk file", c.First.Append(nil))
	return tag[:16]
}

func (c *chunk) name() string { return hex.EncodeToString(c.tag()) }

func (c *chunk) file() string { return Dir + "/" + c.name() }

func (c *chunk) identity() []byte { return c.First.Append(c.tag()) }

// load reads the deed, and deletes the files that it does not list or whose
// blocks are not of the size now configured.
func (r *Reserve) load() {
	var d deed
	var plain []byte
	sealed, err := r.Disk.Read(deedFile)
	if err == nil {
		if plain, err = r.Box.Open(nil, deedKind, nil, sealed); err != nil {
			d.old = true
			plain, err = r.Box.Open(nil, oldDeedKind, nil, sealed)
		}
	}
	if err == nil {
		err = codec.Decode(plain, d.fields)
		clear(plain)
	}
	if err != nil {
		d = deed{}
		if !errors.Is(err, fs.ErrNotExist) {
			r.Host.Log().Warn("the reserve's deed is damaged, so its nonces are burned", "error", err)
		}
	}
	files, err := r.Disk.List(Dir)
	if err != nil {
		r.Host.Log().Warn("the reserve cannot be listed", "error", err)
	}
	d.chunks = slices.DeleteFunc(d.chunks, func(c *chunk) bool { return int(c.BlockSize) != r.BlockSize })
	stray := map[string]bool{}
	for _, f := range files {
		stray[f.Name] = f.Name != deedName
	}
	r.panel, r.id, r.nextIndex = d.panel, d.panel.ID(), d.nextIndex
	for _, c := range d.chunks {
		if name := c.name(); stray[name] {
			r.chunks, stray[name] = append(r.chunks, c), false
		}
	}
	var names []string
	for _, f := range files {
		if stray[f.Name] {
			names = append(names, Dir+"/"+f.Name)
		}
	}
	r.removeFiles(names)
}

// save writes the deed, one write at a time. A lost write costs nonces, never safety.
func (r *Reserve) save() {
	if r.dirty = r.saving || r.inMove > 0; r.dirty {
		return
	}
	r.saving = true
	plain := codec.Append(nil, (&deed{panel: r.panel, nextIndex: r.nextIndex, chunks: r.chunks}).fields)
	disk, box := r.Disk, r.Box
	var err error
	r.Host.Work(host.IO, func() {
		err = disk.Replace(deedFile, box.Seal(nil, deedKind, nil, plain))
		clear(plain)
	}, func() {
		if err == nil {
			r.saving = false
			return
		}
		r.Host.Log().Warn("the reserve's deed cannot be written", "error", err)
		r.Host.After(writePause, func() { r.saving, r.dirty = false, true })
	})
}

// write seals a finished chunk and lists it.
func (r *Reserve) write(m *making) {
	c, disk, box := m.chunk, r.Disk, r.Box
	var err error
	r.Host.Work(host.IO, func() {
		plain := codec.Append(make([]byte, 0, (c.pairs()+int(c.Blocks))*commitmentBytes), commitmentFields(&m.commitments))
		err = disk.Replace(c.file(), box.Seal(nil, chunkKind, c.identity(), plain))
	}, func() {
		r.writing -= c.pairs()
		switch {
		case err != nil:
			r.Host.Log().Warn("a chunk of the reserve cannot be written", "error", err)
			r.makeAt = r.Host.Now() + writePause
		case c.First.Birth != r.id:
			r.remove([]*chunk{c})
		default:
			r.chunks, r.dirty = append(r.chunks, c), true
		}
	})
}

// read gives a drawn chunk's nonces their commitments, and deletes its file.
func (r *Reserve) read(c *chunk, nonces []*safety.Block, done func([]*lane.Block)) {
	disk, box := r.Disk, r.Box
	var commitments [][]frost.Commitment
	var err error
	r.Host.Work(host.IO, func() {
		var plain []byte
		if plain, err = disk.Read(c.file()); err == nil {
			plain, err = box.Open(nil, chunkKind, c.identity(), plain)
		}
		if err == nil {
			err = codec.Decode(plain, commitmentFields(&commitments))
		}
	}, func() {
		if err != nil {
			r.Host.Log().Warn("a chunk of the reserve is damaged, so its nonces are burned", "error", err)
		}
		var blocks []*lane.Block
		for i, b := range nonces {
			if err == nil && len(commitments) == len(nonces) {
				blocks = append(blocks, lane.NewBlock(b, commitments[i]))
			} else {
				b.Erase()
			}
		}
		r.remove([]*chunk{c})
		done(blocks)
	})
}

func commitmentFields(blocks *[][]frost.Commitment) func(*codec.Codec) {
	return func(c *codec.Codec) {
		codec.List(c, blocks, safety.MaxChunkBlocks, func(block *[]frost.Commitment, c *codec.Codec) {
			codec.List(c, block, ident.MaxBlockSize, wire.CommitmentFields)
		})
	}
}

// remove erases chunks that are off the list, and deletes their files.
func (r *Reserve) remove(chunks []*chunk) {
	var names []string
	for _, c := range chunks {
		names = append(names, c.file())
		clear(c.Fresh[:])
	}
	r.removeFiles(names)
}

// removeRest is how many times as long as a deletion took the next one waits. A lost reserve is
// hundreds of megabytes, and is found to be lost just as parties return and cores are shortest.
const removeRest = 15

// removeFiles deletes the files one by one. One that cannot be is tried again after the others.
func (r *Reserve) removeFiles(names []string) {
	if len(names) == 0 {
		return
	}
	disk, began := r.Disk, r.Host.Now()
	var err error
	r.Host.Work(host.IO, func() { err = disk.Remove(names[0]) }, func() {
		left, rest := names[1:], min(removeRest*(r.Host.Now()-began), writePause)
		if err != nil {
			r.Host.Log().Warn("a spent file of the reserve cannot be deleted", "error", err)
			left, rest = append(left, names[0]), writePause
		}
		if len(left) > 0 {
			r.Host.After(rest, func() { r.removeFiles(left) })
		}
	})
}
