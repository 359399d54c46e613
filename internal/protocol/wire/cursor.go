package wire

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
)

var errCursor = errors.New("cursor: not the value that an earlier page gave as next")

// Compare gives the order of a listing.
func (e KeyEntry) Compare(o KeyEntry) int {
	return cmp.Or(strings.Compare(e.Group, o.Group), strings.Compare(e.Label, o.Label), bytes.Compare(e.ID[:], o.ID[:]))
}

// FormatCursor spells the last entry of a page, so a cursor means the same to every party.
func FormatCursor(last KeyEntry) string {
	return base64.RawURLEncoding.EncodeToString(codec.Append(nil, last.Fields))
}

// ParseCursor undoes FormatCursor. The empty cursor comes before every key.
func ParseCursor(cursor string) (last KeyEntry, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || cursor != "" && codec.Decode(raw, last.Fields) != nil {
		return last, errCursor
	}
	return last, nil
}
