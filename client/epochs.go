package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

// What an identity learns is kept beside its manifest, under these endings.
const newestFile, rivalFile = ".newest", ".rival"

const (
	followEvery   = 100 * time.Millisecond // at most, on one connection
	followTimeout = time.Second
)

// chain is how far an identity has followed its cluster (rule 21). It never changes.
type chain struct {
	*manifest.Manifest
	maker   *credential.Maker
	stopped error
}

// Manifest is the text of the newest manifest that the identity knows. LoadIdentity
// stores that by itself where it can; a user of ParseIdentity should.
func (id *Identity) Manifest() []byte { return id.chain.Load().Bytes() }

// recall takes up what earlier runs stored beside the manifest.
func (id *Identity) recall(manifestPath string) error {
	for _, ending := range []string{newestFile, rivalFile} {
		m, err := manifest.Load(manifestPath + ending)
		if err == nil {
			id.follow(m)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	id.path = manifestPath
	return id.stopped()
}

// follow moves on to a signed manifest if it is later, and stops for good if it is a rival.
func (id *Identity) follow(seen *manifest.Manifest) {
	id.following.Lock()
	defer id.following.Unlock()
	now, ending := *id.chain.Load(), newestFile
	next, err := now.Follow(id.pinned, seen)
	switch {
	case errors.Is(err, manifest.ErrRivals):
		ending, now.stopped = rivalFile, &Refusal{Code: ErrDenied, Message: fmt.Sprintf(
			"%v; ask the operators which is theirs, and give the client that manifest", err)}
	case err != nil || next == now.Manifest:
		return
	default:
		now.Manifest, now.maker = next, credential.NewMaker(next, id.approver)
	}
	if id.path != "" && seen.Cluster() != id.pinned.Cluster() {
		store(id.path+ending, seen)
	}
	id.chain.Store(&now)
}

// store leaves alone a later manifest that another process has put there.
func store(path string, m *manifest.Manifest) {
	if there, err := manifest.Load(path); err != nil || there.Epoch() <= m.Epoch() {
		_ = m.Save(path) // in a read-only directory, the next run follows the chain again
	}
}

// stopped is the refusal of an identity that has seen rival successors, or nil.
func (id *Identity) stopped() error {
	if id == nil {
		return nil
	}
	return id.chain.Load().stopped
}

// knows reports whether a stamp's cell is in the manifest.
func (id *Identity) knows(text Stamp) bool {
	stamp, err := ident.ParseStamp(string(text))
	return id == nil || err != nil || id.chain.Load().EpochOf(stamp.Cell).Cell(stamp.Cell) != nil
}

// outdated reports whether a coordinator found a request's tags to be for another epoch.
func outdated(r *Refusal) bool { return r != nil && r.Code == ErrRetry && r.Field == "tags" }

func anyOutdated(answers []Answer) bool {
	return slices.ContainsFunc(answers, func(a Answer) bool { return outdated(a.Refusal) })
}

// follow asks the coordinator for its manifest. If that fails, the next sign of
// being behind asks again.
func (c *conn) follow(ctx context.Context) error {
	id := c.access.Identity
	c.following.Lock()
	defer c.following.Unlock()
	if id == nil || time.Since(c.followed) < followEvery {
		return id.stopped()
	}
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	reply, err := c.api.GetManifest(ctx, &pb.GetManifestRequest{}, covering{subject: credential.GetManifest})
	if c.followed = time.Now(); err != nil {
		return id.stopped()
	}
	if m, err := manifest.Parse([]byte(reply.Text)); err == nil {
		id.follow(m)
	}
	return id.stopped()
}

// learn takes a batch's news. A stamp is handed out only once the identity could
// approve its IDs, so a move to the next epoch costs no request a refusal.
func (s *Stream) learn(now news) error {
	old := s.news.Load()
	if old != nil && now == *old {
		return nil
	}
	var err error
	if !s.cfg.Identity.knows(now.stamp) {
		err = s.conn.follow(s.ctx)
	}
	s.news.Store(new(now))
	return err
}
