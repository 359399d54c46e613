package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
)

// mark is a party's note to itself, which nobody else can make.
type mark [16]byte

func (o Operator) mark(purpose string, context ...[]byte) mark {
	key := o.Secret.Sealing().Derive(purpose, context...)
	return mark(key[:])
}

// saveEvery is how many bytes of transcripts are proven between writes, so that a short check writes nothing.
const saveEvery = 1 << 20

// proofs lets a check resume. It records the digests of the files whose signatures and shares have passed, which is nearly
// all the work. The next check still reads and hashes every file, so it takes nothing on trust that may have changed.
// A record that cannot be read or written costs only time. A nil one records nothing.
type proofs struct {
	operator Operator
	earlier  map[mark]bool

	mu      sync.Mutex
	unsaved []byte
	bytes   int // that those stand for
}

// CheckpointFor returns a Checkpoint for the backup in dir, in the user's cache. It is empty if there is none.
func (o Operator) CheckpointFor(dir string) string {
	cache, cacheErr := os.UserCacheDir()
	dir, dirErr := filepath.Abs(dir)
	if cacheErr != nil || dirErr != nil {
		return ""
	}
	return filepath.Join(cache, "oncesig", fmt.Sprintf("verify-%x", o.mark("backup checkpoint", []byte(dir))))
}

func (o Operator) openProofs() *proofs {
	if o.Checkpoint == "" {
		return nil
	}
	p := &proofs{operator: o, earlier: map[mark]bool{}}
	saved, _ := os.ReadFile(o.Checkpoint)
	for one := range slices.Chunk(saved[:len(saved)-len(saved)%len(mark{})], len(mark{})) {
		p.earlier[mark(one)] = true
	}
	return p
}

func (p *proofs) of(digest ident.Digest) mark { return p.operator.mark("backup proof", digest[:]) }

func (p *proofs) has(digest ident.Digest) bool { return p != nil && p.earlier[p.of(digest)] }

func (p *proofs) add(digest ident.Digest, bytes int) {
	if p == nil || p.has(digest) {
		return
	}
	proof := p.of(digest)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsaved = append(p.unsaved, proof[:]...)
	p.bytes += bytes
	if p.bytes >= saveEvery {
		p.save()
	}
}

func (p *proofs) save() {
	path := p.operator.Checkpoint
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, _ = f.Write(p.unsaved)
		f.Close()
	}
	p.unsaved = nil
	p.bytes = 0
}

// close forgets all once a check has ended, so that the next does everything anew.
func (p *proofs) close(ended bool) {
	switch {
	case p == nil:
	case ended:
		os.Remove(p.operator.Checkpoint)
	case len(p.unsaved) > 0:
		p.save()
	}
}
