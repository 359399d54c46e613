// Package textfile reads and writes the small files that people pass around:
// secrets, cards, manifests and policies. Each is TOML that starts with its
// format and version, and survives what editors and mail do to text.
//
// The kinds of file hold these:
//
//   - party secret: the party's number and root, the admin's public key, the pinned cluster ID. It is
//     guarded by mode 0600, a check value.
//   - secret admin key: the operator's root, the hash of its party's card. It is guarded by mode 0600,
//     a check value.
//   - coordinator secret, client secret: a root; a coordinator's number. It is guarded by mode 0600, a
//     check value.
//   - card: a node's number and public keys. It is guarded by its owner, who checks it in the
//     manifest.
//   - client card: a client's public key and ID. It is guarded by the ID, which is the key's hash.
//   - manifest: revision, threshold, binding, cards, cells, removed cards; in a successor, every
//     earlier epoch too; in a retirement, the certificate of the handover's end. It is guarded by all
//     operators' signatures, or four on a revision.
//   - export order: the epoch, dealers, receivers' cards and threshold, and keys. It is guarded by its
//     ID, which each export signature and export receipt signs.
//   - cell check: which parties passed succession check, and when. It is guarded by nothing; it goes
//     between one operator's own hosts.
//   - policy: cluster, party, version, clients with their approvers and limits, disabled keys,
//     quarantined incarnations, allowed imports. It is guarded by that operator's signature.
package textfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Reasons why a file is refused.
var (
	ErrFormat  = errors.New("wrong kind of file")
	ErrVersion = errors.New("unknown format version")
	ErrSyntax  = errors.New("malformed file")
	ErrTooBig  = errors.New("file too big")
)

// Format is one kind of file.
type Format struct {
	Name     string // such as "manifest"
	Version  int
	MaxBytes int
	Comment  string // what a person who finds the file should know
	Secret   bool   // it is refused if others may read it
	Public   bool   // it is passed around, so all may read it; any other is for its owner alone
}

// Header starts every file. A file's struct embeds it.
type Header struct {
	Format        string `toml:"format"`
	FormatVersion int    `toml:"format_version"`
}

func (h *Header) header() *Header { return h }

// Body is a pointer to a struct that embeds [Header].
type Body interface{ header() *Header }

const formatPrefix = "oncesig "

// Encode fills in the body's header and returns the file's text.
func (f Format) Encode(body Body) []byte {
	*body.header() = Header{Format: formatPrefix + f.Name, FormatVersion: f.Version}
	text := bytes.NewBufferString("# " + strings.ReplaceAll(f.Comment, "\n", "\n# ") + "\n")
	if err := toml.NewEncoder(text).Encode(body); err != nil {
		panic(err) // bodies hold only strings, numbers and lists
	}
	return escapeNoBreak(text.Bytes())
}

const noBreak = "\u00a0"

var commentOrString = regexp.MustCompile(`#.*|"(?:[^"\\]|\\.)*"|'[^']*'`)

// escapeNoBreak writes each value's no-break spaces so that Decode keeps them.
func escapeNoBreak(text []byte) []byte {
	if !bytes.Contains(text, []byte(noBreak)) {
		return text // and makes no copy of a secret
	}
	return commentOrString.ReplaceAllFunc(text, func(found []byte) []byte {
		value := string(found)
		if value[0] == '\'' && strings.Contains(value, noBreak) {
			value = `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(value[1:len(value)-1]) + `"`
		}
		return []byte(strings.ReplaceAll(value, noBreak, `\u00A0`))
	})
}

// Decode fills body from a file's text. Unknown fields are refused, so that a
// person never reads a line that the program ignores. No error quotes a value.
// Its time grows only as the text's length does, and [Weight] bounds its memory.
func (f Format) Decode(text []byte, body Body) error {
	if len(text) > f.MaxBytes {
		return fmt.Errorf("%w: a %s is at most %d bytes", ErrTooBig, f.Name, f.MaxBytes)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return fmt.Errorf("%w: it is binary or UTF-16, and a %s is UTF-8 text", ErrSyntax, f.Name)
	}
	// Mail and chat programs put in no-break spaces. Those of a value are written as escapes.
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte(noBreak), []byte(" "))
	defer clear(text) // it is a copy, perhaps of a secret
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%w: it is empty, and should be a %s", ErrSyntax, f.Name)
	}
	o := outlineOf(text, body, false)
	var h Header
	if err := toml.Unmarshal(text[:o.sound], &h); err != nil {
		return f.syntaxError(err)
	}
	line := bytes.Count(text[:o.sound], []byte("\n")) + 1
	switch name, ours := strings.CutPrefix(h.Format, formatPrefix); {
	case !ours && o.unknown:
		return fmt.Errorf("%w: line %d is not of a %s, and it lacks the line format = '%s%s' before that", ErrFormat, line, f.Name, formatPrefix, f.Name)
	case !ours:
		return fmt.Errorf("%w: it lacks the line format = '%s%s'", ErrFormat, formatPrefix, f.Name)
	case name != f.Name:
		return fmt.Errorf("%w: this is a %.40q, not a %q", ErrFormat, name, f.Name)
	case h.FormatVersion != f.Version && (h.FormatVersion != 0 || o.sound == len(text)):
		return fmt.Errorf("%w: this %s has format_version %d and this release reads %d; use the release that wrote it",
			ErrVersion, f.Name, h.FormatVersion, f.Version)
	case o.unknown:
		return fmt.Errorf("%w: line %d: a %s has no such field", ErrSyntax, line, f.Name)
	case o.crowded:
		return fmt.Errorf("%w: line %d: over %d tables or lists are written inside lists; write each table as [[name]]", ErrSyntax, line, maxNested)
	}
	if err := toml.Unmarshal(text, body); err != nil {
		return f.syntaxError(err)
	}
	return nil
}

func (f Format) syntaxError(err error) error {
	if f.Secret { // the parser's own words may quote the line
		return fmt.Errorf("%w: %snot a line of a %s; restore the file from its backup", ErrSyntax, where(err), f.Name)
	}
	return fmt.Errorf("%w: %s", ErrSyntax, Explain(err))
}

// Explain puts an error of the TOML parser in an operator's words, with its line.
func Explain(err error) string { return where(err) + goNames.ReplaceAllString(err.Error(), "") }

func where(err error) string {
	if placed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := placed.Position()
		return fmt.Sprintf("line %d: ", line)
	}
	return ""
}

// goNames matches the parts of the parser's messages that mean nothing to an operator.
var goNames = regexp.MustCompile(`^toml: |struct field \S+ of type `)

// Hex is bytes written in hexadecimal, in either letter case.
type Hex string

// ToHex spells b.
func ToHex(b []byte) Hex { return Hex(hex.EncodeToString(b)) }

// Into decodes exactly len(dst) bytes. The error names the field, never the value.
func (h Hex) Into(dst []byte, field string) error {
	digits := strings.TrimSpace(string(h))
	if len(digits) != 2*len(dst) {
		return fmt.Errorf("%w: %s must be %d hex digits, not %d characters", ErrSyntax, field, 2*len(dst), len(digits))
	}
	if _, err := hex.Decode(dst, []byte(digits)); err != nil {
		return fmt.Errorf("%w: %s has a character that is not a hex digit", ErrSyntax, field)
	}
	return nil
}
