package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"
)

// A write that lengthens a file must sync the file system's own records too, and one through
// the page cache is copied and tracked there. So a file is lengthened with zeros now and then, and
// most writes go straight over those. Each starts with the block in which the last one ended. What
// it has of that one is the same byte for byte, so a power cut that tears it cannot change it.
const (
	// block is a multiple of any sector, to which direct writes are aligned.
	block = 4 << 10
	// The zeros are for this many more writes of the same size.
	writesAhead        = 32
	minZeros, maxZeros = 64 << 10, 1 << 20
	// For a larger write than this, writing its bytes twice would cost more than it saves.
	maxPaddedWrite = 128 << 10
)

// inPlace is the state of a file's one writer between calls of extend.
type inPlace struct {
	fd        *os.File
	info      fs.FileInfo
	end, size int64  // of the data, and of the file
	head      []byte // the data in the block that end lies in
	cached    bool   // its file system takes no direct writes
}

func (p *inPlace) close() {
	p.fd.Close()
	p.fd = nil
}

func (f *file) extend(offset int64, data []byte, expected int64) error {
	f.name.RLock()
	defer f.name.RUnlock()
	p := &f.inPlace
	err := p.write(f.path, offset, data, expected)
	if errors.Is(err, syscall.EINVAL) && !p.cached {
		p.close()
		p.cached = true
		err = p.write(f.path, offset, data, expected)
	}
	if err == nil {
		err = f.syncKnown(p.fd, p.info)
	}
	if err != nil {
		p.close()
	}
	return err
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (p *inPlace) write(path string, offset int64, data []byte, expected int64) error {
	if p.fd == nil || p.end != offset {
		if err := p.open(path, offset); err != nil {
			return err
		}
	}
	start, end := offset-int64(len(p.head)), offset+int64(len(data))
	stop := end
	if end > p.size && len(data) <= maxPaddedWrite {
		stop = max(end, min(end+min(max(writesAhead*int64(len(data)), minZeros), maxZeros), expected))
	}
	stop = (stop + block - 1) / block * block

	room := buffers.Get().(*[]byte) //nolint:forcetypeassert // the pool holds nothing else
	defer buffers.Put(room)
	b := aligned(room, int(stop-start))
	clear(b[copy(b, p.head)+copy(b[len(p.head):], data):])
	if _, err := p.fd.WriteAt(b, start); err != nil {
		return err
	}
	p.end, p.size, p.head = end, max(p.size, stop), append(p.head[:0], b[end/block*block-start:end-start]...)
	return nil
}

func (p *inPlace) open(path string, offset int64) error {
	p.close()
	plain, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer plain.Close()
	p.end, p.head = offset, make([]byte, offset%block, block)
	if p.size, err = plain.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if _, err = plain.ReadAt(p.head, offset-offset%block); err != nil {
		return err
	}
	if err = onlyZeros(plain, offset, p.size); err != nil {
		return err
	}
	flags := os.O_WRONLY
	if !p.cached {
		flags |= direct
	}
	p.fd, err = os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	p.info, err = p.fd.Stat()
	return err
}

// onlyZeros fails if a file has data from an offset on. It is then another file than
// its writer knows by that name, as when a volume has been mounted over the directory.
func onlyZeros(f *os.File, offset, size int64) error {
	buffer := make([]byte, min(max(size-offset, 0), minZeros))
	for ; offset < size; offset += int64(len(buffer)) {
		b := buffer[:min(size-offset, int64(len(buffer)))]
		if _, err := f.ReadAt(b, offset); err != nil {
			return err
		}
		if len(bytes.TrimLeft(b, "\x00")) > 0 {
			return fmt.Errorf("%s has data that this process did not write: %w", f.Name(), fs.ErrExist)
		}
	}
	return nil
}

// aligned returns n bytes of room that start at a multiple of block in memory.
func aligned(room *[]byte, n int) []byte {
	*room = slices.Grow((*room)[:0], n+block)
	skip := -uintptr(unsafe.Pointer(unsafe.SliceData(*room))) % block
	return (*room)[skip : int(skip)+n]
}
