package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/policy"
)

var frozenPaths = flag.Int("frozen-paths", 9000, "how many paths the tests of freezing freeze; the default takes two pages to fetch")

// own makes the client the owner of every group.
func (c *cluster) own() *cluster { return c.ownUpTo(2 * *frozenPaths) }

func (c *cluster) ownUpTo(freezes int) *cluster {
	operators := c.Cluster.Cluster
	for p := range operators.Manifest.Cluster().Everyone().All() {
		c.Must(operators.Amend(p, func(r *policy.Rules) {
			r.Clients[0].Tenancy = policy.Tenancy{Own: []string{policy.AnyGroup}, MaxFreezes: freezes}
		}))
		c.Must(operators.Policies[p-1].Save(c.PolicyPath(p)))
	}
	for _, n := range c.Parties {
		c.Await(func() error {
			if c.Status(n).PolicyVersion < 2 {
				return fmt.Errorf("%s has its old policy", n.Name)
			}
			return nil
		})
	}
	return c
}

func (c *cluster) clocked(what string, f func()) {
	c.t.Helper()
	began := time.Now()
	f()
	c.t.Logf("%s: %v", what, time.Since(began).Round(100*time.Microsecond))
}

// reason must stay text wherever it goes.
const reason = `=case "17" <é> %0A; \n`

// freezeSome freezes the first key, and paths of the second. It leaves the third thawed.
func (c *cluster) freezeSome(api *client.Client) {
	targets := []client.Target{{Key: c.Keys[0].ID}, {Key: c.Keys[2].ID}}
	for i := range *frozenPaths {
		targets = append(targets, client.Target{Key: c.Keys[1].ID, Path: fmt.Sprint("customer/", i+1)})
	}
	c.clocked(fmt.Sprint("freezing ", len(targets)), func() {
		_, err := api.FreezeFor(c.t.Context(), reason, "", targets...)
		c.Must(err)
	})
	c.clocked("thawing one", func() {
		_, err := api.Thaw(c.t.Context(), "", targets[1])
		c.Must(err)
	})
}

// tries waits for a final answer to a new request in a cell, and fails the test unless it is the wanted one.
func (c *cluster) tries(api *client.Client, cell ident.Cell, key client.Key, path string, frozen bool) {
	c.t.Helper()
	c.Await(func() error {
		_, err := api.SignRequest(c.t.Context(), client.Request{ID: c.idIn(cell, api), Key: key.ID, Path: path, Message: []byte("pay")})
		if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrInDoubt) {
			return err
		}
		if refused := errors.Is(err, client.ErrDenied) && strings.Contains(err.Error(), "frozen"); refused != frozen || err != nil && !refused {
			c.t.Fatalf("%s %q in cell %d: want frozen %t, got %v", key.Label, path, cell, frozen, err)
		}
		return nil
	})
}

// obeys checks what freezeSome has done.
func (c *cluster) obeys(via *dev.Node, cell ident.Cell) {
	c.t.Helper()
	api := c.Client(via)
	c.tries(api, cell, c.Keys[0], "", true)
	c.tries(api, cell, c.Keys[0], "any child", true)
	c.tries(api, cell, c.Keys[1], "customer/1", true)
	c.tries(api, cell, c.Keys[1], fmt.Sprint("customer/", *frozenPaths), true)
	c.tries(api, cell, c.Keys[1], "customer/0", false)
	c.tries(api, cell, c.Keys[1], "", false)
	c.tries(api, cell, c.Keys[2], "", false)
	got, err := api.Freezes(c.t.Context(), "", client.Target{Key: c.Keys[0].ID, Path: "any child"}, client.Target{Key: c.Keys[2].ID})
	if !slices.Equal(got, []client.FreezeState{{Frozen: true, Reason: reason}, {}}) {
		c.t.Errorf("the reasons are %+v, %v", got, err)
	}
}

