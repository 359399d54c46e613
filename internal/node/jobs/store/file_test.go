package store

import (
	"bytes"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
)

var recordOfVersion1 = []byte("\x07" + strings.Repeat("d", 32) + strings.Repeat("k", 32) + "\x04path\x02id\x03end")

func TestARecordOfVersion1StillOpens(t *testing.T) {
	r, err := readRecord(recordOfVersion1)
	if err != nil || r.written != 7 || r.Digest[31] != 'd' || r.Key[0] != 'k' || r.Path != "path" || r.ID != "id" || string(r.End) != "end" {
		t.Errorf("got %+v and %v", r, err)
	}
}

func FuzzARecord(f *testing.F) {
	f.Add(recordOfVersion1)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		r, err := readRecord(append([]byte{}, value...))
		if err == nil && (r.ID == "" || !bytes.Equal(codec.Append(nil, r.fields), value)) {
			t.Errorf("%x was read as %+v", value, r)
		}
	})
}
