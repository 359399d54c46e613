// Package wire defines the messages that parties and coordinators exchange.
// Decoding checks form and size only; the receiver judges the content.
package wire

import (
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
)

// Version is agreed when two processes connect.
const Version = 9

// MaxMessage is the largest encoded message, in bytes.
const MaxMessage = 8 << 20

// Type is the first byte of an encoded message.
type Type uint8

// Message is anything that can be sent to a peer.
type Message interface {
	Type() Type
	Fields(c *codec.Codec)
}

// The signing protocol's types. Those from 64 up belong to keys.
const (
	TypeBeat Type = iota + 1
	TypePolicyCopy
	TypeOffers
	TypeLanes
	TypeLease
	TypeLeased
	TypeOpenSeat
	TypeSeatOpened
	TypeJoin
	TypeJoined
	TypeWithdrawal
	TypeReceipt
	TypeSurvey
	TypeSurveyed
	TypeSpend
	TypeShares
	TypeDescribe
	TypeDescribed
	TypeInquiry
	TypeFindings
	TypePublish
	TypeStatusQuery
	TypeStatusReply
	TypeListing
	TypeManifestCopy
	TypeChallenge
	TypeAcknowledgement
	TypeSynced
	TypeCopy
	TypeLargeFindings
)

type kind struct {
	fresh func() Message
	bulk  bool
}

var kinds [256]kind

// register adds a message type. A bulk type travels on a connection of its
// own, so that receipts never queue behind it.
func register[T any, P interface {
	*T
	Message
}](bulk bool) {
	kinds[P(new(T)).Type()] = kind{fresh: func() Message { return P(new(T)) }, bulk: bulk}
}

func init() {
	register[Beat](false)
	register[PolicyCopy](true)
	register[Listing](false)
	register[ManifestCopy](true)
	register[Challenge](false)
	register[Acknowledgement](false)
	register[Offers](false)
	register[Lanes](false)
	register[Lease](false)
	register[Leased](true)
	register[OpenSeat](false)
	register[SeatOpened](false)
	register[Join](false)
	register[Joined](false)
	register[Withdrawal](false)
	register[Receipt](false)
	register[Survey](false)
	register[Surveyed](false)
	register[Spend](false)
	register[Shares](false)
	register[Describe](false)
	register[Described](false)
	register[Inquiry](false)
	register[Findings](false)
	register[LargeFindings](true)
	register[Publish](true)
	register[Synced](false)
	register[Copy](true)
	register[StatusQuery](false)
	register[StatusReply](false)
}

// Bulk reports whether messages of this type are large and can wait.
func (t Type) Bulk() bool { return kinds[t].bulk }

// Append encodes m after dst.
func Append(dst []byte, m Message) []byte {
	return codec.Append(append(dst, byte(m.Type())), m.Fields)
}

// Decode parses one message, which keeps references into b.
func Decode(b []byte) (Message, error) {
	if len(b) == 0 || kinds[b[0]].fresh == nil {
		return nil, fmt.Errorf("unknown message type: %w", codec.ErrMalformed)
	}
	m := kinds[b[0]].fresh()
	if err := codec.Decode(b[1:], m.Fields); err != nil {
		return nil, fmt.Errorf("message type %d: %w", b[0], err)
	}
	return m, nil
}

// AboutKeys reports whether messages of this type make, copy or list keys.
func (t Type) AboutKeys() bool { return t >= 64 }