func TestAFreezeHoldsInEveryCellThroughRestartsAndRollbacks(t *testing.T) {
	c := start(t, testcluster.Options{}).own()
	first := c.Parties
	old := []testcluster.Snapshot{c.Snapshot(first[0]), c.Snapshot(first[1]), c.Snapshot(first[2])}
	c.freezeSome(c.sdk(c.ManifestPath()))
	c.obeys(c.Coordinators[0], 0)

	second, err := c.AddCell(1)
	c.Must(err)
	c.awaitOutput(false, "cell 1", 1, "keys", "thaw", "key-3", "--timeout", "1s")
	c.Start(second...)
	c.obeys(c.Coordinators[1], 1)
	elsewhere := c.Client(c.Coordinators[1])
	for range 3 {
		c.clocked("freezing one in two cells", func() { _, err = c.api.Freeze(t.Context(), "", client.Target{Key: c.Keys[2].ID}) })
		c.Must(err)
		c.tries(elsewhere, 1, c.Keys[2], "", true)
		c.Await(func() error {
			withstands, err := c.api.Thaw(t.Context(), "", client.Target{Key: c.Keys[2].ID})
			c.Must(err)
			if withstands < 3 {
				return fmt.Errorf("the thaw withstands %d hosts", withstands)
			}
			return nil
		})
	}

	c.Kill(c.Nodes()...)
	for i, disk := range old {
		c.Restore(first[i], disk)
	}
	c.Start(first...)
	c.clocked("a restart", func() { c.AwaitReady(first[3:]...) })
	c.clocked("and then the rolled-back parties", func() { c.AwaitReady(first[:3]...) })
	c.Start(c.Coordinators[0])
	c.Kill(first[4:]...)
	c.obeys(c.Coordinators[0], 0)
}

func TestAFreezeWithThreePartiesDownReachesThemFromOnePeer(t *testing.T) {
	c := start(t, testcluster.Options{}).own()
	c.Kill(c.Parties[:3]...)
	c.freezeSome(c.api)
	c.obeys(c.Coordinators[0], 0)
	c.Kill(c.Parties[4:]...)
	c.Start(c.Parties[:3]...)
	c.obeys(c.Coordinators[0], 0)
}

func TestAFreezeOutlastsASuccession(t *testing.T) {
	c := start(t, testcluster.Options{}).separate().own()
	c.freezeSome(c.api)
	next := c.successor(testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}}).own()
	c.handOver(next)
	c.awaitOutput(false, "has a successor", 1, "keys", "thaw", c.Keys[0].ID.String(), "--timeout", "1s")
	moved, behind := c.Coordinators[0], c.Coordinators[1]
	c.MoveTo(next.Cluster, moved)
	cell := next.Cluster.Cluster.Manifest.FirstCell
	next.obeys(moved, cell)

	api := c.Client(moved)
	_, err := api.Freeze(t.Context(), "", client.Target{Key: c.Keys[2].ID})
	c.Must(err)
	_, err = api.Thaw(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)
	c.tries(api, cell, c.Keys[2], "", true)
	c.tries(c.Client(behind), 0, c.Keys[2], "", true)
	c.tries(api, cell, c.Keys[0], "", false)
}

func TestAFreezeStopsTheOldEpochWhileItsSuccessorIsDown(t *testing.T) {
	c := start(t, twoOfThree(1)).separate().own()
	next := c.successor(twoOfThree(1)).own()
	c.handOver(next)
	next.Kill(next.Parties[:2]...)
	c.MoveTo(next.Cluster, c.Coordinators...)
	owner := c.sdk(next.ManifestPath())
	c.Await(func() error {
		if got := c.postOnce("/v1/freeze", firstKeyAt(""), ""); !strings.Contains(string(got), "may hold in only some cells") {
			return errors.New(string(got))
		}
		return nil
	})
	c.Await(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := owner.Freeze(ctx, "", client.Target{Key: c.Keys[1].ID}); err == nil {
			t.Fatal("a freeze succeeds without the successor")
		}
		if got := c.postOnce("/v1/frozen", `{"keys": [{"label": "key-2", "next_mark": "AAAAAAAAAAAAAAAA"}]}`, ""); !strings.Contains(string(got), `"frozen":true`) {
			return errors.New(string(got))
		}
		return nil
	})
	c.postOnce("/v1/frozen", firstKeyAt(""), `"retry"`) // since the successor may have thawed it
	for i, key := range c.Keys {
		c.tries(c.api, 0, key, "", i < 2)
	}
	next.Start(next.Parties[:2]...)
	for i, key := range c.Keys {
		c.tries(c.api, next.Cluster.Cluster.Manifest.FirstCell, key, "", i < 2)
	}

	c.Kill(c.Parties...)
	_, err := c.api.Thaw(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)
	c.tries(c.api, next.Cluster.Cluster.Manifest.FirstCell, c.Keys[0], "", false)
}

