package apiserver

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/h2"
)

// messagePrefix is what gRPC puts before each message: a flag for compression, and the length.
const messagePrefix = 5

var (
	responseFields = []string{":status", "200", "content-type", grpcType}
	responseHeader = h2.NewBlock(responseFields...)
	succeeded      = h2.NewBlock("grpc-status", "0")

	errNotYet = errors.New("no whole message has come")
)

// rpc is a gRPC call: messages and a status, on a stream of HTTP/2. Every byte of
// its input is on its pass's account until the handler gives it back.
type rpc struct {
	*h2.Stream
	pass    *pass
	handler handler
	in      h2.Pile
	most    int // input that it may hold

	streaming bool
	ended     bool // its input has
	begun     bool // its response has
	working   bool // a unary method has the call, and needs its pass
	closed    bool
}

// handler serves an rpc, in its connection's turns.
type handler interface {
	// advance is called when there is more input, or room for output again.
	advance()
	// stop is called when the stream has closed.
	stop()
}

// Data implements h2.Receiver.
func (c *rpc) Data(p []byte, end bool) {
	if no := c.pass.read(len(p)); no != nil {
		c.finish(no)
	} else if c.in.Len()+len(p) > c.most {
		c.finish(tooLarge())
	} else {
		_, _ = c.in.Write(p)
		c.ended = end
		c.handler.advance()
	}
}

// Drained implements h2.Receiver.
func (c *rpc) Drained() { c.handler.advance() }

// Late implements h2.Receiver.
func (c *rpc) Late() { c.finish(errCutShort()) }

// Closed implements h2.Receiver.
func (c *rpc) Closed() {
	c.closed = true
	if c.in.Drop(c.in.Len()); c.handler != nil {
		c.handler.stop()
	}
	if c.streaming {
		c.pass.wire.conn.streams.Add(-1)
	}
	// A caller that cancels at once must not get more work under way than one that waits.
	if !c.working {
		c.pass.close()
	}
}

// peek returns the first message that is held, errNotYet, io.EOF or why the call must end.
func (c *rpc) peek() ([]byte, error) {
	if b := c.in.Bytes(); len(b) >= messagePrefix {
		size := int(binary.BigEndian.Uint32(b[1:]))
		switch {
		case b[0] != 0:
			return nil, status.Error(codes.Unimplemented, "messages must not be compressed")
		case size > pb.MaxRequestBytes:
			return nil, tooLarge()
		case size <= len(b)-messagePrefix:
			return b[messagePrefix:][:size], nil
		}
	}
	switch {
	case c.ended && c.in.Len() > 0:
		return nil, errCutShort()
	case c.ended:
		return nil, io.EOF
	case c.in.Len() > 0:
		c.Expect(readTimeout)
	}
	return nil, errNotYet
}

// receive decodes a stream's next message, or fails as peek does.
func (c *rpc) receive(into proto.Message) error {
	raw, err := c.peek()
	if err != nil {
		return err
	}
	err = decode(raw, into)
	size := messagePrefix + len(raw)
	c.Relax()
	c.in.Drop(size)
	c.Consume(size)
	c.pass.release(size, 0)
	return err
}

func (c *rpc) send(message proto.Message) {
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	b, err := proto.MarshalOptions{}.MarshalAppend(append(buffer[:0], 0, 0, 0, 0, 0), message)
	if err != nil {
		c.finish(err)
		return
	}
	if !c.begun {
		c.begun = true
		c.Header(responseHeader)
	}
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-messagePrefix))
	c.Write(b)
}

// finish ends the call with a status.
func (c *rpc) finish(err error) {
	switch {
	case err == nil && c.begun:
		c.Finish(succeeded)
	case c.begun:
		c.Finish(h2.NewBlock(statusFields(err)...))
	default:
		c.Finish(h2.NewBlock(slices.Concat(responseFields, statusFields(err))...))
	}
}

func statusFields(err error) []string {
	s, ok := status.FromError(err)
	if !ok {
		s = refusalOf(err).GRPCStatus()
	}
	var message []byte
	for _, b := range []byte(s.Message()) {
		if b < ' ' || b > '~' || b == '%' {
			message = fmt.Appendf(message, "%%%02X", b)
		} else {
			message = append(message, b)
		}
	}
	fields := []string{"grpc-status", strconv.Itoa(int(s.Code())), "grpc-message", string(bytes.TrimSpace(message))}
	if whole := s.Proto(); len(whole.GetDetails()) > 0 {
		raw, _ := proto.Marshal(whole) // a refusal's text is UTF-8
		fields = append(fields, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(raw))
	}
	return fields
}

// once is the handler of a unary call.
type once struct {
	*rpc
	start unary
}

func (o *once) advance() {
	raw, err := o.peek()
	switch {
	case errors.Is(err, errNotYet), err == nil && !o.ended:
	case errors.Is(err, io.EOF), err == nil && o.in.Len() > messagePrefix+len(raw):
		o.finish(invalid("body", "this call takes one message"))
	case err != nil:
		o.finish(err)
	default:
		o.Relax()
		in := o.in // the method's own, since the stream may close meanwhile
		o.in, o.working = h2.Pile{}, true
		o.start(o.pass, func(request any) error {
			defer in.Drop(in.Len())
			return decode(raw, request.(proto.Message))
		}, o.answer)
	}
}

func (o *once) answer(reply proto.Message, err error) {
	if o.working = false; o.closed {
		o.pass.close()
		return
	}
	if err == nil {
		o.send(reply)
	}
	o.finish(err)
}

func (*once) stop() {}
