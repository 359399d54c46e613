package apiserver

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// codec is protobuf with a count of a batch's fields before they are decoded:
// an empty call takes 2 bytes on the wire and 140 in memory.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(grpcproto.Name)} }

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	if _, ok := message.(*pb.CallBatch); ok && data.Len() > 2*pb.MaxBatchCalls {
		whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer whole.Free()
		if countCalls(whole.ReadOnlyData()) > pb.MaxBatchCalls {
			return fmt.Errorf("calls: a batch has at most %d", pb.MaxBatchCalls)
		}
		data = mem.BufferSlice{whole}
	}
	return c.CodecV2.Unmarshal(data, message)
}

func countCalls(batch []byte) (calls int) {
	const callsField = 1
	for len(batch) > 0 {
		field, _, n := protowire.ConsumeField(batch)
		if n < 0 {
			break // the decoder will say what is wrong
		}
		if field == callsField {
			calls++
		}
		batch = batch[n:]
	}
	return calls
}
