package wal

import (
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
)

func FuzzParse(f *testing.F) {
	file := fileID{1, 2}.pages(seal.NewBox(&seal.Key{1}, 1, 0))
	r := &Record{sequence: 3, settled: 2}
	r.Add(file, 100, []byte("a page"))
	f.Add([]byte(nil), r.append(nil, file, 0))
	f.Add(codec.Append(nil, r.fields), r.data)
	f.Fuzz(func(t *testing.T, head, rest []byte) {
		content := rest
		if len(head) > 0 {
			content = append(file.Append(nil, 0, head), rest...)
		}
		records, _, _ := parse(file, content)
		for _, r := range records {
			size := 0
			for _, data := range r.contents {
				size += len(data)
			}
			if size != len(r.data) {
				t.Fatalf("its extents have %d of its %d bytes", size, len(r.data))
			}
		}
	})
}
