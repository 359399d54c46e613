package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// smallDisk moves a party onto a file system of its own.
func (c *cluster) smallDisk(n *dev.Node) {
	c.t.Helper()
	c.Stop(n)
	files := c.Snapshot(n)
	err := syscall.Mount("tmpfs", n.DataDir, "tmpfs", 0, "size=8m")
	if errors.Is(err, syscall.EPERM) {
		c.t.Skip("mounting a small file system takes root")
	}
	c.Must(err)
	c.t.Cleanup(func() { c.Must(syscall.Unmount(n.DataDir, syscall.MNT_DETACH)) })
	c.Must(os.CopyFS(n.DataDir, os.DirFS(string(files))))
	c.Start(n)
	c.AwaitReady(n)
}

// fill takes all of a small disk's free space, and whatever is freed later,
// until the function that it returns is called.
func (c *cluster) fill(n *dev.Node) (free func()) {
	c.t.Helper()
	ballast, err := os.Create(filepath.Join(n.DataDir, "ballast"))
	c.Must(err)
	page := make([]byte, 4096)
	grow := func() (err error) {
		for err == nil {
			_, err = ballast.Write(page)
		}
		return err
	}
	if err := grow(); !errors.Is(err, syscall.ENOSPC) {
		c.t.Fatal(err)
	}
	ctx, stop := context.WithCancel(c.t.Context())
	done := make(chan error, 1)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_ = grow()
		}
		done <- errors.Join(ballast.Close(), os.Remove(ballast.Name()))
	}()
	return func() {
		stop()
		c.Must(<-done)
	}
}

// standsAside sends requests until a party that they need says that its disk is full.
func (c *cluster) standsAside(n *dev.Node) (signed []reply) {
	c.t.Helper()
	c.Await(func() error {
		switch r := c.post(c.Coordinators[0], "", "hello"); r.Code {
		case "":
			signed = append(signed, r)
		case client.ErrRetry, client.ErrOutcomeUnknown:
		default:
			c.t.Fatal(r.err())
		}
		if s := c.Status(n); s.Ready || !strings.Contains(s.Reason, "no space left") {
			return fmt.Errorf("%s is ready: %t, %s", n.Name, s.Ready, s.Reason)
		}
		return nil
	})
	return signed
}

func TestFullDiskStandsAsideAndComesBack(t *testing.T) {
	c := start(t, testcluster.Options{})
	n := c.Party(1)
	c.smallDisk(n)
	c.Stop(c.Parties[4:]...)
	signed := []reply{c.signs(c.Keys[0])}
	free := c.fill(n)
	signed = append(signed, c.standsAside(n)...)
	c.awaitAlarm(status.DiskFailing, 1)

	// The others go round it, also after it has restarted on the full disk.
	c.Start(c.Parties[4:]...)
	c.everyKeySigns()
	c.Restart(n)
	c.Stop(c.Parties[4:]...)
	signed = append(signed, c.standsAside(n)...)

	free()
	c.everyKeySigns()
	if same := c.retried(signed); same != len(signed) {
		t.Errorf("%d of %d results are left", same, len(signed))
	}
	if strings.Contains(c.Party(2).LogTail(10_000), string(status.RolledBack)) {
		t.Error("a full disk was taken for a rollback")
	}
	c.Stop(c.Parties...)
	c.expectFindings(c.audit(c.exportAll()))
}

func TestAnExportFreesAVolumeWithNoBlockLeft(t *testing.T) {
	c := start(t, testcluster.Options{})
	n := c.Party(1)
	c.smallDisk(n)
	c.signsWith(1, 2, 3, 4)
	export := []string{"audit", "export", "--config", n.Config, "--dir", testcluster.Elsewhere(t), "--regular"}
	var last journal.Mark
	for range 2 { // the party makes its spare block again
		c.Await(func() error {
			_, err := os.Stat(filepath.Join(n.DataDir, journal.SpareName))
			return err
		})
		c.Stop(n) // so that it frees nothing meanwhile
		free := c.fill(n)
		c.does(export...)
		text, err := os.ReadFile(filepath.Join(n.DataDir, journal.MarkName))
		if c.Must(err); journal.ParseMark(text) == last {
			t.Errorf("the party has not been told: the mark is %q", text)
		}
		last = journal.ParseMark(text)
		if out, err := c.Run(export...); err == nil || !strings.Contains(out, "free some space") {
			t.Errorf("with the spare block gone too, the export gives %v:\n%s", err, out)
		}
		free()
		c.does(export...)
		c.Start(n)
		c.signsWith(1, 2, 3, 4)
	}
}

func TestNoKeyIsConfirmedUntilAFullDiskHasIt(t *testing.T) {
	c := start(t, testcluster.Options{})
	n, labels := c.Party(1), []string{"made-while-full"}
	c.smallDisk(n)
	c.settle()
	free := c.fill(n)
	c.Await(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		keys, err := c.api.CreateKeys(ctx, "", labels, nil)
		if err == nil {
			t.Fatalf("%v was confirmed", keys)
		}
		if !strings.Contains(err.Error(), "no space left") {
			return fmt.Errorf("want a refusal that names the cause, got %w", err)
		}
		return nil
	})
	c.awaitLog(n, "no space left")

	free()
	keys, err := c.api.CreateKeys(t.Context(), "", labels, nil)
	c.Must(err)
	c.Keys = append(c.Keys, keys...)
	// From that disk alone, the others get every key back.
	c.Kill(n)
	for _, other := range c.Parties[1:] {
		c.Wipe(other)
	}
	c.Start(c.Parties...)
	c.everyKeySigns()
}
