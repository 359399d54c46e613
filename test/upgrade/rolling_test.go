package upgrade

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var (
	from     = flag.String("from", "", "the oncesig that the upgrades under load start with, in place of this build")
	recorded = flag.String("recording", "98b684d", "the directory of testdata that they start with, which that oncesig must be able to open")
	rate     = flag.Int("rate", 200, "signatures a second during them")
)

// upgrade is a recorded cluster, which its old release runs under load.
type upgrade struct {
	*recording
	api  *client.Client
	load *testcluster.Steady
	kept []signed // one from after each step
}

// beginUpgrade takes the changelog's steps that come before any node is replaced.
func beginUpgrade(t *testing.T) *upgrade {
	t.Parallel()
	u := &upgrade{recording: open(t, filepath.Join("testdata", *recorded), func(cfg *config.Party) {
		// The recording's own settings are for a cluster that is all but idle.
		cfg.Pool, cfg.Memory, cfg.NamesMemory, cfg.Cores = 50**rate, 0, 0, 0
		cfg.JournalQuota, cfg.ResultsQuota = 4<<30, 4<<30
	})}
	u.Binary = *from
	u.api = u.startAll()
	u.Binary = ""
	u.awaitWhole()
	enabled := slices.DeleteFunc(slices.Clone(u.Keys), func(k client.Key) bool { return k.Disabled })
	u.load = u.StartSteady(&testcluster.Steady{Clients: []*client.Client{u.api}, Keys: enabled, Rate: *rate, Sessions: 1 + *rate/3, RepeatEvery: 50})
	u.carryOn()

	old := func(args ...string) {
		if out, err := exec.Command(cmp.Or(*from, testcluster.Binary(t)), args...).CombinedOutput(); err != nil {
			t.Fatalf("the old oncesig %q: %v: %s", args, err, out)
		}
	}
	old("backup", "export", "--config", u.Party(1).Config, u.path("backup"))
	for _, n := range u.Parties {
		old("audit", "export", "--config", n.Config, "--after", u.path("audit/"+n.Name+".jsonl"), "--out", u.path("audit/"+n.Name+"-before.jsonl"))
	}
	for _, n := range u.Nodes() {
		u.prints("", "doctor", "--offline", "--config", n.Config)
	}
	return u
}

func (u *upgrade) awaitWhole() { u.prints("safe", "status", "--safe-to-restart", "--wait", "2m") }

// carryOn waits for two seconds' worth of the load.
func (u *upgrade) carryOn() {
	goal := u.load.Ended.Load() + 2*int64(*rate)
	u.Await(func() error {
		if short := goal - u.load.Ended.Load(); short > 0 {
			return fmt.Errorf("the load has stalled %d requests short", short)
		}
		return nil
	})
}

// replace upgrades nodes. The cluster must then sign, and have the signatures of the earlier steps.
func (u *upgrade) replace(nodes ...*dev.Node) {
	for _, n := range nodes {
		u.Stop(n)
		u.Start(n)
	}
	ctx, s := u.t.Context(), signed{Key: u.load.Keys[0].ID, Message: []byte("during the upgrade")}
	u.Await(func() (err error) {
		if s.ID, err = u.api.NewRequestID(ctx, ""); err == nil {
			s.Signature, err = u.api.Sign(ctx, s.ID, s.Key, s.Message)
		}
		return err
	})
	u.kept = append(u.kept, s)
	for _, s := range u.kept {
		if again, err := u.api.Sign(ctx, s.ID, s.Key, s.Message); !bytes.Equal(again, s.Signature) {
			u.t.Errorf("once %s is upgraded, %s no longer has its signature: %v", nodes[0].Name, s.ID, err)
		}
	}
	u.carryOn()
}

// finish demands that the load met no error but those allowed, and that all which was stored still opens.
func (u *upgrade) finish(allowed ...error) {
	u.awaitWhole()
	failures, summary := u.load.Finish()
	u.t.Log(summary)
	failures = slices.DeleteFunc(failures, func(err error) bool {
		return slices.ContainsFunc(allowed, func(a error) bool { return errors.Is(err, a) })
	})
	if failures = append(failures, u.load.Replay(100_000)...); len(failures) > 0 {
		u.t.Errorf("%d requests went wrong, from %v to %v", len(failures), failures[0], failures[len(failures)-1])
	}
	u.signaturesAreKept(u.api)
	if u.everyKeySigns(u.api); u.hasChildren() {
		u.childrenAreKept(u.api)
	}
	for _, n := range u.Coordinators {
		api := u.Client(n)
		u.Await(func() error {
			cluster, err := oncall.Fetch(u.t.Context(), api)
			u.Must(err)
			if alarms := oncall.Alarms(cluster.Cells[0]); len(alarms) > 0 {
				u.t.Fatalf("%s hears the alarms %+v", n.Name, alarms)
			}
			if heard := len(cluster.Cells[0].Parties); heard != len(u.Parties) { // a status leaves out a party that is late
				return fmt.Errorf("%s hears %d parties", n.Name, heard)
			}
			return nil
		})
	}
	u.prints(fmt.Sprintf("that is all %d keys", len(u.Keys)), "backup", "verify", "--config", u.Party(2).Config, u.path("backup"))
	u.prints("newer", "keys", "create", "--timeout", "1m", "newer")
	u.prints("\n1 transcripts written", "backup", "export", "--config", u.Party(1).Config, u.path("backup"))
	u.Stop(u.Nodes()...)
	began := time.Now()
	for _, n := range u.Parties {
		u.prints("", "audit", "export", "--config", n.Config, "--after", u.path("audit/"+n.Name+"-before.jsonl"), "--out", u.path("audit/"+n.Name+"-after.audit.gz"), "--compress")
	}
	u.prints("every chain is whole", "audit", "verify", "--strict", "--manifest", u.ManifestPath(), u.path("audit"))
	u.t.Log("the audit took", time.Since(began).Round(time.Second))
}

// TestUpgradeInTwoHalves follows "Upgrading across a wire version" in CHANGELOG.md.
func TestUpgradeInTwoHalves(t *testing.T) {
	u := beginUpgrade(t)
	for _, step := range [][]*dev.Node{u.Coordinators[1:], u.Parties[4:], u.Parties[3:4], u.Parties[:3], u.Coordinators[:1]} {
		u.replace(step...)
	}
	u.finish(client.ErrOutcomeUnknown, client.ErrInDoubt)
}

// TestUpgradeOneAtATime follows "Restarting", which serves for a release of the same wire version. No request may fail.
func TestUpgradeOneAtATime(t *testing.T) {
	u := beginUpgrade(t)
	for _, n := range u.Nodes() {
		if u.awaitWhole(); n.Peer.IsParty() {
			u.prints("drained", "party", "drain", "--config", n.Config)
		}
		u.replace(n)
	}
	u.finish()
}
