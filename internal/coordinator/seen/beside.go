package seen

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// These name the files beside a note. Each is a list of parts, and ends with the SHA-256 of the rest.
const (
	FreezesSuffix = ".freezes" // any part has records of freezes
	SignedSuffix  = ".signed"  // an epoch's part has its manifests, an empty item, and its policies
)

var besideFormat = textfile.Format{Name: "copy of signed facts", Version: 1, MaxBytes: 64 * facts.MaxBytes}

type part struct {
	epoch ident.ClusterID
	items [][]byte
}

type parts []part

func (all *parts) fields(c *codec.Codec) {
	version := besideFormat.Version
	codec.Uint(c, &version)
	c.Require(version == besideFormat.Version)
	codec.List(c, (*[]part)(all), math.MaxUint16, func(p *part, c *codec.Codec) {
		c.Fixed(p.epoch[:])
		codec.List(c, &p.items, facts.MaxBytes, func(item *[]byte, c *codec.Codec) {
			c.Bytes(item, max(freeze.MaxBytes, manifest.MaxBytes, policy.MaxBytes))
		})
	})
}

// beside is one of those files. It is for [Load], and then for [Note.Keep] alone.
type beside struct {
	path    string
	recall  func(part) error
	version func() ident.Edition // of what gather would give; zero if that is nothing
	gather  func() parts

	found   fs.FileInfo   // when it was last read or written
	written ident.Edition // the version, if this process wrote that
	damage  error         // that has yet to be logged
	unread  error         // why it could not be read at all
	err     error         // of the last write
}

func besides(path string, memo *facts.Memo) []*beside {
	return []*beside{{
		path:    path + FreezesSuffix,
		recall:  func(p part) error { return memo.RecallFreezes(p.items) },
		version: func() ident.Edition { _, head := memo.Freezes(); return head },
		gather:  func() parts { records, _ := memo.Freezes(); return parts{{items: records}} },
	}, {
		path:    path + SignedSuffix,
		recall:  func(p part) error { return recallFiles(memo, p.items) },
		version: func() ident.Edition { _, version := memo.Files(); return ident.Edition{Version: version} },
		gather:  func() parts { return gatherFiles(memo) },
	}}
}

func gatherFiles(memo *facts.Memo) (all parts) {
	epochs, _ := memo.Files()
	for _, f := range epochs {
		p := part{epoch: f.Epoch()}
		for _, m := range f.History.Files() {
			p.items = append(p.items, m.Bytes())
		}
		for _, s := range f.Policies { // the first is nil
			var text []byte
			if s != nil {
				text = s.Bytes()
			}
			p.items = append(p.items, text)
		}
		all = append(all, p)
	}
	return all
}

func recallFiles(memo *facts.Memo, items [][]byte) error {
	var manifests []*manifest.Manifest
	for ; len(items) > 0 && (len(items[0]) > 0 || manifests == nil); items = items[1:] {
		m, err := manifest.Parse(items[0])
		if err != nil {
			return err
		}
		manifests = append(manifests, m)
	}
	var policies []*policy.Signed
	for party, text := range items {
		if s, err := policy.Parse(manifests[0], ident.Party(party), text); err == nil {
			policies = append(policies, s)
		}
	}
	if manifests != nil {
		memo.AddFiles(manifests, policies)
	}
	return nil
}

// read merges in a file that this process has not seen, since its volume may be mounted at any time.
// It does without a damaged one, since the parties most likely have every fact. One that it cannot read may be sound, and is tried again.
func (b *beside) read() {
	info, err := os.Stat(b.path)
	if err == nil && b.found != nil && os.SameFile(info, b.found) && info.ModTime().Equal(b.found.ModTime()) {
		return
	}
	if b.found, b.written = info, (ident.Edition{}); errors.Is(err, fs.ErrNotExist) {
		b.unread = nil
		return
	}
	_, err = textfile.Load(besideFormat, b.path, func(data []byte) (all parts, err error) {
		end := max(len(data)-sha256.Size, 0)
		if sum := sha256.Sum256(data[:end]); !bytes.Equal(sum[:], data[end:]) {
			return nil, errors.New("it is damaged")
		}
		err = codec.Decode(data[:end], all.fields)
		for i := 0; i < len(all) && err == nil; i++ {
			err = b.recall(all[i])
		}
		return all, err
	})
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		b.found, b.unread = nil, err
	} else {
		b.unread, b.damage = nil, err
	}
}

// write leaves a file alone until it has been read.
func (b *beside) write(log *slog.Logger) error {
	if b.damage != nil {
		log.Warn("a file beside the note of keys is damaged; its facts will be copied from the parties again", "err", b.damage)
		b.damage = nil
	}
	err := b.unread
	if version := b.version(); err == nil && version != b.written {
		all := b.gather()
		data := codec.Append(nil, all.fields)
		sum := sha256.Sum256(data)
		if err = besideFormat.Replace(b.path, append(data, sum[:]...)); err == nil {
			b.found, _ = os.Stat(b.path) // or else it is read again
			b.written = version
		}
	}
	if err != nil && b.err == nil {
		log.Error("cannot keep a file beside the note of keys, so no key can be made here; mend that file or its directory", "err", err)
	}
	b.err = err
	return err
}
