package connections

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// Batch is a CallBatch whose memory is used again. After Release, only the request IDs,
// paths and messages of its calls may be kept.
type Batch struct {
	pb.CallBatch
	calls []*pb.Call // all that it has ever had, to fill in again
	spare []byte     // holds tags and proofs
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns a batch for a stream to receive into.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Release ends the use of a batch.
func (b *Batch) Release() {
	for _, call := range b.calls[:min(len(b.calls), len(b.Calls))] {
		*call = pb.Call{}
	}
	clear(b.Calls)
	b.CallBatch, b.spare = pb.CallBatch{Calls: b.Calls[:0]}, b.spare[:0]
	batches.Put(b)
}

// field is one field of a message, with its value if that is a number or has a length.
type field struct {
	tag    uint64
	number uint64
	bytes  []byte
}

// The wire types, as the low bits of a tag.
const (
	varint  = uint64(protowire.VarintType)
	fixed64 = uint64(protowire.Fixed64Type)
	sizedAs = uint64(protowire.BytesType)
)

// next takes a field off the front of raw. Its tag is zero if it cannot be read.
func next(raw *[]byte) (f field) {
	tag, n := protowire.ConsumeVarint(*raw)
	if n < 0 {
		return f
	}
	size, rest := -1, (*raw)[n:]
	switch tag & 7 {
	case varint:
		f.number, size = protowire.ConsumeVarint(rest)
	case fixed64:
		f.number, size = protowire.ConsumeFixed64(rest)
	case sizedAs:
		f.bytes, size = protowire.ConsumeBytes(rest)
	}
	if size >= 0 {
		f.tag, *raw = tag, rest[size:]
	}
	return f
}

// read takes a usual batch, with a third of the allocations of package proto. It reports
// false for anything else, such as an unknown field or an error, which is then left to that package.
func (b *Batch) read(raw []byte) (ok bool) {
	for ok = true; ok && len(raw) > 0; {
		switch f := next(&raw); f.tag {
		case 1<<3 | sizedAs:
			if len(b.calls) == len(b.Calls) {
				b.calls = append(b.calls, new(pb.Call))
			}
			call := b.calls[len(b.Calls)]
			*call, b.Calls = pb.Call{}, append(b.Calls, call)
			ok = b.readCall(call, f.bytes)
		case 2<<3 | varint:
			b.Heartbeat = f.number != 0
		case 3<<3 | varint:
			b.SentMicros = f.number
		case 4<<3 | sizedAs:
			b.Proof = b.hold(f.bytes)
		case 8<<3 | varint:
			b.Hints = f.number != 0
		default:
			ok = false
		}
	}
	return ok
}

func (b *Batch) readCall(call *pb.Call, raw []byte) (ok bool) {
	for ok = true; ok && len(raw) > 0; {
		switch f := next(&raw); f.tag {
		case 1<<3 | varint:
			call.Ref = f.number
		case 2<<3 | sizedAs:
			call.Key, ok = string(f.bytes), utf8.Valid(f.bytes)
		case 3<<3 | sizedAs:
			call.RequestId, ok = string(f.bytes), utf8.Valid(f.bytes)
		case 4<<3 | sizedAs:
			call.Message = bytes.Clone(f.bytes)
		case 5<<3 | sizedAs:
			call.Tags = b.hold(f.bytes)
		case 6<<3 | varint:
			call.Lookup = f.number != 0
		case 7<<3 | sizedAs:
			call.Path, ok = new(string(f.bytes)), utf8.Valid(f.bytes)
		case 8<<3 | fixed64:
			call.CallId = f.number
		case 9<<3 | varint:
			call.Try = uint32(f.number)
		case 10<<3 | sizedAs:
			call.Approval = b.hold(f.bytes)
		case 11<<3 | varint:
			call.Sending = uint32(f.number)
		default:
			ok = false
		}
	}
	return ok
}

func (b *Batch) hold(value []byte) []byte {
	b.spare = append(b.spare, value...)
	return slices.Clip(b.spare[len(b.spare)-len(value):])
}
