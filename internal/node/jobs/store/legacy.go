package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/fnv"
	"io"
	"os"
)

// Release 0.6.0 kept the file with bbolt, in one bucket. That library checks no page, and a damaged one can
// make it recurse until the process dies. This reads such a file, and accounts for each of its pages.

const (
	legacyMagic = 0xED0CDAED
	// retiredMagic takes its place in the first meta page. Release 0.6.0 refuses a file unless both are sound.
	retiredMagic = 0x64657665

	legacyHeader, legacyElement = 16, 16 // sizes
	legacyBranch, legacyLeaf    = 1, 2   // kinds of page
	legacyMetaSize              = 64
)

var native = binary.NativeEndian

func isLegacy(file *os.File) bool {
	meta, _ := latestLegacyMeta(file) // if that cannot be read, whoever reads on will meet the error
	return meta.pages > 0
}

// markLegacy with retiredMagic shuts out that release's gateways, even one that has the file open and waits for its lock.
func markLegacy(file *os.File, magic uint32) error {
	if !isLegacy(file) {
		return nil
	}
	_, err := file.WriteAt(native.AppendUint32(nil, magic), legacyHeader)
	return cmp.Or(err, file.Sync())
}

type legacyMeta struct{ pageSize, root, freelist, pages, commit uint64 }

func readLegacyMeta(file *os.File, offset uint64) (_ legacyMeta, sound bool) {
	var meta [legacyMetaSize]byte
	_, err := file.ReadAt(meta[:], int64(offset)+legacyHeader)
	native.PutUint32(meta[:], legacyMagic)
	hash := fnv.New64a()
	hash.Write(meta[:legacyMetaSize-8])
	at := func(offset int) uint64 { return native.Uint64(meta[offset:]) }
	if err != nil || hash.Sum64() != at(legacyMetaSize-8) {
		return legacyMeta{}, false
	}
	return legacyMeta{uint64(native.Uint32(meta[8:])), at(16), at(32), at(40), at(48)}, true
}

func latestLegacyMeta(file *os.File) (_ legacyMeta, bothSound bool) {
	meta, firstSound := readLegacyMeta(file, 0)
	second, secondSound := readLegacyMeta(file, cmp.Or(meta.pageSize, uint64(os.Getpagesize())))
	if second.commit > meta.commit {
		meta = second
	}
	return meta, firstSound && secondSound
}

type legacyReader struct {
	legacyMeta
	file  *os.File
	met   []bool // for each page
	unmet uint64
}

// readLegacy adds the identity and then each job. Success means that it has added all.
func readLegacy(file *os.File, add adder) error {
	meta, bothSound := latestLegacyMeta(file)
	if !bothSound {
		return ErrDamaged
	}
	r := &legacyReader{legacyMeta: meta, file: file, met: make([]bool, meta.pages), unmet: meta.pages - 2}
	if err := r.meetFreePages(); err != nil {
		return err
	}
	var last []byte
	job := func(key, value []byte) error {
		body, sound := legacyBody(key, value)
		if !sound || bytes.Compare(key, last) <= 0 {
			return ErrDamaged
		}
		last = key
		return add(key, body)
	}
	err := r.walk(meta.root, func(_, bucket []byte) error {
		switch {
		case len(bucket) == legacyHeader:
			return r.walk(native.Uint64(bucket), job)
		case len(bucket) < 2*legacyHeader:
			return ErrDamaged
		}
		return r.walkPage(bucket[legacyHeader:], job) // a small bucket holds its one page
	})
	if err == nil && r.unmet > 0 {
		return ErrDamaged
	}
	return err
}

// legacyBody checks and drops the checksum, which all but the identity have.
func legacyBody(key, value []byte) (_ []byte, sound bool) {
	if bytes.Equal(key, headKey) {
		return value, true
	}
	size := max(len(value)-crc32.Size, 0)
	return value[:size], size > 0 && bytes.Equal(value[size:], checksum(key, value[:size]))
}

// leafEntry follows the leaf's element with which some bytes begin.
func leafEntry(element []byte) (key, value []byte, within bool) {
	start := int(native.Uint32(element[4:]))
	middle := start + int(native.Uint32(element[8:]))
	end := middle + int(native.Uint32(element[12:]))
	if end > len(element) {
		return nil, nil, false
	}
	return element[start:middle], element[middle:end], true
}

// legacyEntryAt is a finder. Free pages are not wiped, so it also finds jobs' earlier records, and some that were pruned.
func legacyEntryAt(window []byte, at int) (key, body []byte, sound bool) {
	if at+legacyElement > len(window) {
		return nil, nil, false
	}
	key, value, _ := leafEntry(window[at:])
	body, sound = legacyBody(key, value)
	return key, body, sound
}

// meet reports whether a page exists, and has no other use.
func (r *legacyReader) meet(id uint64) bool {
	if id < 2 || id >= r.pages || r.met[id] {
		return false
	}
	r.met[id] = true
	r.unmet--
	return true
}

// page returns a page, with those into which it overflows.
func (r *legacyReader) page(id uint64) (page []byte, _ error) {
	for i := uint64(0); i == 0 || i <= uint64(native.Uint32(page[12:])); i++ {
		if !r.meet(id + i) {
			return nil, ErrDamaged
		}
		page = append(page, make([]byte, r.pageSize)...)
		_, err := r.file.ReadAt(page[i*r.pageSize:], int64((id+i)*r.pageSize))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		// The longest is the list of free pages, at 8 bytes for each.
		if err != nil || native.Uint64(page) != id || i > 2+8*r.pages/r.pageSize {
			return nil, ErrDamaged
		}
	}
	return page, nil
}

func (r *legacyReader) meetFreePages() error {
	page, err := r.page(r.freelist)
	if err != nil {
		return err
	}
	count, ids := uint64(native.Uint16(page[10:])), page[legacyHeader:]
	if count == 0xFFFF {
		count, ids = native.Uint64(ids), ids[8:]
	}
	for ; count > 0; count, ids = count-1, ids[8:] {
		if len(ids) < 8 || !r.meet(native.Uint64(ids)) {
			return ErrDamaged
		}
	}
	return nil
}

func (r *legacyReader) walk(id uint64, visit adder) error {
	page, err := r.page(id)
	if err != nil {
		return err
	}
	return r.walkPage(page, visit)
}

func (r *legacyReader) walkPage(page []byte, visit adder) error {
	kind, count, elements := native.Uint16(page[8:]), int(native.Uint16(page[10:])), page[legacyHeader:]
	if count == 0 || count*legacyElement > len(elements) || kind != legacyBranch && kind != legacyLeaf {
		return ErrDamaged
	}
	// A leaf's first key follows its last element, which checks their count.
	if kind == legacyLeaf && int(native.Uint32(elements[4:])) != count*legacyElement {
		return ErrDamaged
	}
	for i := range count {
		element, err := elements[i*legacyElement:], ErrDamaged
		if kind == legacyBranch {
			err = r.walk(native.Uint64(element[8:]), visit)
		} else if key, value, within := leafEntry(element); within {
			err = visit(key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
