// Package upgrade checks that this build opens whatever earlier builds stored.
//
// Before changing a format, record it with test/upgrade/record.sh and record-cells.sh.
//
// This upgrades a cluster that an old release made and runs, under load, and checks that nothing is
// lost. For a release of the same wire version, also run OneAtATime.
//
//	go test ./test/upgrade -v -run InTwoHalves -from OLD_ONCESIG -recording NAME -rate 20000
package upgrade

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// disabledLabel is the key that version 2 of each recorded policy disables.
const disabledLabel = "key-3"

// recording is a copy of one directory of testdata, with every node down.
type recording struct {
	*testcluster.Cluster
	t *testing.T
}

// signed is a line of signed.jsonl.
type signed struct {
	ID        client.RequestID `json:"request_id"`
	Key       client.KeyID     `json:"key"`
	Message   []byte           `json:"message"`
	Signature []byte           `json:"signature"`
}

func forEachRecording(t *testing.T, test func(r *recording)) {
	t.Parallel()
	versions, _ := filepath.Glob("testdata/*/version")
	if len(versions) == 0 {
		t.Fatal("testdata holds no recording")
	}
	for _, version := range versions {
		source := filepath.Dir(version)
		t.Run(filepath.Base(source), func(t *testing.T) { test(open(t, source, nil)) })
	}
}

// open keeps the recorded configuration, and changes only its ports. With forLoad, which
// may change the parties' further, it also adds a second coordinator.
func open(t *testing.T, source string, forLoad func(*config.Party)) *recording {
	dir := t.TempDir()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.CopyFS(dir, os.DirFS(source)))
	// Git does not keep the modes that secrets need.
	must(filepath.WalkDir(filepath.Join(dir, "cluster"), func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	coordinators := 1
	if forLoad != nil {
		coordinators++
		must(os.RemoveAll(filepath.Join(dir, "cluster", "c2.secret"))) // of one that was removed
	}
	r := &recording{t: t, Cluster: testcluster.Open(t, dir, dev.Plan{
		Coordinators: coordinators,
		Party: func(n *dev.Node, cfg *config.Party) {
			must(config.Load(n.Config, cfg))
			if cfg.Admin = n.Admin; forLoad != nil {
				forLoad(cfg)
			}
		},
		Coordinator: func(n *dev.Node, cfg *config.Coordinator) {
			if forLoad == nil {
				must(config.Load(n.Config, cfg))
			}
			cfg.Admin, cfg.Listen = n.Admin, n.Address
		},
	})}
	r.Keys = readLines[client.Key](r, "keys.jsonl")
	for i := range r.Keys {
		r.Keys[i].Disabled = r.Keys[i].Label == disabledLabel // which listings did not yet say
	}
	return r
}

func (r *recording) path(name string) string { return filepath.Join(r.Dir, name) }

func (r *recording) read(name string) []byte {
	text, err := os.ReadFile(r.path(name))
	r.Must(err)
	return text
}

func readLines[T any](r *recording, name string) (values []T) {
	for lines := json.NewDecoder(bytes.NewReader(r.read(name))); lines.More(); {
		var value T
		r.Must(lines.Decode(&value))
		values = append(values, value)
	}
	return values
}

// prints runs a command that must succeed, and print want.
func (r *recording) prints(want string, args ...string) {
	r.t.Helper()
	out, err := r.Run(args...)
	if r.Must(err); !strings.Contains(out, want) {
		r.t.Fatalf("oncesig %q printed %q, want %q", args, out, want)
	}
}

func (r *recording) startAll() *client.Client {
	r.Start(r.Nodes()...)
	r.AwaitReady(r.Nodes()...)
	return r.Client()
}

func (r *recording) everyKeySigns(api *client.Client) {
	r.t.Helper()
	ctx := r.t.Context()
	page, err := api.ListKeys(ctx, "", "", 0)
	if r.Must(err); !slices.Equal(page.Keys, r.Keys) {
		r.t.Errorf("the keys are %v, and were %v", page.Keys, r.Keys)
	}
	for _, key := range r.Keys {
		id, err := api.NewRequestID(ctx, "")
		r.Must(err)
		if _, err = api.Sign(ctx, id, key.ID, []byte("after the upgrade")); (err != nil) != (key.Label == disabledLabel) {
			r.t.Errorf("signing with %s: %v", key.Label, err)
		}
	}
}

// A party that runs alone has no peer to mend what it could not read.
func TestEachPartyOpensItsDiskAlone(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		for _, want := range readLines[[]status.Party](r, "parties.json")[0] {
			n := r.Party(want.Party)
			// The later policy can now come only from the disk.
			r.Must(os.Rename(r.path(fmt.Sprintf("cluster/p%d.first-policy", want.Party)), r.PolicyPath(n.Peer.Party)))
			r.Start(n)
			r.Await(func() error {
				if got := r.Status(n); got.Keys != want.Keys || got.JournalLength != want.JournalLength || got.PolicyVersion != want.PolicyVersion {
					return fmt.Errorf("%s has %+v, and had %+v", n.Name, got, want)
				}
				return nil
			})
			r.Kill(n)
		}
	})
}