func TestNeitherALabelNorANewKeyKeepsAFreezeFromTheOldEpoch(t *testing.T) {
	c := start(t, twoOfThree(1)).separate().own()
	old, err := c.api.CreateKeys(t.Context(), "", []string{"a", "b", "c", "d", "e", "f", "g"}, nil)
	c.Must(err)
	next := c.successor(twoOfThree(1)).own()
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators[0])
	moved, behind := c.Client(c.Coordinators[0]), c.Client(c.Coordinators[1])
	var made []client.Key
	c.Await(func() (err error) {
		made, err = moved.CreateKeys(t.Context(), "", []string{"new"}, nil)
		return err
	})
	next.Kill(next.Parties[:2]...)
	for range 3 { // the old epoch does not know which keys its successor has disabled
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if key, err := moved.FindKey(ctx, "", old[0].Label); !errors.Is(err, client.ErrRetry) {
			t.Errorf("with the successor down, a label gives %+v, %v", key, err)
		}
		cancel()
		if out, err := c.Run("keys", "show", "--timeout", "1s", old[0].ID.String()); err == nil {
			t.Errorf("with the successor down, keys show gives %s", out)
		}
	}
	sdk := func(api *client.Client, key client.Key) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, _ = api.Freeze(ctx, "", client.Target{Key: made[0].ID}, client.Target{Key: key.ID})
	}
	command := func(args ...string) { _, _ = c.Run(append([]string{"keys", "freeze", "--timeout", "2s"}, args...)...) }
	owner, secret := c.sdk(next.ManifestPath()), []string{"--manifest", next.ManifestPath(), "--client", c.ClientPath()}
	for i, freeze := range []func(client.Key){
		func(key client.Key) { sdk(moved, key) },
		func(key client.Key) { sdk(owner, key) },
		func(key client.Key) { command("new", key.Label) },
		func(key client.Key) { command(append(secret, "new", key.Label)...) },
		func(key client.Key) { command(append(secret, key.ID.String())...) },
		func(key client.Key) {
			c.postOnce("/v1/freeze", fmt.Sprintf(`{"keys":[{"key":"%v"},{"key":"%v"}]}`, made[0].ID, key.ID), "")
		},
		func(key client.Key) {
			c.postOnce("/v1/freeze", fmt.Sprintf(`{"keys":[{"label":"new"},{"label":%q}]}`, key.Label), "")
		},
	} {
		c.tries(behind, 0, old[i], "", false)
		c.Await(func() error {
			freeze(old[i])
			_, err := behind.SignRequest(t.Context(), client.Request{ID: c.idIn(0, behind), Key: old[i].ID, Message: []byte("pay")})
			if !errors.Is(err, client.ErrDenied) {
				return errors.Join(errors.New("key "+old[i].Label+" is not frozen"), err)
			}
			return nil
		})
	}
}

