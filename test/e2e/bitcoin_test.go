package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var (
	forBitcoin = dev.Plan{Threshold: 2, Parties: 3, Binding: frost.BIP445, Jobs: true}
	someRoot   = "tr:" + strings.Repeat("5a", 32)
)

// wantTaproot has another library judge a signature of "pay".
func (c *cluster) wantTaproot(key client.KeyID, path string, signature []byte, err error) {
	c.t.Helper()
	if err != nil || !solver.Verify(frost.BIP445, ident.Key(key), path, []byte("pay"), signature) {
		c.t.Errorf("%q: got %x, %v", path, signature, err)
	}
}

func (c *cluster) signsTaproot(api *client.Client, key client.KeyID, paths ...string) {
	c.t.Helper()
	for _, path := range paths {
		_, signature, err := api.SignFresh(c.t.Context(), client.Request{Key: key, Path: path, Message: []byte("pay")}, nil)
		c.wantTaproot(key, path, signature, err)
	}
}

func TestEveryWayToSignWorksForBitcoin(t *testing.T) {
	c, ctx := start(t, testcluster.Options{Plan: forBitcoin}), t.Context()
	key, direct, jobs := c.Keys[0].ID, c.sdk(c.ManifestPath()), c.api.GatewayJobs("")
	for i, path := range []string{"tr", "0/5", "0/5/tr", "0/5/" + someRoot} {
		r := client.Request{ID: c.newID(direct), Key: key, Path: path, Message: []byte("pay")}
		signature, err := direct.SignRequest(ctx, r)
		c.wantTaproot(key, path, signature, err)
		found, err := c.api.LookupMessage(ctx, r)
		cancelled, cancelErr := direct.Cancel(ctx, r)
		if err != nil || cancelErr != nil || !bytes.Equal(found, signature) || !bytes.Equal(cancelled.Signature, signature) {
			t.Errorf("%q: a lookup gives %v, and a cancel %v", path, err, cancelErr)
		}
		job := client.Job{ID: fmt.Sprint("job-", i), Key: key, Path: &path, Message: []byte("pay")}
		store := new(oneJob)
		for range 2 {
			signature, err = jobs.Sign(ctx, job)
			c.wantTaproot(key, path, signature, err)
			signature, err = direct.SignJob(ctx, store, job)
			c.wantTaproot(key, path, signature, err)
		}
		child := solver.TaprootChild(ident.Key(key), path).String()
		c.postJSON("/v1/sign", fmt.Sprintf(`{"label": "key-1", "path": %q, "message": "cGF5"}`, path), `"derived_key":"`+child)
		out, err := c.Run("sign", "--key", "key-1", "--path", path, "-m", "pay")
		c.Must(err)
		lines := strings.Fields(out)
		c.awaitOutput(true, "valid", 1, "verify", "--key", key.String(), "--path", path, "-m", "pay", "--signature", lines[len(lines)-1])
	}

	address, err := client.Regtest.Address(key, "0/5/tr")
	c.Must(err)
	c.awaitOutput(true, "address\t"+address, 1, "keys", "show", "key-1", "--path", "0/5/tr", "--network", "regtest")
	c.Stop(c.Parties...)
	output := solver.TaprootChild(ident.Key(key), "0/5/tr").String()
	if got := c.find(c.exportAll(), "path address", "--key", output); !slices.Equal(slices.Compact(got), []string{"0/5/tr " + output}) {
		t.Errorf("the audit finds %q", got)
	}
}

func TestWhatIsNotForBitcoinIsRefusedByName(t *testing.T) {
	c, ctx := start(t, testcluster.Options{Plan: forBitcoin}), t.Context()
	key := c.Keys[0].ID
	c.postJSON("/v1/sign", `{"label": "key-1", "path": "0/05/tr", "message": "cGF5"}`, "no leading zeros")
	c.postJSON("/v1/transit/sign/key-1", `{"input": "cGF5"}`, "only for Ed25519")
	c.awaitOutput(false, "only for Ed25519", 1, "keys", "show", "key-1", "--pem")
	c.awaitOutput(false, "has an address", 1, "keys", "show", "key-1", "--path", "0/5", "--network", "mainnet")
	c.awaitOutput(false, "keys are on secp256k1", 1, "keys", "list", "--curve", "ed25519")

	other, err := client.New(client.Config{Coordinators: []string{c.Coordinators[0].URL()}, Access: client.Access{Token: c.Token}, Timeout: testcluster.Patience})
	c.Must(err)
	defer other.Close()
	for name, call := range map[string]func() (any, error){
		"a listing":     func() (any, error) { return other.FindKey(ctx, "", "key-1") },
		"a signature":   func() (any, error) { return other.Sign(ctx, c.newID(c.api), key, []byte("pay")) },
		"a job":         func() (any, error) { return other.GatewayJobs("").Sign(ctx, client.Job{ID: "job", Key: key}) },
		"crypto.Signer": func() (any, error) { return c.api.Signer(key).Sign(nil, []byte("pay"), nil) },
	} {
		if _, err := call(); !errors.Is(err, client.ErrWrongCurve) || errors.Is(err, client.ErrRetry) {
			t.Errorf("%s for Ed25519 gives %v", name, err)
		}
	}
}

