package leaks

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// Result is what a scanner has searched and found.
type Result struct {
	Secrets      int      `json:"secrets_known"`
	TrafficBytes int64    `json:"traffic_bytes"`
	DiskBytes    int64    `json:"disk_bytes"`
	LogBytes     int64    `json:"log_bytes"`
	Found        int      `json:"found"`
	Examples     []string `json:"examples,omitempty"`
}

// Scanner is safe for concurrent use. Keys do not exist until some traffic has
// passed, so it sets that traffic aside until it has learnt the secrets.
type Scanner struct {
	needles             atomic.Pointer[needles]
	traffic, disk, logs atomic.Int64

	mu      sync.Mutex
	result  Result
	spool   *os.File
	writer  *bufio.Writer
	spooled map[uint64]bool
	seed    maphash.Seed
	// suspects may be pieces of secrets. Each has the place where it was seen.
	suspects map[uint64]string
}

// New returns a scanner whose early traffic goes to a new file at path.
func New(path string) (*Scanner, error) {
	f, err := os.Create(path)
	return &Scanner{spool: f, writer: bufio.NewWriterSize(f, 1<<20), spooled: map[uint64]bool{}, suspects: map[uint64]string{}, seed: maphash.MakeSeed()}, err
}

// Learn is called once. It searches the traffic so far, and removes its file.
func (s *Scanner) Learn(secrets []Secret) error {
	n := newNeedles(secrets)
	s.mu.Lock()
	s.needles.Store(n)
	s.result.Secrets, s.spooled = len(secrets), nil
	err := s.writer.Flush()
	s.mu.Unlock()
	_, scanErr := s.file(s.spool.Name(), "the traffic of key generation")
	return errors.Join(err, scanErr, s.spool.Close(), os.Remove(s.spool.Name()))
}

// Traffic searches one message. where is called only if it holds a secret.
func (s *Scanner) Traffic(message []byte, where func() string) {
	s.traffic.Add(int64(len(message)))
	if s.needles.Load() == nil && s.setAside(message) {
		return
	}
	s.needles.Load().find(message, func(kind Kind) { s.note(kind.String(), where()) })
}

func (s *Scanner) setAside(message []byte) bool {
	digest := maphash.Bytes(s.seed, message)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spooled != nil && !s.spooled[digest] {
		s.spooled[digest] = true
		_, _ = s.writer.Write(message) // Flush repeats an error
	}
	return s.spooled != nil
}

func (s *Scanner) note(what, where string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.result.Found++; len(s.result.Examples) < 10 {
		s.result.Examples = append(s.result.Examples, fmt.Sprintf("%s is in %s", what, where))
	}
}

// bothWays searches for little-endian and big-endian secrets. It reverses b.
func (s *Scanner) bothWays(b []byte, where string) {
	found := func(kind Kind) { s.note(kind.String(), where) }
	s.needles.Load().find(b, found)
	slices.Reverse(b)
	s.needles.Load().find(b, found)
}

// Disk searches every file below dir, after Learn. Files may come and go meanwhile.
func (s *Scanner) Disk(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var size int64
			size, err = s.file(path, path)
			s.disk.Add(size)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (s *Scanner) file(path, where string) (size int64, err error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	const overlap = len(Secret{}.Bytes) - 1
	piece := make([]byte, 256<<10)
	for {
		n, err := f.ReadAt(piece, size)
		s.bothWays(piece[:n], where)
		if errors.Is(err, io.EOF) {
			return size + int64(n), nil
		} else if err != nil {
			return size, err
		}
		size += int64(n - overlap)
	}
}

var (
	hexRun    = regexp.MustCompile(`[0-9a-fA-F]{12,}`)
	base64Run = regexp.MustCompile(`[0-9a-zA-Z+/_-]{11,}`)
	bytesRun  = regexp.MustCompile(`(?:(?:0x[0-9a-f]{1,2}|\d{1,3})[ ,?]+){7,}(?:0x[0-9a-f]{1,2}|\d{1,3})`)
	numberRun = regexp.MustCompile(`-?\d{14,}`)
)

// Log is Text for a file.
func (s *Scanner) Log(path string) error {
	text, err := os.ReadFile(path)
	s.Text(text, path)
	return err
}

// Text searches a log or a page, after Learn, for pieces of secrets: as bytes, as
// numbers, and in hex, base64 or lists of bytes. It reverses text.
func (s *Scanner) Text(text []byte, where string) {
	s.logs.Add(int64(len(text)))
	for _, run := range hexRun.FindAll(text, -1) {
		for skip := range 2 {
			raw, _ := hex.AppendDecode(nil, run[skip:]) // an odd digit at the end is no matter
			s.piecesBothWays(raw, where)
		}
		if w, err := strconv.ParseUint(string(run), 16, 64); err == nil { // it may have lost leading zeros
			s.number(w, where)
		}
	}
	for _, run := range base64Run.FindAll(text, -1) {
		run = bytes.ReplaceAll(bytes.ReplaceAll(run, []byte("-"), []byte("+")), []byte("_"), []byte("/"))
		for skip := range 4 {
			raw, _ := base64.RawStdEncoding.AppendDecode(nil, run[skip:]) // likewise
			s.piecesBothWays(raw, where)
		}
	}
	for _, run := range bytesRun.FindAll(text, -1) {
		var raw []byte
		for field := range bytes.FieldsFuncSeq(run, func(r rune) bool { return r == ' ' || r == ',' || r == '?' }) {
			n, _ := strconv.ParseUint(string(field), 0, 8) // what is not a byte is no secret
			raw = append(raw, byte(n))
		}
		s.piecesBothWays(raw, where)
	}
	for _, run := range numberRun.FindAll(text, -1) {
		digits, negative := bytes.CutPrefix(run, []byte("-"))
		if w, err := strconv.ParseUint(string(digits), 10, 64); err == nil {
			if s.number(w, where); negative {
				s.number(-w, where)
			}
		}
	}
	s.piecesBothWays(text, where)
}

// Result returns the findings so far.
func (s *Scanner) Result() Result {
	s.settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.result
	r.TrafficBytes, r.DiskBytes, r.LogBytes = s.traffic.Load(), s.disk.Load(), s.logs.Load()
	return r
}