func (r *recording) signaturesAreKept(api *client.Client) {
	for _, want := range readLines[signed](r, "signed.jsonl") {
		found, err := api.Lookup(r.t.Context(), want.ID)
		r.Must(err)
		again, err := api.Sign(r.t.Context(), want.ID, want.Key, want.Message)
		r.Must(err)
		if !bytes.Equal(found.Signature, want.Signature) || !bytes.Equal(again, want.Signature) {
			r.t.Errorf("%s has another signature than before", want.ID)
		}
	}
}

func TestStoredSignaturesAreServed(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		api := r.startAll()
		r.signaturesAreKept(api)
		r.everyKeySigns(api)
		for _, n := range r.Parties {
			if alarms := r.Status(n).Alarms; len(alarms) > 0 {
				r.t.Errorf("%s raises %+v", n.Name, alarms)
			}
			if log := testcluster.LogWithoutHoldUps(n); strings.Contains(log, "damaged") || strings.Contains(log, `"ERROR"`) {
				r.t.Errorf("%s complains:\n%s", n.Name, log)
			}
		}
	})
}

func (r *recording) hasChildren() bool {
	_, err := os.Stat(r.path("children.jsonl"))
	return err == nil
}

func (r *recording) childrenAreKept(api *client.Client) {
	type child struct {
		signed
		Path  string       `json:"path"`
		Child client.KeyID `json:"child"`
	}
	ctx := r.t.Context()
	for _, want := range readLines[child](r, "children.jsonl") {
		again, err := api.SignDerived(ctx, want.ID, want.Key, want.Path, want.Message)
		if r.Must(err); !bytes.Equal(again, want.Signature) {
			r.t.Errorf("%s has another signature than before", want.ID)
		}
		id, err := api.NewRequestID(ctx, "")
		r.Must(err)
		fresh, err := api.SignDerived(ctx, id, want.Key, want.Path, want.Message)
		if r.Must(err); !ed25519.Verify(want.Child[:], want.Message, fresh) {
			r.t.Errorf("%s of %v is no longer %v", want.Path, want.Key, want.Child)
		}
	}
}

func TestChildrenKeepTheirKeysAndSignatures(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		if !r.hasChildren() {
			r.t.Skip("this recording has no derived keys")
		}
		r.childrenAreKept(r.startAll())
	})
}

// vouchForRestore takes the manual's step for when no coordinator has a note, as none of a recording has.
func (r *recording) vouchForRestore(n *dev.Node) {
	r.Must(os.RemoveAll(filepath.Join(n.DataDir, string(store.RestoreUnchecked))))
}

func TestABackupRestoresAndGrows(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		backup, whole := r.path("backup"), fmt.Sprintf("%d keys in", len(r.Keys))
		for _, n := range r.Parties {
			r.Wipe(n)
			r.prints(whole, "backup", "verify", "--offline", "--config", n.Config, backup)
			r.prints(whole, "backup", "restore", "--config", n.Config, backup)
			r.vouchForRestore(n)
		}
		r.everyKeySigns(r.startAll())

		r.prints("newer", "keys", "create", "--timeout", "1m", "newer")
		r.prints("\n1 transcripts written", "backup", "export", "--config", r.Party(1).Config, backup)
		r.prints(fmt.Sprintf("%d keys in", len(r.Keys)+1), "backup", "verify", "--config", r.Party(2).Config, backup)
	})
}

func TestAnAuditCarriesOn(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		verify := []string{"audit", "verify", "--strict", "--manifest", r.ManifestPath()}
		var old []string
		for _, n := range r.Parties {
			old = append(old, r.path("audit/"+n.Name+".jsonl"))
		}
		r.prints("", slices.Concat(verify, old)...)

		r.everyKeySigns(r.startAll())
		r.Stop(r.Parties...)
		var following, whole []string
		offsite := testcluster.Elsewhere(r.t)
		for i, n := range r.Parties {
			following, whole = append(following, filepath.Join(offsite, n.Name+".following")), append(whole, r.path(n.Name+".whole"))
			out, err := r.Run("audit", "export", "--config", n.Config, "--after", old[i], "--out", following[i], "--regular")
			if r.Must(err); strings.Count(out, "\n") != 1 {
				r.t.Errorf("%s does not carry on from its export: %s", n.Name, out)
			}
			r.prints("", "audit", "export", "--config", n.Config, "--out", whole[i], "--compress")
		}
		r.prints("", slices.Concat(verify, old, following)...)
		r.prints("", slices.Concat(verify, whole)...)
		r.prints("", slices.Concat(verify, old, whole)...)
	})
}