func TestHundredsOfNewKeysKeepNoFreezeFromTheOldEpoch(t *testing.T) {
	const each = 500
	c := start(t, twoOfThree(1)).separate().own()
	create := func(api *client.Client, prefix string) (keys []client.Key) {
		labels := make([]string, each)
		for i := range labels {
			labels[i] = fmt.Sprint(prefix, i)
		}
		c.Await(func() (err error) {
			keys, err = api.CreateKeys(t.Context(), "", labels, nil)
			return err
		})
		return keys
	}
	old := create(c.api, "old")
	next := c.successor(twoOfThree(1)).own()
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators[0])
	moved, behind := c.Client(c.Coordinators[0]), c.Client(c.Coordinators[1])
	made := create(moved, "new")
	next.Kill(next.Parties[:2]...)

	mixed := func(path string) (all, olds []client.Target) {
		for i := range old {
			olds = append(olds, client.Target{Key: old[i].ID, Path: path})
			all = append(all, olds[i], client.Target{Key: made[i].ID, Path: path})
		}
		return all, olds
	}
	body := func(path string, name func(client.Key) string) string {
		var keys []string
		for i := range old {
			for _, key := range []client.Key{old[i], made[i]} {
				keys = append(keys, fmt.Sprintf(`{%s,"path":%q}`, name(key), path))
			}
		}
		return `{"keys":[` + strings.Join(keys, ",") + `]}`
	}
	for i, name := range []func(client.Key) string{
		func(key client.Key) string { return fmt.Sprintf(`"key":"%v"`, key.ID) },
		func(key client.Key) string { return fmt.Sprintf(`"label":%q`, key.Label) },
	} {
		path := fmt.Sprint("plain", i)
		c.Await(func() error { // so it took one more call, and not a thousand
			if got := c.postOnce("/v1/freeze", body(path, name), "retry"); !strings.Contains(string(got), "bits of 0x"+strings.Repeat("a", each/2)) {
				return fmt.Errorf("the refusal is %s", got)
			}
			_, olds := mixed(path)
			return allFrozen(t.Context(), behind, olds)
		})
	}
	for path, api := range map[string]*client.Client{"token": moved, "secret": c.sdk(next.ManifestPath())} {
		all, olds := mixed(path)
		c.Await(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, _ = api.Freeze(ctx, "", all...)
			return allFrozen(t.Context(), behind, olds)
		})
	}
}

func allFrozen(ctx context.Context, api *client.Client, targets []client.Target) error {
	frozen, err := api.Frozen(ctx, "", targets...)
	if i := slices.Index(frozen, false); i >= 0 {
		return fmt.Errorf("%v is not frozen", targets[i])
	}
	return err
}

func TestFreezesSucceedThroughoutAHandover(t *testing.T) {
	c := start(t, twoOfThree(1)).separate().own()
	next, api := c.successor(twoOfThree(1)).own(), c.Client(c.Coordinators[0])
	handing, ended := context.WithCancel(t.Context())
	var freezing sync.WaitGroup
	var last string
	freezing.Go(func() {
		for i := 0; handing.Err() == nil; i++ {
			last = fmt.Sprint(i)
			if _, err := api.Freeze(t.Context(), "", client.Target{Key: c.Keys[1].ID, Path: last}); err != nil {
				t.Error(err)
				return
			}
		}
	})
	t.Cleanup(freezing.Wait)
	defer ended()
	c.handOver(next)
	ended()
	freezing.Wait()
	_, err := api.Freeze(t.Context(), "", client.Target{Key: c.Keys[0].ID})
	c.Must(err)

	c.Kill(c.Parties...)
	c.dropCopiesOfFreezes()
	c.Start(c.Coordinators...)
	c.MoveTo(next.Cluster, c.Coordinators[0])
	api, cell := c.Client(c.Coordinators[0]), next.Cluster.Cluster.Manifest.FirstCell
	c.tries(api, cell, c.Keys[2], "", false)
	c.tries(api, cell, c.Keys[0], "", true)
	c.tries(api, cell, c.Keys[1], last, true)
}

