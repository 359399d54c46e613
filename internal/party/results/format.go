package results

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

// Dir is the store's place in a party's data directory.
const Dir = "results"

// kind is one of a part's files.
type kind int

const (
	// A page of details has an entry for each row of one page of the log.
	detailsKind kind = iota
	// A large message has a page to itself, in a file that is dropped apart from the details.
	largeKind
	logKind
	indexKind
	kinds
)

var suffixes = [kinds]string{".msg", ".big", ".log", ".idx"}

// partID names a part's files. Its number is the store's age when it was begun, in milliseconds.
type partID struct {
	number uint64
	stamp  ident.PanelID
	v1     bool
}

func (id partID) path(k kind) string {
	version := ".v2"
	if id.v1 {
		version = ""
	}
	return fmt.Sprintf("%s/%012x-%x%s%s", Dir, id.number, id.stamp[:], version, suffixes[k])
}

func parsePartID(file string) (id partID, k kind, ok bool) {
	k = kind(slices.IndexFunc(suffixes[:], func(suffix string) bool { return strings.HasSuffix(file, suffix) }))
	if k < 0 {
		return id, k, false
	}
	name, v2 := strings.CutSuffix(strings.TrimSuffix(file, suffixes[k]), ".v2")
	number, stamp, _ := strings.Cut(name, "-")
	id.number, _ = strconv.ParseUint(number, 16, numberBits)
	raw, _ := hex.DecodeString(stamp)
	copy(id.stamp[:], raw)
	id.v1 = !v2
	return id, k, id.path(k) == Dir+"/"+file
}

// file gives access to the pages of any of the part's files but its index.
func (id partID) file(box *seal.Box, k kind) pages.File {
	if id.v1 {
		return pages.File{Box: box, Kind: "results v1", Name: id.path(k)}
	}
	return pages.File{Box: box, Kind: "results v2", Name: id.path(k)}
}
