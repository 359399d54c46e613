package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/secret"
)

// Every kind of file in a data directory, as a pattern.
const (
	journalFiles  = "journal/*.log"
	journalRuns   = "journal/*.run" // empty
	spareBlock    = "journal/exported-spare"
	resultLogs    = "results/*.log"
	resultDetails = "results/*.msg"
	resultIndexes = "results/*.idx"
	resultAge     = "results/*.age"   // empty, so only its name can be wrong
	vouched       = "results/vouched" // only where there are copies; it is damaged with the indexes
	transcripts   = "keys/transcripts/*"
	shareLogs     = "keys/shares/*"
	confirmedLogs = "keys/confirmed/*"
	reserveDeed   = "reserve/deed"
	reserveChunks = "reserve/????????????????????????????????"
	policyCopies  = "policies/*"
	anchors       = "*/anchor"
	anchored      = "anchored" // empty
)

var storedKinds = []string{journalFiles, journalRuns, spareBlock, resultLogs, resultDetails, resultIndexes, resultAge, transcripts, shareLogs, confirmedLogs, reserveDeed, reserveChunks, policyCopies, anchors, anchored}

var damages = map[string]func(data []byte) []byte{
	"first bit flipped":  func(data []byte) []byte { data[0] ^= 0x80; return data },
	"middle bit flipped": func(data []byte) []byte { data[len(data)/2] ^= 0x10; return data },
	"last byte cut":      func(data []byte) []byte { return data[:len(data)-1] },
	"emptied":            func([]byte) []byte { return nil },
}

func (c *cluster) stored(n *dev.Node, kind string) []string {
	paths, err := filepath.Glob(filepath.Join(n.DataDir, kind))
	c.Must(err)
	return paths
}

// damage changes every file of some kinds on a party that is down, and returns
// what they held.
func (c *cluster) damage(n *dev.Node, change func([]byte) []byte, kinds ...string) map[string][]byte {
	c.t.Helper()
	was := map[string][]byte{}
	for _, kind := range kinds {
		paths := c.stored(n, kind)
		if len(paths) == 0 {
			c.t.Fatalf("%s has no %s to damage", n.Name, kind)
		}
		if kind == resultIndexes {
			paths = append(paths, c.stored(n, vouched)...)
		}
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if kind == journalFiles { // so that the damage is to its records, and not to the zeros after them
				data = bytes.TrimRight(data, "\x00")
			}
			if c.Must(err); len(data) > 0 {
				was[path] = data
				c.Must(os.WriteFile(path, change(bytes.Clone(data)), 0o600))
			}
		}
	}
	return was
}

// fillDisks returns once every party has files of every kind, with signatures
// that are by now only on the disks.
func (c *cluster) fillDisks() []reply {
	c.t.Helper()
	signed := []reply{c.signsWith(1, 2, 3, 4), c.signsWith(4, 5, 6, 7)}
	// A party stores results only for stamps that it sits in.
	c.Await(func() error {
		signed = append(signed, c.signs(c.Keys[0]))
		return c.everyoneHas(resultLogs)
	})
	c.Stop(c.Parties...)
	c.Start(c.Parties...)
	c.settle()
	c.Await(func() error { return c.everyoneHas(storedKinds...) })
	onlyKnown := func(path string, d fs.DirEntry, err error) error {
		known := func(kind string) bool { ok, _ := filepath.Match(kind, path); return ok }
		if err == nil && !d.IsDir() && path != vouched && !strings.HasPrefix(d.Name(), ".partial-") && !slices.ContainsFunc(storedKinds, known) {
			return fmt.Errorf("%s is of a kind that this test does not damage", path)
		}
		return err
	}
	// The log's files go once the party is idle. Package wal's tests damage those.
	c.Await(func() error { return fs.WalkDir(os.DirFS(c.Party(1).DataDir), ".", onlyKnown) })
	return signed
}

func (c *cluster) everyoneHas(kinds ...string) error {
	for _, n := range c.Parties {
		for _, kind := range kinds {
			if len(c.stored(n, kind)) == 0 {
				return fmt.Errorf("%s has no %s", n.Name, kind)
			}
		}
	}
	return nil
}