// No running node has heard of the successor when the key is frozen. The old parties then run throughout.
func TestAStartingCoordinatorSignsWithNoKeyThatOnlyTheOldEpochHasFrozen(t *testing.T) {
	const paths = 15000 // which take half a minute to copy at the usual pace
	c := start(t, twoOfThree(1)).separate().ownUpTo(2 * paths)
	moved, behind, older := c.Coordinators[0], c.Coordinators[1], c.file("older")
	c.awaitOutput(true, "3 keys", 1, "backup", "export", "--config", c.Party(1).Config, older)
	c.Stop(behind)
	next := c.successor(twoOfThree(1))
	c.handOver(next)
	c.MoveTo(next.Cluster, moved)
	c.awaitMove(c.Client(moved))
	c.Stop(moved)
	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.does("backup", "restore", "--config", c.Party(1).Config, older)
	c.Start(c.Parties...)
	c.Start(behind)

	var others []client.Target
	for i := range paths {
		others = append(others, client.Target{Key: c.Keys[1].ID, Path: fmt.Sprintf("%0128d", i)})
	}
	for _, targets := range [][]client.Target{others, {{Key: c.Keys[0].ID}}} {
		_, err := c.Client(behind).Freeze(t.Context(), "", targets...)
		c.Must(err)
	}
	c.Stop(behind)
	c.Start(moved)

	api := c.Client(moved)
	var fault error
	c.Await(func() error {
		_, err := api.Sign(t.Context(), c.idIn(next.Cluster.Cluster.Manifest.FirstCell, api), c.Keys[0].ID, []byte("pay"))
		switch {
		case err == nil:
			fault = errors.New("the successor signs with the frozen key")
		case !errors.Is(err, client.ErrDenied):
			return err
		}
		return nil
	})
	c.Must(fault)
}

func TestAFreezeComesBackFromABackup(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}}).own()
	dir := filepath.Join(t.TempDir(), "backup")
	c.backup("export", c.Party(1), dir, "that is all 3 keys")
	c.Kill(c.Party(3)) // so that party 1 must have each freeze
	c.freezeSome(c.api)
	c.Start(c.Party(3))
	c.backup("verify", c.Party(1), dir, "of the party's freezes")
	c.clocked("export", func() {
		c.awaitOutput(true, "that is all 3 keys", 1, "backup", "export", "--config", c.Party(1).Config, dir)
	})
	c.backup("verify", c.Party(1), dir, "that is all 3 keys")
	for _, n := range c.Parties {
		c.Wipe(n)
		_, err := c.Run("backup", "restore", "--config", n.Config, dir)
		c.Must(err)
	}
	c.Start(c.Parties...)
	c.AwaitReady(c.Nodes()...)
	c.obeys(c.Coordinators[0], 0)

	files, err := filepath.Glob(filepath.Join(dir, "freezes-*"))
	c.Must(err)
	c.Must(os.Truncate(files[0], 100))
	c.awaitOutput(false, filepath.Base(files[0]), 1, "backup", "verify", "--offline", "--config", c.Party(2).Config, dir)
	c.Must(os.Remove(files[0]))
	c.awaitOutput(false, "the backup has lost", 1, "backup", "verify", "--offline", "--config", c.Party(2).Config, dir)
	c.backup("export", c.Party(1), dir, "that is all 3 keys")
	_, err = c.Run("backup", "verify", "--offline", "--config", c.Party(2).Config, dir)
	c.Must(err)
}

// postOnce sends JSON with the token, and fails the test unless the reply has the wanted text.
func (c *cluster) postOnce(path, body, want string) []byte {
	c.t.Helper()
	request, _ := http.NewRequest(http.MethodPost, c.Coordinators[0].URL()+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := web.Do(request)
	c.Must(err)
	defer response.Body.Close()
	got, _ := io.ReadAll(response.Body)
	if !strings.Contains(string(got), want) {
		c.t.Errorf("%s %s: want %q, got %s", path, body, want, got)
	}
	return got
}

// postJSON is postOnce for the first reply that is not a retry.
func (c *cluster) postJSON(path, body, want string) (got []byte) {
	c.t.Helper()
	c.Await(func() error {
		if got = c.postOnce(path, body, ""); strings.Contains(string(got), `"retry"`) {
			return errors.New(string(got))
		}
		return nil
	})
	if !strings.Contains(string(got), want) {
		c.t.Errorf("%s %s: want %q, got %s", path, body, want, got)
	}
	return got
}

func firstKeyAt(mark string) string {
	return fmt.Sprintf(`{"keys": [{"label": "key-1", "mark": %q}]}`, mark)
}

// freezeByJSON returns the body that thaws the first key again.
func (c *cluster) freezeByJSON(body string) (thaw string) {
	c.t.Helper()
	var reply struct{ Marks [1]string }
	c.Must(json.Unmarshal(c.postJSON("/v1/freeze", body, `"withstands":`), &reply))
	return firstKeyAt(reply.Marks[0])
}

func TestALateThawOrFreezeUndoesNoLaterChange(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}}).own()
	var shown struct {
		States [1]struct {
			NextMark string `json:"next_mark"`
		}
	}
	c.Must(json.Unmarshal(c.postJSON("/v1/frozen", firstKeyAt(""), `"states"`), &shown))
	freeze := fmt.Sprintf(`{"keys": [{"label": "key-1", "next_mark": %q}]}`, shown.States[0].NextMark)
	thaw := c.freezeByJSON(freeze)
	c.tries(c.api, 0, c.Keys[0], "", true)
	c.postJSON("/v1/thaw", thaw, `"withstands":`)
	c.postJSON("/v1/freeze", freeze, `"id_conflict"`)
	c.tries(c.api, 0, c.Keys[0], "", false)

	c.postJSON("/v1/freeze", thaw, `"invalid"`)
	heldBack := c.freezeByJSON(firstKeyAt(""))
	last := c.freezeByJSON(firstKeyAt(""))
	c.postJSON("/v1/thaw", thaw, `"id_conflict"`)
	c.postJSON("/v1/thaw", heldBack, `"id_conflict"`)
	c.postJSON("/v1/thaw", firstKeyAt(""), `"invalid"`)
	c.tries(c.api, 0, c.Keys[0], "", true)
	c.postJSON("/v1/thaw", last, `"withstands":`)
	c.tries(c.api, 0, c.Keys[0], "", false)
}

