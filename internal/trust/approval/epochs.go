package approval

import (
	"bytes"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// hintSize is how much of its epoch's ID goes before a request's tags, after the
// first epoch. A coordinator can then tell a client that is behind from a forger.
const hintSize = 4

const tagSize = len(ident.Tag{})

// ErrEpoch means that tags were made for other parties than those that would check them.
var ErrEpoch = errors.New("these are for another epoch; the client or this coordinator needs the latest manifest")

// For returns the same client's tagger for any epoch. Only the first call for each costs much.
func (a *Tagger) For(epoch *manifest.Manifest) *Tagger {
	for id := epoch.Cluster().ID; a.cluster != id; a = a.later.Load() {
		if a.later.Load() == nil {
			a.later.CompareAndSwap(nil, NewTagger(a.secret, epoch))
		}
	}
	return a
}

func appendHint(dst []byte, epoch *manifest.Manifest) []byte {
	if epoch.Predecessor == nil {
		return dst
	}
	id := epoch.Cluster().ID
	return append(dst, id[:hintSize]...)
}

// AppendTags appends the tags of d for an epoch's parties, as the API carries them.
func (a *Tagger) AppendTags(dst []byte, epoch *manifest.Manifest, d ident.Digest) []byte {
	return a.For(epoch).appendEach(appendHint(dst, epoch), d)
}

func (a *Tagger) appendEach(dst []byte, d ident.Digest) []byte {
	for _, key := range a.parties {
		tag := key.Tag(d)
		dst = append(dst, tag[:]...)
	}
	return dst
}

// ReadTags undoes [Tagger.AppendTags].
func ReadTags(out *ident.Tags, epoch *manifest.Manifest, sent []byte) error {
	hint, parties := appendHint(make([]byte, 0, hintSize), epoch), len(epoch.Parties)
	if given := len(sent) % tagSize; len(sent) > tagSize && (given == 0 || given == hintSize) && !bytes.Equal(sent[:given], hint) {
		return ErrEpoch
	}
	if want := len(hint) + tagSize*parties; len(sent) != want {
		return fmt.Errorf("%d parties need %d bytes, and this has %d", parties, want, len(sent))
	}
	readEach(out, sent[len(hint):])
	return nil
}

func readEach(out *ident.Tags, each []byte) {
	for p := range len(each) / tagSize {
		out[p] = ident.Tag(each[p*tagSize:])
	}
}
