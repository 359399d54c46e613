package page

import (
	"bytes"
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
)

func FuzzPage(f *testing.F) {
	name := Name{1}
	f.Add(AppendRow(make([]byte, HeadBytes), &Record{Name: name}))
	f.Add(codec.Append(nil, (&Details{{HasMessage: true, Message: []byte("hello")}, {Large: Extent{1, 2}}}).Fields))
	f.Add(codec.Append(append(name[:], 0, 0, 0, 130), new(Record).fieldsV1))
	f.Fuzz(func(t *testing.T, page []byte) {
		FindV1(page, name)
		if r, i := V3.FindRow(page, name); r != nil && !bytes.HasPrefix(page[HeadBytes+i*int(V3):], AppendRow(nil, r)) {
			t.Fatal("a row that was read is stored otherwise")
		}
		var read, again Details
		if codec.Decode(page, read.Fields) == nil && (codec.Decode(codec.Append(nil, read.Fields), again.Fields) != nil || !reflect.DeepEqual(read, again)) {
			t.Fatal("details do not survive a round trip")
		}
	})
}