func TestAFrozenKeyAnswersNoRepeatedJob(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Jobs: true}}).own()
	jobs := []string{
		`{"job": "key", "label": "key-1", "message": "cGF5"}`,
		`{"job": "its child", "label": "key-1", "path": "x", "message": "cGF5"}`,
		`{"job": "path", "label": "key-2", "path": "x", "message": "cGF5"}`,
	}
	each := func(route, want string) {
		t.Helper()
		for _, job := range jobs {
			c.postJSON(route, job, want)
		}
		c.postJSON(route, `{"job": "never frozen", "label": "key-2", "message": "cGF5"}`, `"signature":"`)
	}
	each("/v1/sign", `"signature":"`)
	targets := []client.Target{{Key: c.Keys[0].ID}, {Key: c.Keys[1].ID, Path: "x"}}
	var store oneJob
	own := client.Job{ID: "the SDK's", Key: c.Keys[1].ID, Path: new("x")}
	_, err := c.api.SignJob(t.Context(), &store, own)
	c.Must(err)
	_, err = c.api.Freeze(t.Context(), "", targets...)
	c.Must(err)
	each("/v1/sign", "has frozen this key")
	each("/v1/lookup", `"signature":"`)
	each("/v1/cancel", `"signed"`)
	if _, err := c.api.SignJob(t.Context(), &store, own); !errors.Is(err, client.ErrDenied) {
		t.Errorf("SignJob got %v", err)
	}
	c.postJSON("/v1/sign", `{"job": "too late", "label": "key-1", "message": "cGF5"}`, "has frozen this key")
	c.postJSON("/v1/lookup", `{"job": "too late"}`, `"unfinished":true`)
	c.postJSON("/v1/lookup", `{"job": "too late"}`, `"denied"`)
	_, err = c.api.Thaw(t.Context(), "", targets...)
	c.Must(err)
	each("/v1/sign", `"signature":"`)
}

