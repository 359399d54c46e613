package main

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const (
	needleSize   = 16
	filterBits   = 20
	searchBuffer = 1 << 20
	sampleSize   = 2000
)

// needles finds the starts of many texts in one pass.
type needles struct {
	filter [1 << filterBits / 8]byte
	names  map[[needleSize]byte]string
}

func slot(b []byte) uint64 {
	return binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> (64 - filterBits)
}

// add looks for a text raw, in hex and in base64. One too short to be told from chance is left out.
func (n *needles) add(name string, text []byte) {
	if len(text) < needleSize {
		return
	}
	if n.names == nil {
		n.names = map[[needleSize]byte]string{}
	}
	for _, form := range [][]byte{text, hex.AppendEncode(nil, text), base64.StdEncoding.AppendEncode(nil, text)} {
		n.names[[needleSize]byte(form)] = name
		n.filter[slot(form)/8] |= 1 << (slot(form) % 8)
	}
}

// find names the first needle in a stream.
func (n *needles) find(r io.Reader) (string, error) {
	buffer := make([]byte, searchBuffer)
	for kept := 0; ; {
		count, err := io.ReadFull(r, buffer[kept:])
		rest := buffer[:kept+count]
		for ; len(rest) >= needleSize; rest = rest[1:] {
			if at := slot(rest); n.filter[at/8]&(1<<(at%8)) != 0 && n.names[[needleSize]byte(rest)] != "" {
				return n.names[[needleSize]byte(rest)], nil
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		kept = copy(buffer, rest)
	}
}

func (n *needles) searchFile(path string) search {
	f := must(os.Open(path))
	defer f.Close()
	return search{path, must(n.find(f))}
}

// needles are what no disk, log, admin page or export may show: the token, each node's secret, and a sample of the messages.
func (l *load) needles() *needles {
	var n needles
	n.add("the token", []byte(l.cluster.Token))
	paths := []string{l.cluster.Client}
	for _, node := range allNodes() {
		paths = append(paths, l.cluster.process(node).settings().Secret)
	}
	for _, path := range paths {
		var secret struct{ Root string }
		check(toml.Unmarshal(must(os.ReadFile(path)), &secret))
		if secret.Root == "" {
			check(errors.New(path + " has no root secret to look for"))
		}
		n.add("the secret of "+path, must(hex.DecodeString(secret.Root)))
	}
	for i := 0; i < len(l.sent); i += 1 + len(l.sent)/sampleSize {
		n.add("the message of "+l.sent[i].ID, l.sent[i].Message.bytes())
	}
	return &n
}

// saveAdminPages puts what the admin listeners show beside the logs, to be searched with them.
func (c *cluster) saveAdminPages() {
	for _, n := range allNodes() {
		p := c.process(n)
		check(os.WriteFile(p.Log+".admin", append(p.page("/status"), p.page("/metrics")...), 0o600))
	}
}

// search looks through the parties' present disks and every log.
func (c *cluster) search(secrets *needles) {
	c.pruning.Wait()
	var paths []string
	check(filepath.WalkDir(c.dir, func(path string, e fs.DirEntry, err error) error {
		onDisk := false
		for _, p := range c.Parties {
			onDisk = onDisk || strings.HasPrefix(path, p.DataDir+"/")
		}
		if err == nil && strings.HasPrefix(e.Name(), "aside") {
			return fs.SkipDir
		}
		if err == nil && e.Type().IsRegular() && (onDisk || strings.Contains(e.Name(), ".log")) {
			paths = append(paths, path)
		}
		return err
	}))
	spread(paths, func(path string) {
		found := secrets.searchFile(path)
		c.rec.edit(func(r *record) { r.Searches = append(r.Searches, found) })
	})
}
