package sharefile

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"

	"keelway.example/oncesig/internal/base/textfile"
)

// Identifier is where a holder's share lies on the polynomial: a nonzero scalar, little-endian.
// Most deployments count from 1, and some hash a name.
type Identifier [32]byte

// Number returns the identifier of the holder with a number.
func Number(n uint32) Identifier {
	var id Identifier
	binary.LittleEndian.PutUint32(id[:], n)
	return id
}

// String gives a small identifier in decimal, and any other as the file does.
func (id Identifier) String() string {
	n := binary.LittleEndian.Uint32(id[:])
	if id == Number(n) {
		return strconv.FormatUint(uint64(n), 10)
	}
	return hex.EncodeToString(id[:])
}

// ParseIdentifier takes a decimal number, or the 64 hex digits of the file.
func ParseIdentifier(text string) (Identifier, error) {
	if len(text) == hex.EncodedLen(len(Identifier{})) {
		return identifierOf(textfile.Hex(text), "an identifier")
	}
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil || n == 0 {
		return Identifier{}, fmt.Errorf("%q is no holder: give a number from 1, or an identifier's 64 hex digits", text)
	}
	return Number(uint32(n)), nil
}

func identifierOf(text textfile.Hex, field string) (Identifier, error) {
	s, err := scalarOf(text, field)
	if err != nil {
		return Identifier{}, err
	}
	id := Identifier(s.Bytes())
	if id == (Identifier{}) {
		return id, fmt.Errorf("%s is zero, where the whole private key lies", field)
	}
	return id, nil
}