func TestAnOwnerFreezesByJSONAndByTheCommandLine(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	send := c.postOnce
	const one = `{"keys": [{"label": "key-1"}]}`
	send("/v1/freeze", one, `"denied"`)
	c.own()
	key := c.Keys[0].ID
	signed, unsent := c.newID(c.api), c.newID(c.api)
	_, err := c.api.Sign(t.Context(), signed, key, []byte("pay"))
	c.Must(err)
	child, err := client.Ed25519.Derive(key, "x")
	c.Must(err)

	send("/v1/freeze", one, `"withstands":`)
	thaw := c.freezeByJSON(one)
	send("/v1/frozen", `{"keys": [{"label": "key-1", "path": "x"}]}`, `"frozen":true`)
	if got, err := c.api.Frozen(t.Context(), "", client.Target{Key: key, Path: "x"}, client.Target{Key: c.Keys[1].ID, Path: "x"}); !slices.Equal(got, []bool{true, false}) {
		t.Errorf("the children of a frozen key and of another: %v, %v", got, err)
	}
	send("/v1/frozen", one, `"frozen":true`)
	for _, bad := range []string{`""`, `"two\nlines"`, `"` + strings.Repeat("x", 129) + `"`} {
		send("/v1/freeze", `{"keys": [{"label": "key-2"}], "reason": `+bad+`}`, `"field":"reason"`)
	}
	send("/v1/frozen", `{"keys": [{"label": "key-2"}], "reason": "why"}`, `"field":"reason"`)
	c.awaitOutput(true, "key-1\tFROZEN\n", 1, "keys", "list")
	c.awaitOutput(true, "key-2\n", 1, "keys", "list")
	c.awaitOutput(true, "key-1\tFROZEN\n", 1, "keys", "create", "key-2", "key-1")
	c.awaitOutput(true, "key-1\tFROZEN\n", 1, "keys", "create", "key-1", "--dry-run")
	c.awaitOutput(true, `"frozen":true`, 1, "keys", "show", "key-1", "--path", "x", "--json")
	send("/v1/freeze", `{"keys": []}`, "1 to 1000")
	send("/v1/freeze", `{"keys": [{"label": "key-9"}]}`, `"unknown_key"`)
	send("/v1/freeze", `{"keys": [{"label": "key-2", "path": ""}]}`, `"invalid"`)
	send("/v1/freeze", fmt.Sprintf(`{"keys": [{"key": "%v"}]}`, child), "by its parent and path")
	send("/v1/thaw", fmt.Sprintf(`{"keys": [{"key": "%v", "mark": "AAAAAAAAAAAAAAAA"}], "group": "other"}`, key), `"unknown_key"`)
	send("/v1/thaw", fmt.Sprintf(`{"keys": [{"key": "%v"}, {"label": "key-1"}]}`, key), "listed twice")
	c.tries(c.api, 0, c.Keys[0], "", true)
	send("/v1/lookup", fmt.Sprintf(`{"key": "%v", "request_id": %q, "message": "cGF5"}`, key, signed), `"signature":"`)
	send("/v1/cancel", fmt.Sprintf(`{"key": "%v", "request_id": %q, "message": "cGF5"}`, key, unsent), "never_signed")
	send("/v1/thaw", thaw, `"withstands":`)
	send("/v1/thaw", thaw, `"withstands":`)
	c.tries(c.api, 0, c.Keys[0], "", false)

	c.awaitOutput(true, "1 frozen", 1, "keys", "freeze", "key-1", "--path", "x", "--reason", reason)
	c.awaitOutput(true, key.String()+"\tx\t"+reason+"\n", 1, "keys", "frozen", "key-1", "--path", "x", "--reasons")
	c.awaitOutput(true, key.String()+"\tx\n", 1, "keys", "frozen", "key-1", "key-2", "--path", "x")
	c.tries(c.api, 0, c.Keys[0], "x", true)
	list, err := c.Run("keys", "list")
	c.Must(err)
	listed := c.file("keys.tsv")
	c.Must(os.WriteFile(listed, []byte(list), 0o600))
	c.awaitOutput(true, "3 frozen", 1, "keys", "freeze", "--keys", listed)
	c.awaitOutput(true, "2 thawed", 1, "keys", "thaw", "key-1", c.Keys[1].ID.String())
	if out, err := c.Run("keys", "frozen", "--keys", listed); err != nil || out != c.Keys[2].ID.String()+"\n" {
		t.Errorf("frozen: %q, %v", out, err)
	}
	exported := c.exportAll()
	if details := c.find(exported, "detail", "--events", "--key", key.String()); !slices.Contains(details, "reason: "+reason) {
		t.Errorf("the audit has the details %q", details)
	}
	recorded := c.find(exported, "event path", "--events", "--key", key.String())
	if !slices.Contains(recorded, "freeze x") || !slices.Contains(recorded, "thaw ") {
		t.Errorf("the audit has %q", recorded)
	}
}
