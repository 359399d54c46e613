package connections

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
)

// maxItems bounds every list in a request before it is decoded: an empty item
// takes 2 bytes on the wire and 140 in memory.
const maxItems = pb.MaxBatchCalls

// codec is protobuf that hands its findings to decode. An error of its own would
// reach the caller as INTERNAL, with no Refusal.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(grpcproto.Name)} }

type decoding struct {
	into proto.Message
	size int
	no   *refusal.Refusal
}

// decode reads the next message, and returns its size.
func decode(receive func(any) error, into proto.Message) (int, error) {
	d := decoding{into: into}
	if err := receive(&d); err != nil {
		return 0, err
	}
	if d.no != nil {
		return 0, d.no
	}
	return d.size, nil
}

func (codec) Unmarshal(data mem.BufferSlice, target any) error {
	d := target.(*decoding)
	whole := data.MaterializeToBuffer(&joined)
	defer whole.Free()
	if d.size = whole.Len(); d.size > 2*maxItems {
		if d.no = checkLists(whole.ReadOnlyData(), d.into); d.no != nil {
			return nil
		}
	}
	if batch, ok := d.into.(*Batch); ok && batch.read(whole.ReadOnlyData()) {
		return nil
	}
	// A stream's caller is told which features it may use. Any other must learn that a field would have no effect.
	_, streamed := d.into.ProtoReflect().Interface().(*pb.CallBatch)
	ours := d.into.ProtoReflect().Descriptor().ParentFile() == pb.File_oncesig_v1_signer_proto
	if err := (proto.UnmarshalOptions{DiscardUnknown: streamed || !ours}).Unmarshal(whole.ReadOnlyData(), d.into); err != nil {
		d.no = refusal.Invalid("body", "not the protobuf message that this call takes, or its text is not UTF-8")
	} else if hasUnknownField(d.into.ProtoReflect()) {
		d.no = refusal.Invalid("body", "it has a field that this release does not know; upgrade this coordinator")
	}
	return nil
}

// hasUnknownField relies on the schema's having messages within a request only in lists.
func hasUnknownField(m protoreflect.Message) bool {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.IsList() && field.Message() != nil {
			for list, j := m.Get(field).List(), 0; j < list.Len(); j++ {
				if hasUnknownField(list.Get(j).Message()) {
					return true
				}
			}
		}
	}
	return len(m.GetUnknown()) > 0
}

// joined has the buffers in which a message of several frames is put together. gRPC's
// own pool would first clear a whole megabyte for any message over 32 KiB.
var joined unclearedPool

// unclearedPool is a mem.BufferPool for buffers that are filled before they are read.
type unclearedPool struct{ pool sync.Pool }

func (p *unclearedPool) Get(size int) *[]byte {
	buffer, _ := p.pool.Get().(*[]byte)
	if buffer == nil {
		buffer = new([]byte)
	}
	*buffer = slices.Grow((*buffer)[:0], max(size, leastBuffer))[:size]
	return buffer
}

func (p *unclearedPool) Put(buffer *[]byte) { p.pool.Put(buffer) }

// Marshal takes a parcel as well as a message.
func (codec) Marshal(source any) (mem.BufferSlice, error) {
	p, ok := source.(*Parcel)
	if !ok {
		// gRPC's pool would round a large reply up to a megabyte, and its caller is charged only its size.
		encoded, err := proto.Marshal(source.(proto.Message))
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	buffer := p.Get(proto.Size(p.Message))
	_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], p.Message)
	p.Message = nil
	return mem.BufferSlice{mem.NewBuffer(buffer, p)}, err
}

// Parcel carries a stream's messages, one at a time. It is also the pool of their
// buffers, and so learns when gRPC has written one. Sending the next cannot wait then.
type Parcel struct {
	Message proto.Message
	state   atomic.Int32
	Wake    func()
	// Its Pass is given back so much Input and Work once the message has been written.
	Pass        *admission.Pass
	Input, Work int
}

// A parcel's states.
const (
	parcelHome = iota
	parcelAway
	parcelMissed // wake is called when it is home
)

// leastBuffer is large enough that gRPC gives it back.
const leastBuffer = 2 << 10

var parcelBuffers unclearedPool

// Get implements mem.BufferPool.
func (p *Parcel) Get(size int) *[]byte {
	p.state.Store(parcelAway)
	return parcelBuffers.Get(size)
}

// Put implements mem.BufferPool.
func (p *Parcel) Put(buffer *[]byte) {
	if cap(*buffer) <= 8*leastBuffer {
		parcelBuffers.Put(buffer)
	}
	p.Pass.Release(p.Input, p.Work)
	if p.state.Swap(parcelHome) == parcelMissed {
		p.Wake()
	}
}

// Home reports whether the next message can be sent. If not, wake will say when.
func (p *Parcel) Home() bool {
	return !p.state.CompareAndSwap(parcelAway, parcelMissed) && p.state.Load() == parcelHome
}

// checkLists relies on the schema's having lists only at the top of a request.
func checkLists(raw []byte, message proto.Message) *refusal.Refusal {
	fields := message.ProtoReflect().Descriptor().Fields()
	var items [lastList + 1]int
	for len(raw) > 0 {
		number, _, n := protowire.ConsumeField(raw)
		if n < 0 {
			break // the decoder will refuse it
		}
		if raw = raw[n:]; number > lastList {
			continue
		}
		if items[number]++; items[number] == maxItems+1 {
			if field := fields.ByNumber(number); field != nil && field.IsList() {
				return refusal.TooMany(string(field.Name()))
			}
		}
	}
	return nil
}

// lastList is no less than the number of any list in a request.
const lastList = 15
