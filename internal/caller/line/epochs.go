package line

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

// What an identity learns is kept beside its manifest, under these endings.
const newestFile, rivalFile = ".newest", ".rival"

// seenFile, with an epoch's ID, ends the name of a successor that is about to be stored. A process
// writes it before it reads the others, so of two that store rivals at once, one sees both.
const seenFile = ".seen-"

const (
	followEvery   = 100 * time.Millisecond // at most, on one connection
	followTimeout = time.Second
)

// chain is how far an identity has followed its cluster (rule 21). It never changes.
type chain struct {
	*manifest.Manifest
	maker   *credential.Maker
	rival   *manifest.Manifest
	stopped error // if there is a rival
}

// Manifest is the text of the newest manifest that the identity knows.
func (id *Identity) Manifest() []byte { return id.chain.Load().Bytes() }

// Recall takes up what earlier runs stored beside the manifest.
func (id *Identity) Recall(manifestPath string) error {
	id.path = manifestPath
	now := *id.chain.Load()
	if _, _, err := id.takeStored(&now); err != nil {
		return err
	}
	id.chain.Store(&now)
	return id.Stopped()
}

// takeStored moves c by the files, and returns what the two lasting ones hold, or nil.
func (id *Identity) takeStored(c *chain) (newest, rival *manifest.Manifest, _ error) {
	var errs error
	load := func(ending string) *manifest.Manifest {
		m, err := manifest.Load(id.path + ending)
		if err == nil {
			id.take(c, m, (*manifest.Manifest).Resume)
		} else if !errors.Is(err, fs.ErrNotExist) {
			errs = errors.Join(errs, err)
		}
		return m
	}
	// These come first, since each is removed only once the newest has been stored.
	entries, _ := os.ReadDir(filepath.Dir(id.path)) // one that cannot be listed still has the two
	for _, entry := range entries {
		if epoch, is := strings.CutPrefix(entry.Name(), filepath.Base(id.path)+seenFile); is && len(epoch) == 2*len(ident.ClusterID{}) {
			load(seenFile + epoch)
		}
	}
	newest, rival = load(newestFile), load(rivalFile)
	return newest, rival, errs
}

// take moves c on to a signed manifest if it is later, and stops it for good if it is a rival.
func (id *Identity) take(c *chain, seen *manifest.Manifest, move func(at, pinned, seen *manifest.Manifest) (*manifest.Manifest, error)) {
	switch next, err := move(c.Manifest, id.pinned, seen); {
	case errors.Is(err, manifest.ErrRivals):
		c.rival, c.stopped = seen, &Refusal{Code: errDenied, Message: fmt.Sprintf(
			"%v; ask the operators which is theirs, and give the client that manifest", err)}
	case err == nil && next != c.Manifest && c.stopped == nil:
		c.Manifest, c.maker = next, credential.NewMaker(next, id.tagger)
	}
}

// follow takes a signed manifest, and stores the outcome. It reads the files first,
// since another process that shares them may have got further, or somewhere else.
func (id *Identity) follow(seen *manifest.Manifest) {
	id.following.Lock()
	defer id.following.Unlock()
	now := *id.chain.Load()
	var newest, rival *manifest.Manifest
	if id.path != "" {
		if seen.Follows(now.Manifest) == nil {
			note := fmt.Sprintf("%s%s%x", id.path, seenFile, seen.Cluster().ID)
			_ = seen.Save(note) // as in store
			defer func() {
				if now.stopped == nil { // or else the other process may yet overwrite the only sign of it
					os.Remove(note)
				}
			}()
		}
		newest, rival, _ = id.takeStored(&now) // a damaged file is replaced
	}
	id.take(&now, seen, (*manifest.Manifest).Follow)
	id.store(rivalFile, now.rival, rival)
	id.store(newestFile, now.Manifest, newest)
	id.chain.Store(&now)
}

// store puts m in place of what a file holds.
func (id *Identity) store(ending string, m, there *manifest.Manifest) {
	if id.path != "" && m != nil && m.Cluster() != id.pinned.Cluster() && (there == nil || there.Digest() != m.Digest()) {
		_ = m.Save(id.path + ending) // in a read-only directory, the next run follows the chain again
	}
}

// Stopped is the refusal of an identity that has seen rival successors, or nil.
func (id *Identity) Stopped() error {
	if id == nil {
		return nil
	}
	return id.chain.Load().stopped
}

// knows reports whether a stamp's cell is in the manifest.
func (id *Identity) knows(text string) bool {
	stamp, err := ident.ParseStamp(text)
	return id == nil || err != nil || id.chain.Load().EpochOf(stamp.Cell).Cell(stamp.Cell) != nil
}

// Outdated reports whether a coordinator found a request's tags to be for another epoch.
func Outdated(r *Refusal) bool { return r != nil && r.Code == ErrRetry && r.Field == "tags" }

func anyOutdated(answers []*pb.Answer) bool {
	return slices.ContainsFunc(answers, func(a *pb.Answer) bool { return a.Refusal != nil && Outdated(RefusalOf(a.Refusal)) })
}

// Follow asks the coordinator for its manifest. If that fails, the next sign of
// being behind asks again.
func (c *Conn) Follow(ctx context.Context) error {
	id := c.access.Identity
	c.following.Lock()
	defer c.following.Unlock()
	if id == nil || time.Since(c.followed) < followEvery {
		return id.Stopped()
	}
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	reply, err := c.API.GetManifest(ctx, &pb.GetManifestRequest{}, Covering{Subject: credential.GetManifest})
	if c.followed = time.Now(); err != nil {
		return id.Stopped()
	}
	if m, err := manifest.Parse([]byte(reply.Text)); err == nil {
		id.follow(m)
	}
	return id.Stopped()
}

// learn takes a batch's news. A stamp is handed out only once the identity could
// Approve its IDs, so a move to the next epoch costs no request a refusal.
func (s *Stream) learn(batch *pb.AnswerBatch) (err error) {
	if old := s.news.Load(); (old == nil || old.Stamp != batch.Stamp) && !s.cfg.Identity.knows(batch.Stamp) {
		err = s.conn.Follow(s.ctx)
	}
	s.news.Store(&caller.News{
		Stamp: batch.Stamp, Ready: batch.Ready, Behind: batch.Behind, Shaken: batch.Shaken,
		Expected: time.Duration(batch.ExpectedMicros) * time.Microsecond,
		Slack:    min(time.Duration(batch.SlackMillis)*time.Millisecond, pb.MaxSlack),
	})
	return err
}

// Adopt follows a manifest that came by hand, and fails unless that is of an epoch in the chain.
func (id *Identity) Adopt(m *manifest.Manifest) error {
	id.follow(m)
	if known := id.chain.Load(); known.stopped != nil || known.Find(m.Cluster().ID) != nil {
		return known.stopped
	}
	return fmt.Errorf("the manifest of epoch %.8x is no signed successor of the approver's", m.Cluster().ID)
}