// retried sends earlier requests again, and counts those that get their
// signature back. The rest must be refused as lost.
func (c *cluster) retried(signed []reply) (same int) {
	c.t.Helper()
	for _, first := range signed {
		signature, err := c.api.Sign(c.t.Context(), first.RequestID, c.Keys[0].ID, []byte("hello"))
		switch {
		case err == nil && bytes.Equal(signature, first.Signature):
			same++
		case !errors.Is(err, client.ErrOutcomeUnknown):
			c.t.Errorf("%s was signed as %x, and now gives %x, %v", first.RequestID, first.Signature, signature, err)
		}
	}
	return same
}

func (c *cluster) everyKeySigns() {
	c.t.Helper()
	for _, key := range c.Keys {
		c.signs(key)
	}
}

func (c *cluster) awaitLog(n *dev.Node, text string) {
	c.t.Helper()
	c.Await(func() error {
		if !strings.Contains(n.LogTail(10_000), text) {
			return fmt.Errorf("%s has not logged %q", n.Name, text)
		}
		return nil
	})
}

// awaitMended waits until the files of a kind hold what they held before.
func (c *cluster) awaitMended(n *dev.Node, kind string, was map[string][]byte) {
	c.t.Helper()
	c.Await(func() error {
		for _, path := range c.stored(n, kind) {
			if data, err := os.ReadFile(path); err != nil || was[path] != nil && !bytes.Equal(data, was[path]) {
				return fmt.Errorf("%s is still damaged: %w", path, err)
			}
		}
		return nil
	})
}

// archive opens the certified transcripts of a party, which may be running.
func (c *cluster) archive(n *dev.Node) (*store.Reader, []ident.Digest) {
	c.t.Helper()
	var cfg config.Party
	c.Must(config.Load(n.Config, &cfg))
	self, err := secret.LoadParty(cfg.Secret)
	c.Must(err)
	archive, err := store.OpenReader(os.DirFS(n.DataDir), self, n.Peer.Cell)
	c.Must(err)
	var ids []ident.Digest
	for run := range archive.Runs {
		ids = append(ids, run.ID)
	}
	return archive, ids
}

// transcriptsOf is all that can be read of them.
func (c *cluster) transcriptsOf(n *dev.Node) map[ident.Digest]*dkg.Record {
	archive, ids := c.archive(n)
	records := map[ident.Digest]*dkg.Record{}
	for _, id := range ids {
		if rec, err := archive.Read(id); err == nil {
			records[id] = rec
		}
	}
	return records
}

// Parties are damaged one at a time, so that their reserves are still wanted.
// A file that would hide the damage to another is left for another party.
func TestDamagedPartiesHeal(t *testing.T) {
	t.Parallel()
	for name, change := range damages {
		t.Run(name, func(t *testing.T) {
			c := start(t, testcluster.Options{Keys: 10})
			signed := c.fillDisks()
			for i, kinds := range [][]string{
				{journalFiles, resultLogs, reserveChunks, shareLogs},
				{resultIndexes, reserveDeed, transcripts},
				{policyCopies},
				storedKinds,
			} {
				n := c.Parties[i]
				c.Kill(n)
				held := c.transcriptsOf(n)
				was := c.damage(n, change, kinds...)
				c.Start(n)
				c.settle()
				c.Await(func() error {
					if now := c.transcriptsOf(n); len(held) == 0 || !reflect.DeepEqual(now, held) {
						return fmt.Errorf("%s has %d sound transcripts, and had %d", n.Name, len(now), len(held))
					}
					return nil
				})
				c.awaitMended(n, policyCopies, was)
			}
			if name == "first bit flipped" {
				c.awaitLog(c.Party(1), "storage_damaged")
			}
			c.awaitLog(c.Party(1), "a chunk of the reserve is damaged")
			c.awaitLog(c.Party(2), "deed is damaged")
			c.awaitLog(c.Party(2), "transcript is damaged")
			if same := c.retried(signed); same != len(signed) {
				t.Errorf("%d of %d results are left, though each had a sound copy", same, len(signed))
			}

			// The damaged four sign alone, and again from what they have written since.
			c.Kill(c.Parties[4:]...)
			c.everyKeySigns()
			c.Restart(c.Parties[:4]...)
			c.everyKeySigns()
			for _, first := range signed {
				var again []byte
				err := c.answerOrDoubt(func(ctx context.Context) (err error) {
					again, err = c.api.Sign(ctx, first.RequestID, c.Keys[0].ID, []byte("hello"))
					return err
				})
				if !bytes.Equal(again, first.Signature) && !errors.Is(err, client.ErrInDoubt) {
					t.Errorf("with three down, %s gives %x, %v", first.RequestID, again, err)
				}
			}
		})
	}
}

