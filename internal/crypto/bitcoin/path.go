// Package bitcoin has Bitcoin's hashes, paths and addresses. It does no arithmetic on points.
package bitcoin

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"
)

// Tag is the hash of a name, which begins each input of a tagged hash (BIP 340).
type Tag [sha256.Size]byte

// NewTag returns the tag for a name.
func NewTag(name string) *Tag { return new(Tag(sha256.Sum256([]byte(name)))) }

// The tags of BIPs 340, 341 and 445.
var (
	Challenge        = NewTag("BIP0340/challenge")
	TapTweak         = NewTag("TapTweak")
	NonceCoefficient = NewTag("BIP0445/noncecoef")
)

// Sum returns the tagged hash of the parts, joined.
func (t *Tag) Sum(parts ...[]byte) [sha256.Size]byte {
	var room [320]byte
	text := append(append(room[:0], t[:]...), t[:]...)
	for _, part := range parts {
		text = append(text, part...)
	}
	return sha256.Sum256(text)
}

// chainCode is that of every stored key, as in BIP 328.
var chainCode = sha256.Sum256([]byte("MuSig2MuSig2MuSig2"))

// maxIndexes keeps the longest path within the length that requests allow.
const maxIndexes = 5

// ErrPath refuses any other spelling, so that each key has one path for policies and freezes to name.
var ErrPath = errors.New(`a Taproot path is up to five unhardened indexes and then, for an output's key, ` +
	`"tr" or "tr:" and a Merkle root in lower-case hex, as in 0/5, tr or 0/5/tr; an index has no leading zeros`)

// Path is the steps from a stored key: BIP 32's for each index, and then BIP 341's if it names an output.
type Path struct {
	Indexes []uint32
	Output  bool
	root    []byte
	chain   [32]byte
}

// Indexes returns a path without its "tr" ending.
func Indexes(path string) string {
	before, _, _ := strings.Cut(path, "tr")
	return strings.TrimSuffix(before, "/")
}

// ParsePath reads a path, which may be empty.
func ParsePath(text string) (Path, error) {
	p := Path{chain: chainCode}
	if text == "" {
		return p, nil
	}
	for part := range strings.SplitSeq(text, "/") {
		index, err := strconv.ParseUint(part, 10, 31)
		digits, rooted := strings.CutPrefix(part, "tr:")
		switch {
		case p.Output:
			return Path{}, ErrPath
		case part == "tr":
			p.Output = true
		case rooted:
			p.Output = true
			if p.root, _ = hex.DecodeString(digits); len(p.root) != sha256.Size || hex.EncodeToString(p.root) != digits {
				return Path{}, ErrPath
			}
		case err != nil || len(p.Indexes) == maxIndexes || part[0] == '0' && part != "0":
			return Path{}, ErrPath
		default:
			p.Indexes = append(p.Indexes, uint32(index))
		}
	}
	return p, nil
}

// Steps is the number of tweaks.
func (p *Path) Steps() int {
	if p.Output {
		return len(p.Indexes) + 1
	}
	return len(p.Indexes)
}

// XOnly reports whether a step starts from the even point with the key's x.
func (p *Path) XOnly(step int) bool { return step == len(p.Indexes) }

// Tweak returns what a step adds to the key that it starts from. Call it once for each step, in order.
func (p *Path) Tweak(step int, x [32]byte, odd bool) [32]byte {
	if p.XOnly(step) {
		return TapTweak.Sum(x[:], p.root)
	}
	text := append([]byte{2}, x[:]...)
	if odd {
		text[0] = 3
	}
	mac := hmac.New(sha512.New, p.chain[:])
	mac.Write(binary.BigEndian.AppendUint32(text, p.Indexes[step]))
	sum := mac.Sum(nil)
	p.chain = [32]byte(sum[32:])
	return [32]byte(sum)
}
