package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
)

type record struct {
	small uint8
	count int
	flag  bool
	fixed [2]byte
	blob  []byte
	text  string
	list  []uint16
}

func (r *record) fields(c *codec.Codec) {
	codec.Uint(c, &r.small)
	codec.Uint(c, &r.count)
	c.Bool(&r.flag)
	c.Fixed(r.fixed[:])
	c.Bytes(&r.blob, 3)
	c.String(&r.text, 3)
	codec.List(c, &r.list, 2, func(n *uint16, c *codec.Codec) { codec.Uint(c, n) })
}

const sampleHex = "ff01" + "ac02" + "01" + "0a0b" + "020102" + "026869" + "0201ffff03"

func unhex(t testing.TB, text string) []byte {
	t.Helper()
	b, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestEncodingIsFixed(t *testing.T) {
	want := record{255, 300, true, [2]byte{10, 11}, []byte{1, 2}, "hi", []uint16{1, 65535}}
	if got := hex.EncodeToString(codec.Append([]byte{7}, want.fields)); got != "07"+sampleHex {
		t.Errorf("encoded as %s", got)
	}
	var got record
	if err := codec.Decode(unhex(t, sampleHex), got.fields); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded as %+v, %v", got, err)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	cases := map[string]string{
		"trailing byte":       sampleHex + "00",
		"number too large":    "8002" + "00000000000000",
		"negative number":     "00" + "ffffffffffffffffff01" + "000000000000",
		"varint overflows":    "00" + "ffffffffffffffffffff01" + "000000000000",
		"flag of two":         "0000" + "02" + "0000000000",
		"bytes past limit":    "0000000000" + "0401020304" + "0000",
		"text past limit":     "000000000000" + "0461626364" + "00",
		"list past limit":     "00000000000000" + "03010203",
		"length beyond input": "00000000000000" + "0201",
	}
	for n := 0; n < len(sampleHex); n += 2 {
		cases["cut after "+sampleHex[:n]] = sampleHex[:n]
	}
	for name, text := range cases {
		if err := codec.Decode(unhex(t, text), new(record).fields); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := codec.Decode(make([]byte, 8), new(record).fields); err != nil {
		t.Errorf("the zero record, which the cases vary, gave %v", err)
	}
}

func TestAppendingToDecodedBytesSparesTheInput(t *testing.T) {
	input := unhex(t, sampleHex)
	var r record
	if err := codec.Decode(input, r.fields); err != nil {
		t.Fatal(err)
	}
	r.blob = append(r.blob, 0xee)
	if !bytes.Equal(input, unhex(t, sampleHex)) {
		t.Errorf("the input became %x", input)
	}
}

func TestAShortInputCannotAskForMuchMemory(t *testing.T) {
	var list [][4096]byte
	err := codec.Decode(unhex(t, "ffffff7f"), func(c *codec.Codec) {
		codec.List(c, &list, 1<<30, func(b *[4096]byte, c *codec.Codec) { c.Fixed(b[:]) })
	})
	if err == nil || list != nil {
		t.Errorf("got %d elements and %v", len(list), err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(unhex(f, sampleHex))
	f.Add(make([]byte, 8))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second record
		if codec.Decode(input, first.fields) != nil {
			return
		}
		encoded := codec.Append(nil, first.fields)
		if err := codec.Decode(encoded, second.fields); err != nil || !reflect.DeepEqual(first, second) || len(encoded) > len(input) {
			t.Errorf("%x came back as %x: %v", input, encoded, err)
		}
	})
}
