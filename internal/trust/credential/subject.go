package credential

import (
	"crypto/sha256"
	"encoding/binary"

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

// Calls is the subject of some requests to sign or to look up, as they were sent.
func Calls(calls ...*pb.Call) (subject Subject) {
	h := sha256.New()
	b := append(make([]byte, 0, 1024), "calls"...)
	for _, call := range calls {
		kind := byte(0)
		if call.Lookup {
			kind = 1
		}
		b = appendField(appendField(appendField(append(b, kind), call.RequestId), call.Key), call.GetPath())
		b = appendField(appendField(b, call.Tags), call.Message)
		h.Write(b)
		b = b[:0]
	}
	h.Write(b)
	h.Sum(subject[:0])
	return subject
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

func (s *Stream) next(calls []*pb.Call) ident.Digest {
	s.batches++
	subject := Calls(calls...)
	return approval.Other(s.cluster, "batch proof", append(binary.BigEndian.AppendUint64(subject[:], s.batches), s.challenge...))
}

// Prove returns the proof for the next batch. A nil stream has none.
func (s *Stream) Prove(calls []*pb.Call) []byte {
	if s == nil {
		return nil
	}
	tag := s.key.Tag(s.next(calls))
	return tag[:]
}

// Check reports whether proof is that of the next batch that has one.
func (s *Stream) Check(calls []*pb.Call, proof []byte) bool {
	return len(proof) == len(ident.Tag{}) && s.key.Verify(s.next(calls), ident.Tag(proof))
}
