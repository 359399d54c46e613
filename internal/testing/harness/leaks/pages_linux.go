package leaks

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages is for a table that is read at random, where finding the page costs more than reading it.
func preferHugePages(table []uint64) {
	_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), len(table)*word), unix.MADV_HUGEPAGE) // it is only advice
}
