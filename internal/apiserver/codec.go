package apiserver

import (
	"errors"
	"fmt"
	"sync"
	"unicode/utf8"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// codec is protobuf, with a decoder of its own for a callBatch.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(grpcproto.Name)} }

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	if b, ok := message.(*callBatch); ok {
		b.buffer = data.MaterializeToBuffer(mem.DefaultBufferPool())
		return b.decode(b.buffer.ReadOnlyData())
	}
	return c.CodecV2.Unmarshal(data, message)
}

// callBatch is a pb.CallBatch in borrowed memory. Its calls, with their messages
// and tags, are good only until release.
type callBatch struct {
	calls      []pb.Call
	heartbeat  bool
	sentMicros uint64
	buffer     mem.Buffer
	room       *[pb.MaxBatchCalls]pb.Call
}

var callRooms = sync.Pool{New: func() any { return new([pb.MaxBatchCalls]pb.Call) }}

func (b *callBatch) release() {
	if b.buffer != nil {
		b.buffer.Free()
	}
	if clear(b.calls); b.room != nil {
		callRooms.Put(b.room)
	}
	*b = callBatch{}
}

var errNotText = errors.New("a string is not UTF-8")

func (b *callBatch) decode(data []byte) error {
	b.room = callRooms.Get().(*[pb.MaxBatchCalls]pb.Call)
	return eachField(data, func(tag, number uint64, bytes []byte) error {
		switch tag {
		case 1<<3 | sized:
			if len(b.calls) == pb.MaxBatchCalls {
				return fmt.Errorf("calls: a batch has at most %d", pb.MaxBatchCalls)
			}
			b.calls = b.room[:len(b.calls)+1]
			return decodeCall(&b.calls[len(b.calls)-1], bytes)
		case 2<<3 | varint:
			b.heartbeat = number != 0
		case 3<<3 | varint:
			b.sentMicros = number
		}
		return nil
	})
}

func decodeCall(call *pb.Call, data []byte) error {
	return eachField(data, func(tag, number uint64, bytes []byte) (err error) {
		switch tag {
		case 1<<3 | varint:
			call.Ref = number
		case 2<<3 | sized:
			call.Key, err = text(bytes)
		case 3<<3 | sized:
			call.RequestId, err = text(bytes)
		case 4<<3 | sized:
			call.Message = bytes
		case 5<<3 | sized:
			call.Tags = bytes
		case 6<<3 | varint:
			call.Lookup = number != 0
		}
		return err
	})
}

func text(bytes []byte) (string, error) {
	if !utf8.Valid(bytes) {
		return "", errNotText
	}
	return string(bytes), nil
}

const varint, sized = uint64(protowire.VarintType), uint64(protowire.BytesType)

func eachField(data []byte, take func(tag, number uint64, bytes []byte) error) error {
	for len(data) > 0 {
		field, kind, n := protowire.ConsumeTag(data)
		if n < 0 || !field.IsValid() {
			return errors.New("a field has no valid number")
		}
		var number uint64
		var bytes []byte
		switch data = data[n:]; kind {
		case protowire.VarintType:
			number, n = protowire.ConsumeVarint(data)
		case protowire.BytesType:
			bytes, n = protowire.ConsumeBytes(data)
		default:
			n = protowire.ConsumeFieldValue(field, kind, data)
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := take(protowire.EncodeTag(field, kind), number, bytes); err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}