// A party keeps each key twice, as a transcript and in its share log. Either is enough.
func TestKeysOutliveDamageToAllSevenDisks(t *testing.T) {
	t.Parallel()
	for _, spared := range []string{transcripts, shareLogs} {
		t.Run("sparing "+filepath.Dir(spared), func(t *testing.T) {
			c := start(t, testcluster.Options{Keys: 10})
			signed := c.fillDisks()
			c.Kill(c.Parties...)
			for _, n := range c.Parties {
				c.damage(n, damages["middle bit flipped"], slices.DeleteFunc(slices.Clone(storedKinds), func(k string) bool { return k == spared })...)
			}
			c.Start(c.Parties...)
			c.everyKeySigns()
			c.retried(signed)
		})
	}
}

// scribble flips a bit in the middle of every file of a running party.
func (c *cluster) scribble(n *dev.Node) {
	c.t.Helper()
	for _, kind := range storedKinds {
		for _, path := range c.stored(n, kind) {
			f, err := os.OpenFile(path, os.O_RDWR, 0)
			if errors.Is(err, fs.ErrNotExist) {
				continue // the party has just used it up
			}
			c.Must(err)
			info, err := f.Stat()
			if c.Must(err); info.Size() > 0 {
				b := make([]byte, 1)
				_, err = f.ReadAt(b, info.Size()/2)
				c.Must(err)
				_, err = f.WriteAt([]byte{b[0] ^ 4}, info.Size()/2)
			}
			c.Must(errors.Join(err, f.Close()))
		}
	}
}

func TestDamageUnderLoadFailsNoRequest(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.settle()
	load := c.startLoad()
	var signed []reply
	for _, n := range c.Parties[:6] {
		signed = append(signed, c.signs(c.Keys[0]))
		c.scribble(n)
		load.advance()
	}
	load.stop()
	c.Stop(c.Parties...)
	c.Start(c.Parties...)
	c.AwaitReady(c.Nodes()...)
	c.everyKeySigns()
	if same := c.retried(signed); same != len(signed) {
		t.Errorf("%d of %d results are left, though party 7 has them all", same, len(signed))
	}
}

func TestAPartyTakesNoUnreadableFileForAbsent(t *testing.T) {
	c := start(t, twoOfThree(1))
	one := c.Party(1)
	c.Await(func() error { _, err := os.Stat(filepath.Join(one.DataDir, "policies/2")); return err })
	c.Stop(one)
	for _, name := range []string{"keys/succession/closed", "keys/passed-over", "policies/manifests", "policies/2"} {
		path := filepath.Join(one.DataDir, name)
		c.Must(errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700))) // which not even root can read as a file
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		out, _ := exec.CommandContext(ctx, testcluster.Binary(t), "party", "--config", one.Config).CombinedOutput()
		if cancel(); !strings.Contains(string(out), "cannot read the data directory: read "+path) {
			t.Fatalf("with %s unreadable: %s", name, out)
		}
		c.Must(os.Remove(path))
	}
	c.Start(one)
	c.AwaitReady(one)
	_, err := c.api.CreateKeys(t.Context(), "", []string{"afterwards"}, nil)
	c.Must(err)
}
