package reserve

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The deed names the panel and holds each chunk's secret. A chunk's file holds
// only its commitments, so a move rewrites the deed and nothing else.
const (
	dir       = "reserve"
	deedName  = "deed"
	deedFile  = dir + "/" + deedName
	deedKind  = "reserve deed v1"
	chunkKind = "reserve chunk v1"

	commitmentBytes = 128
	maxChunkBlocks  = 1024
)

type deed struct {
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
		wire.BlockFields(&ch.first, c)
		codec.Uint(c, &ch.blocks)
		codec.Uint(c, &ch.blockSize)
		c.Require(ch.blocks <= maxChunkBlocks && ch.blockSize <= ident.MaxBlockSize)
		c.Fixed(ch.fresh[:])
	})
}

// tag ties a chunk's file to both its serials and its secret.
func (c *chunk) tag() []byte {
	tag := c.fresh.Derive("chunk file", c.first.Append(nil))
	return tag[:16]
}

func (c *chunk) name() string { return hex.EncodeToString(c.tag()) }

func (c *chunk) file() string { return dir + "/" + c.name() }

func (c *chunk) identity() []byte { return c.first.Append(c.tag()) }

// load reads the deed, and deletes the files that it does not list or whose
// blocks are not of the size now configured.
func (r *Reserve) load() {
	var d deed
	plain, err := r.Disk.Read(deedFile)
	if err == nil {
		plain, err = r.Box.Open(nil, deedKind, nil, plain)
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
	files, err := r.Disk.List(dir)
	if err != nil {
		r.Host.Log().Warn("the reserve cannot be listed", "error", err)
	}
	d.chunks = slices.DeleteFunc(d.chunks, func(c *chunk) bool { return int(c.blockSize) != r.BlockSize })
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
			names = append(names, dir+"/"+f.Name)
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
		plain := codec.Append(make([]byte, 0, (c.pairs()+int(c.blocks))*commitmentBytes), commitmentFields(&m.commitments))
		err = disk.Replace(c.file(), box.Seal(nil, chunkKind, c.identity(), plain))
	}, func() {
		r.writing -= c.pairs()
		switch {
		case err != nil:
			r.Host.Log().Warn("a chunk of the reserve cannot be written", "error", err)
			r.makeAt = r.Host.Now() + writePause
		case c.first.Birth != r.id:
			r.remove([]*chunk{c})
		default:
			r.chunks, r.dirty = append(r.chunks, c), true
		}
	})
}

// read unseals a chunk that has been granted to a lane, and deletes its file.
func (r *Reserve) read(c *chunk, done func([]*lane.Block)) {
	disk, box, mint := r.Disk, r.Box, r.Mint
	var blocks []*lane.Block
	var err error
	r.Host.Work(host.IO, func() {
		var plain []byte
		var commitments [][]frost.Commitment
		if plain, err = disk.Read(c.file()); err == nil {
			plain, err = box.Open(nil, chunkKind, c.identity(), plain)
		}
		if err == nil {
			err = codec.Decode(plain, commitmentFields(&commitments))
		}
		if err == nil && len(commitments) == int(c.blocks) {
			for i := range c.blocks {
				blocks = append(blocks, mint.Block(c.block(i), &c.fresh, commitments[i]))
			}
		}
	}, func() {
		if err != nil {
			r.Host.Log().Warn("a chunk of the reserve is damaged, so its nonces are burned", "error", err)
		}
		r.remove([]*chunk{c})
		done(blocks)
	})
}

func commitmentFields(blocks *[][]frost.Commitment) func(*codec.Codec) {
	return func(c *codec.Codec) {
		codec.List(c, blocks, maxChunkBlocks, func(block *[]frost.Commitment, c *codec.Codec) {
			codec.List(c, block, ident.MaxBlockSize, wire.CommitmentFields)
		})
	}
}

// remove erases chunks that are off the list, and deletes their files.
func (r *Reserve) remove(chunks []*chunk) {
	var names []string
	for _, c := range chunks {
		names = append(names, c.file())
		clear(c.fresh[:])
	}
	r.removeFiles(names)
}

func (r *Reserve) removeFiles(names []string) {
	if len(names) == 0 {
		return
	}
	disk, log := r.Disk, r.Host.Log()
	r.Host.Work(host.IO, func() {
		for _, name := range names {
			if err := disk.Remove(name); err != nil {
				log.Warn("a spent file of the reserve cannot be deleted", "error", err)
			}
		}
	}, func() {})
}
