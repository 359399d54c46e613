package ident

import (
	"bytes"
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on a request, in bytes.
const (
	MaxName    = 128
	MaxMessage = 64 << 10
)

// ErrNoStamp means that a request ID does not start with a stamp.
var ErrNoStamp = errors.New("a request ID is <stamp>.<name>, and this one has no stamp")

// Stamp names the panel whose seats remember a request's name.
type Stamp struct {
	Cell  Cell
	Panel PanelID
}

const (
	stampBytes = 2 + len(PanelID{})
	stampChars = (stampBytes*8 + 4) / 5
)

var stampEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func (s Stamp) String() string {
	var raw [stampBytes]byte
	binary.BigEndian.PutUint16(raw[copy(raw[:], s.Panel[:]):], uint16(s.Cell))
	return stampEncoding.EncodeToString(raw[:])
}

// ParseStamp reads a stamp in either letter case.
func ParseStamp(text string) (Stamp, error) {
	var raw [stampBytes]byte
	if len(text) != stampChars {
		return Stamp{}, ErrNoStamp
	}
	text = strings.ToLower(text)
	if len(text) != stampChars {
		return Stamp{}, ErrNoStamp
	}
	// The last character has two spare bits. They must be zero, or one stamp
	// would have four spellings.
	n, err := stampEncoding.Decode(raw[:], []byte(text))
	if err != nil || n != stampBytes || !strings.Contains("aeimquy4", text[stampChars-1:]) {
		return Stamp{}, ErrNoStamp
	}
	panel := PanelID(raw[:len(PanelID{})])
	return Stamp{Panel: panel, Cell: Cell(binary.BigEndian.Uint16(raw[len(panel):]))}, nil
}

// RequestID is a stamp and a name that the client chose.
type RequestID struct {
	Stamp Stamp
	Name  string
}

func (id RequestID) String() string { return id.Stamp.String() + "." + id.Name }

// ParseRequestID reads <stamp>.<name>. The name is taken exactly as given.
func ParseRequestID(text string) (RequestID, error) {
	token, name, found := strings.Cut(text, ".")
	stamp, err := ParseStamp(token)
	if err != nil || !found {
		return RequestID{}, ErrNoStamp
	}
	return RequestID{Stamp: stamp, Name: name}, CheckName(name)
}

// CheckName accepts 1 to MaxName bytes of UTF-8 without control characters.
func CheckName(name string) error {
	if len(name) == 0 || len(name) > MaxName {
		return fmt.Errorf("a name is 1 to %d bytes, and this one has %d", MaxName, len(name))
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return errors.New("a name is UTF-8 text without control characters or line ends")
	}
	return nil
}

// ErrPadded is why a name that is [Padded] gets no new signature.
var ErrPadded = errors.New("it ends in a space, so it may be another ID that was padded on its way, as by a CHAR(n) column; remove the space")

// Padded reports whether a name ends in a space. Signing under it could give a job a second
// signature, and so could trimming it, since earlier releases signed under such names.
func Padded(name string) bool {
	last, _ := utf8.DecodeLastRuneInString(name)
	return unicode.IsSpace(last)
}

// CheckNewName is CheckName for a name that is yet to be signed.
func CheckNewName(name string) error {
	if err := CheckName(name); err != nil || !Padded(name) {
		return err
	}
	return ErrPadded
}

// Ballot is one coordinator's hold on a name. Owner and Serial make it unique;
// a takeover raises Round.
type Ballot struct {
	Round  uint32
	Serial uint64
	Owner  Incarnation
}

// Compare orders ballots. The zero ballot is the lowest and is never used.
func (b Ballot) Compare(o Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, o.Round), bytes.Compare(b.Owner[:], o.Owner[:]), cmp.Compare(b.Serial, o.Serial))
}

// LastRound is the round whose ballots take a name over from any holder, so that none is the highest
// (rule 13). Only a dishonest coordinator or a broken party can bring a name so far.
const LastRound = 1<<32 - 1