func TestStoppingABitcoinKeyStopsAllBeneathIt(t *testing.T) {
	c := start(t, testcluster.Options{Plan: forBitcoin}).own()
	key := c.Keys[0]
	beneath := func(trunk string) []string {
		return []string{trunk, trunk + "/tr", trunk + "/" + someRoot, trunk + "/7/tr"}
	}
	beside := []string{"", "tr", "1", "1/50/tr", "2/5/tr"}

	c.awaitOutput(false, "leave out the path's ending", 1, "keys", "freeze", "key-1", "--path", "1/5/tr")
	c.awaitOutput(true, "1 frozen", 1, "keys", "freeze", "key-1", "--path", "1/5")
	c.awaitOutput(false, "leave out the ending", 1, "keys", "thaw", "key-1", "--path", "1/5/tr")
	c.awaitOutput(true, "still stops", 1, "keys", "thaw", "key-1", "--path", "1/5/7")
	for _, path := range slices.Concat(beneath("1/5"), beside) {
		want := strings.HasPrefix(path+"/", "1/5/")
		c.tries(c.api, 0, key, path, want)
		if got, err := c.sdk(c.ManifestPath()).Frozen(t.Context(), "", client.Target{Key: key.ID, Path: path}); err != nil || got[0] != want {
			t.Errorf("%q: the SDK says %v, %v", path, got, err)
		}
	}
	var reply struct{ States []struct{ Frozen bool } }
	c.Must(json.Unmarshal(c.postJSON("/v1/frozen", `{"keys": [{"label": "key-1", "path": "1/5/7/tr"}, {"label": "key-1", "path": "1/tr"}]}`, ""), &reply))
	if len(reply.States) != 2 || !reply.States[0].Frozen || reply.States[1].Frozen {
		t.Errorf("the API says %+v", reply)
	}

	id := c.newID(c.api)
	_, err := c.api.SignDerived(t.Context(), id, key.ID, "3/4/7/tr", []byte("pay"))
	c.Must(err)
	for p := range c.Cluster.Cluster.Manifest.Cluster().Everyone().All() {
		_, err := c.Run("policy", "disable-key", key.ID.String(), "--path", "3/4/tr", "--offline",
			"--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(p), "--policy", c.PolicyPath(p))
		c.Must(err)
	}
	for _, n := range c.Parties {
		c.Await(func() error {
			if c.Status(n).PolicyVersion < 3 {
				return fmt.Errorf("%s has its old policy", n.Name)
			}
			return nil
		})
	}
	for _, path := range beneath("3/4") {
		c.awaitOutput(false, "disabled", 1, "sign", "--key", "key-1", "--path", path, "-m", "pay")
		c.awaitOutput(false, "disabled", 1, "keys", "show", "key-1", "--path", path, "--network", "mainnet")
	}
	if _, err := c.api.SignDerived(t.Context(), id, key.ID, "3/4/7/tr", []byte("pay")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a stored signature beneath the disabled key: %v", err)
	}
	c.signsTaproot(c.api, key.ID, "3/tr", "3/40/tr")

	c.Stop(c.Parties...)
	exports := c.exportAll()
	output, err := service.SigningKey(frost.BIP445, ident.Key(key.ID), "1/5/tr")
	c.Must(err)
	for _, flags := range [][]string{{"--key", output.String()}, {"--key", key.ID.String(), "--path", "1/5/7/tr"}} {
		if found := c.find(exports, "event path", append(flags, "--events")...); !slices.Contains(found, "freeze 1/5") {
			t.Errorf("the events of %q are %q", flags, found)
		}
	}
	c.awaitOutput(false, "no signer takes that path", 1, append([]string{"audit", "find", "--manifest", c.ManifestPath(), "--path", "m/3/tr"}, exports...)...)
}

func TestBitcoinKeysOutlastLostDisksAndASuccession(t *testing.T) {
	c, dir := start(t, testcluster.Options{Plan: forBitcoin}).separate(), filepath.Join(t.TempDir(), "backup")
	c.backup("export", c.Party(1), dir, "3 keys in")
	stranger := &cluster{Cluster: testcluster.Open(t, t.TempDir(), dev.Plan{Threshold: 2, Parties: 3}), t: t}
	stranger.backup("verify", stranger.Party(1), dir, "whose keys are on secp256k1")
	for _, p := range c.Parties {
		c.Wipe(p)
	}
	for _, p := range c.Parties {
		c.backup("restore", p, dir, "3 keys in")
	}
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	c.AwaitSeated(c.Parties...)
	c.signsTaproot(c.api, c.Keys[0].ID, "0/5/tr")

	next := c.successor(testcluster.Options{Plan: dev.Plan{Threshold: 3, Parties: 4}})
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	for _, n := range c.Coordinators {
		next.awaitMove(c.Client(n))
	}
	c.Kill(c.Parties...)
	for _, key := range c.Keys {
		c.signsTaproot(c.Client(), key.ID, "", "0/5/tr")
	}
}
