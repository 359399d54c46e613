package credential

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
)

// Subject is the hash of the call that a credential covers.
type Subject [32]byte

// The subjects of the calls that take no input.
var (
	GetStamp    = Subject(sha256.Sum256([]byte("GetStamp")))
	GetStatus   = Subject(sha256.Sum256([]byte("GetStatus")))
	GetManifest = Subject(sha256.Sum256([]byte("GetManifest")))
	SignStream  = Subject(sha256.Sum256([]byte("SignStream")))
)

// KeyCall is the subject of a call about keys: the digest that its tags are on, and those tags.
func KeyCall(digest ident.Digest, tags []byte) Subject {
	return sha256.Sum256(append(append([]byte("keys"), digest[:]...), tags...))
}

// SignedState is the subject of a challenge to the parties.
func SignedState(in *pb.GetSignedStateRequest) Subject {
	b := appendField(appendField(appendField([]byte("state"), in.Epoch), in.Challenge), in.Successor)
	if in.Policies {
		b = append(b, 1)
	}
	return sha256.Sum256(b)
}

// The first byte of a call as it is hashed.
const (
	kindSign byte = iota
	kindLookup
	kindLookupMessage
	kindCancel
	// extended is added for a call with a call ID, a try or an approval, which then follow its other fields.
	extended = 0x80
)

// Calls is the subject of some requests to sign or to look up, as they were sent.
func Calls(calls ...*pb.Call) Subject {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	return h.calls(calls...)
}

// hasher is the memory for working out a subject. A stream needs one for each message.
type hasher struct {
	hash.Hash
	text []byte
	sum  Subject
}

var hashers = sync.Pool{New: func() any { return &hasher{Hash: sha256.New()} }}

func (h *hasher) calls(calls ...*pb.Call) Subject {
	h.Reset()
	h.text = append(h.text[:0], "calls"...)
	for _, call := range calls {
		kind := kindSign
		if call.GetLookup() {
			kind = kindLookup
		}
		// The message may be long, so it is hashed where it is.
		h.text = appendBeforeMessage(h.text, kind, call)
		h.Write(h.text)
		h.Write(call.GetMessage())
		h.text = appendAfterMessage(h.text[:0], call)
	}
	h.Write(h.text)
	h.Sum(h.sum[:0])
	return h.sum
}

// LookupMessage is the subject of a lookup that gives key and message.
func LookupMessage(call *pb.Call) Subject {
	return sha256.Sum256(appendCall([]byte("calls"), kindLookupMessage, call))
}

// Cancel is the subject of a request to cancel.
func Cancel(call *pb.Call) Subject {
	return sha256.Sum256(appendCall([]byte("calls"), kindCancel, call))
}

func appendCall(b []byte, kind byte, call *pb.Call) []byte {
	b = appendBeforeMessage(b, kind, call)
	b = append(b, call.GetMessage()...)
	return appendAfterMessage(b, call)
}

func isExtended(call *pb.Call) bool {
	return call.GetCallId() != 0 || call.GetTry() != 0 || len(call.GetApproval()) != 0
}

func appendBeforeMessage(b []byte, kind byte, call *pb.Call) []byte {
	if isExtended(call) {
		kind |= extended
	}
	b = appendField(appendField(appendField(append(b, kind), call.GetRequestId()), call.GetKey()), call.GetPath())
	b = appendField(b, call.GetTags())
	return binary.BigEndian.AppendUint32(b, uint32(len(call.GetMessage())))
}

func appendAfterMessage(b []byte, call *pb.Call) []byte {
	if !isExtended(call) {
		return b
	}
	return appendField(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, call.CallId), call.Try), call.Approval)
}

func appendField[Text string | []byte](b []byte, field Text) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(field))), field...)
}

// Stream is one end's count of the batches on a stream, for one goroutine.
type Stream struct {
	cluster   ident.ClusterID
	key       *approval.Key
	challenge []byte
	batches   uint64
}

// NewStream takes the key that client and coordinator share, and the coordinator's challenge.
func NewStream(cluster ident.ClusterID, key *approval.Key, challenge []byte) *Stream {
	return &Stream{cluster: cluster, key: key, challenge: challenge}
}

func (s *Stream) next(batch *pb.CallBatch) ident.Digest {
	s.batches++
	subject := Calls(batch.Calls...)
	text := binary.BigEndian.AppendUint64(append(make([]byte, 0, 128), subject[:]...), s.batches)
	return approval.Other(s.cluster, "batch proof", append(text, s.challenge...))
}

// Prove sets the proof of the next batch, and returns that batch. A nil stream has no proofs.
func (s *Stream) Prove(batch *pb.CallBatch) *pb.CallBatch {
	if s != nil {
		tag := s.key.Tag(s.next(batch))
		batch.Proof = tag[:]
	}
	return batch
}

// Check reports whether a batch's proof is that of the next batch that has one.
func (s *Stream) Check(batch *pb.CallBatch) bool {
	return len(batch.Proof) == len(ident.Tag{}) && s.key.Verify(s.next(batch), ident.Tag(batch.Proof))
}
