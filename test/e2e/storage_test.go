package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func startWithQuotas(t *testing.T, journal, results config.Size) *cluster {
	return start(t, testcluster.Options{Plan: dev.Plan{Party: func(_ *dev.Node, cfg *config.Party) {
		cfg.JournalQuota, cfg.ResultsQuota = journal, results
	}}})
}

// signOne signs under a new ID, and tries again for as long as it is told to.
func (c *cluster) signOne(message []byte) (id client.RequestID, signature []byte) {
	c.t.Helper()
	c.Await(func() (err error) {
		id = c.newID(c.api)
		signature, err = c.api.Sign(c.t.Context(), id, c.Keys[0].ID, message)
		return err
	})
	return id, signature
}

// lastFourHold fails unless parties 4 to 7 can answer lookups alone. One that lags as
// a result is published may never get it.
func (c *cluster) lastFourHold(ids ...client.RequestID) error {
	c.Signal(syscall.SIGSTOP, c.Parties[:3]...)
	defer c.settle()
	defer c.Signal(syscall.SIGCONT, c.Parties[:3]...)
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Patience/6)
	defer cancel()
	for _, id := range ids {
		if _, err := c.api.Lookup(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func TestLargeMessagesCostNoSignature(t *testing.T) {
	c := startWithQuotas(t, 0, 2<<20)
	var small reply
	var id client.RequestID
	var signature []byte
	large := make([]byte, ident.MaxMessage)
	var absent []*dev.Node
	c.Await(func() error {
		c.Signal(syscall.SIGSTOP, absent...)
		absent = c.Parties[:3] // so that, the next time, the last four are the signers
		small = c.signs(c.Keys[0])
		id, signature = c.signOne(large)
		return c.lastFourHold(small.RequestID, id)
	})
	// Whichever four signed it, each then signs more than its quota holds.
	for _, paused := range [][]*dev.Node{c.Parties[:3], c.Parties[4:]} {
		c.Signal(syscall.SIGSTOP, paused...)
		for range 50 {
			c.signOne(large)
		}
		c.Signal(syscall.SIGCONT, paused...)
		c.settle()
	}
	lookUp := func(ctx context.Context) error {
		_, err := c.api.Lookup(ctx, id)
		return err
	}
	check := func(when string, lookup error) {
		t.Helper()
		if again, err := c.api.Sign(t.Context(), id, c.Keys[0].ID, large); err != nil || !bytes.Equal(again, signature) {
			t.Errorf("%s, the first large request gives %x, %v", when, again, err)
		}
		if _, err := c.api.Sign(t.Context(), id, c.Keys[0].ID, large[1:]); !errors.Is(err, client.ErrConflict) {
			t.Errorf("%s, another message under its ID gives %v", when, err)
		}
		if err := c.answerOrDoubt(lookUp); !errors.Is(err, lookup) {
			t.Errorf("%s, its lookup gives %v", when, err)
		}
		if c.retried([]reply{small}) != 1 {
			t.Errorf("%s, the small request has lost its signature", when)
		}
	}
	check("while its stamp is open", client.ErrMessageDropped)
	if found, err := c.api.Lookup(t.Context(), small.RequestID); err != nil || string(found.Message) != "hello" {
		t.Errorf("the small request's lookup gives %+v, %v", found, err)
	}
	c.noAlarms()
	c.Stop(c.Parties...)
	c.Start(c.Parties[3:]...)
	c.AwaitReady(c.Parties[3:]...)
	c.signs(c.Keys[0])
	check("after a restart, with three down", client.ErrInDoubt) // one of those might have the message
	c.Start(c.Parties[:3]...)
	c.settle()
	c.Await(func() error { // until the coordinator hears from those three
		if err := c.answerOrDoubt(lookUp); errors.Is(err, client.ErrInDoubt) {
			return err
		}
		return nil
	})
	check("after a restart", client.ErrMessageDropped)
}

func TestAFullStoreRefusesWorkAndKeepsEverySignature(t *testing.T) {
	c := startWithQuotas(t, 0, 64<<10)
	c.Stop(c.Parties[4:]...)
	const together = 32
	began := time.Now()
	signed := []reply{c.signs(c.Keys[0])}
	var calls sync.WaitGroup
	full := -1 // any of the four may fill first, and then the others get no more
	isFull := func(n *dev.Node) bool {
		return slices.ContainsFunc(c.Status(n).Alarms, func(a status.Alarm) bool { return a.Kind == status.StorageFull })
	}
	for ; full < 0; full = slices.IndexFunc(c.Parties[:4], isFull) {
		if len(signed) >= 2000 || time.Since(began) > testcluster.Patience {
			t.Fatalf("no party is full after %d signatures", len(signed))
		}
		replies := make([]reply, together)
		for i := range replies {
			calls.Go(func() { replies[i] = c.post(c.Coordinators[0], "", "hello") })
		}
		calls.Wait()
		for _, r := range replies {
			if r.Code == "" {
				signed = append(signed, r)
			} else if r.Code != client.ErrRetry {
				t.Fatal(r.err())
			}
		}
	}
	c.awaitAlarm(status.StorageFull, full+1)
	c.Restart(c.Parties[:4]...) // which closes the stamps
	c.Await(func() error {
		if r := c.post(c.Coordinators[0], "", "hello"); r.Code != client.ErrRetry || !strings.Contains(r.err().Error(), "lower retention") {
			return errors.Join(errors.New("want a refusal that says what to do"), r.err())
		}
		return nil
	})
	var same atomic.Int64
	for some := range slices.Chunk(signed, len(signed)/together+1) {
		calls.Go(func() { same.Add(int64(c.retried(some))) })
	}
	if calls.Wait(); int(same.Load()) != len(signed) {
		t.Fatalf("%d of %d signatures are left after %v", same.Load(), len(signed), time.Since(began))
	}

	c.awaitAlarm(status.RoomLow, full+1)
	c.awaitMetric(c.Party(1), `oncesig_party_retention_target_seconds{cell="0",party="1"} 86400`)
	if out, _ := c.Run("doctor", "--config", c.Parties[full].Config); !strings.Contains(out, "of the 24h0m0s configured") || !strings.Contains(out, "room_low") {
		t.Errorf("doctor says:\n%s", out)
	}
	c.Stop(c.Parties[:4]...)
	for _, n := range c.Parties[:4] {
		text, err := os.ReadFile(n.Config)
		c.Must(errors.Join(err, os.WriteFile(n.Config, append([]byte("retention = '1s'\n"), text...), 0o600)))
	}
	c.Start(c.Parties[:4]...)
	c.signs(c.Keys[0])
}

// The parties keep 3% of their room for smaller clients, and so stay ready. It must be more than they sign before the refusal begins.
func TestAGatewayWhoseOnlyClientHasNoRoomIsNotReady(t *testing.T) {
	const together = 16
	c := startWithQuotas(t, 0, 1<<20)
	var refused atomic.Bool
	for sent := 0; !refused.Load(); sent += together {
		if sent > 40000 {
			t.Fatal("the room does not fill")
		}
		var calls sync.WaitGroup
		for range together {
			calls.Go(func() {
				if r := c.post(c.Coordinators[0], "", "hello"); strings.Contains(fmt.Sprint(r.err()), "filled its share") {
					refused.Store(true)
				}
			})
		}
		calls.Wait()
	}
	c.Await(func() error {
		c.post(c.Coordinators[0], "", "hello") // for any room that is left
		if code, body := c.fetch("GET", c.Coordinators[0].URL()+"/readyz"); code == http.StatusOK || !strings.Contains(body, "no room for this gateway's clients") {
			return fmt.Errorf("/readyz gives %d, %s", code, body)
		}
		return nil
	})
}

func TestAnExportAnswersItsAlarm(t *testing.T) {
	c, dir := startWithQuotas(t, 256<<10, 0), testcluster.Elsewhere(t)
	n := c.Party(1)
	c.Stop(c.Parties[4:]...)
	for range 3 { // more than the quota in all
		for s := c.Status(n).Storage; s.UnexportedBytes <= s.JournalRoomBytes/2; s = c.Status(n).Storage {
			c.signs(c.Keys[0])
		}
		c.awaitAlarm(status.ExportOverdue, 1)
		_, err := c.Run("audit", "export", "--config", n.Config, "--dir", dir, "--compress", "--regular")
		c.Must(err)
		c.Await(func() error {
			if s := c.Status(n).Storage; s.UnexportedBytes > 4<<10 || s.UnexportedLostBytes > 0 {
				return fmt.Errorf("after an export: %+v", s)
			}
			return nil
		})
	}
	if out, err := c.Run("audit", "verify", "--manifest", c.ManifestPath(), dir); err != nil || strings.Contains(out, "gap") {
		t.Errorf("%v:\n%s", err, out)
	}
	if out, err := c.Run("audit", "print", "--manifest", c.ManifestPath(), dir); err != nil || !strings.Contains(out, `{"request":{"share":"released"`) {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestEverySubdirectoryMayBeOnAnotherVolume(t *testing.T) {
	other, err := os.MkdirTemp("/dev/shm", "oncesig-test-") //nolint:usetesting // it must be another file system
	if err != nil {
		t.Skip("no second file system: ", err)
	}
	t.Cleanup(func() { os.RemoveAll(other) })
	c := start(t, testcluster.Options{})
	n := c.Party(1)
	signed := []reply{c.signsWith(1, 2, 3, 4)}
	c.Stop(n)
	for _, name := range []string{"keys", "policies", "reserve", "journal", "results"} {
		here, there := filepath.Join(n.DataDir, name), filepath.Join(other, name)
		c.Must(os.CopyFS(there, os.DirFS(here)))
		c.Must(os.RemoveAll(here))
		c.Must(os.Symlink(there, here))
	}
	c.Start(n)
	c.settle()
	_, err = c.api.CreateKeys(t.Context(), "", []string{"moved"}, nil)
	c.Must(err)
	signed = append(signed, c.signsWith(1, 5, 6, 7))
	if log := n.LogTail(1000); c.retried(signed) != 2 || strings.Contains(log, "cross-device") {
		t.Errorf("a signature is lost, or a write failed:\n%s", log)
	}

	c.Stop(n)
	c.Must(os.RemoveAll(filepath.Join(other, "results")))
	for _, command := range []string{"party", "doctor"} {
		if out, err := c.Run(command, "--config", n.Config); err == nil || !strings.Contains(out, "results is a link") {
			t.Errorf("with a volume gone, %s gives %v:\n%s", command, err, out)
		}
	}
}
