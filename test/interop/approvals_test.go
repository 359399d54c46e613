package interop_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
)

const typeScriptExample = "../../examples/typescript"

func TestTypeScriptMatchesTheApprovalVectors(t *testing.T) {
	t.Parallel()
	const file = "../../api/approval-vectors.json"
	s := shell{t, os.Environ(), t.TempDir()}
	s.compile(typeScriptExample)
	var vectors struct {
		Calls  []struct{ Tags, Header string }
		Stream struct{ Batches []struct{ Proof string } }
	}
	if err := json.Unmarshal(s.read(file), &vectors); err != nil || len(vectors.Calls) == 0 {
		t.Fatal("no vectors:", err)
	}
	var want strings.Builder
	for _, call := range vectors.Calls {
		fmt.Fprintln(&want, call.Tags, call.Header)
	}
	if got := s.run("", "node", "approvals.js", s.dir, "vectors", file); got != want.String() {
		t.Errorf("got\n%swant\n%s", got, &want)
	}
	want.Reset()
	for _, batch := range vectors.Stream.Batches {
		fmt.Fprintln(&want, batch.Proof)
	}
	if got := s.run("", "node", "stream.js", file); got == "" || got != want.String() {
		t.Errorf("the stream's proofs: got\n%swant\n%s", got, &want)
	}
}

func TestTypeScriptSignsWithoutAGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	key, shared := cluster.Keys[0].ID, cluster.Coordinators[0]
	var settings config.Coordinator
	cluster.Must(config.Load(shared.Config, &settings))
	settings.Client, settings.TokenFile, settings.Manifest = "", "", t.TempDir()+"/manifest.toml"
	cluster.Must(cluster.Cluster.Manifest.Save(settings.Manifest))
	cluster.Must(config.Save(shared.Config, &settings))
	cluster.Restart(shared)
	cluster.AwaitReady(shared)

	s := newShell(t, cluster)
	s.compile(typeScriptExample)
	root := regexp.MustCompile(`root = '(\w+)'`).FindSubmatch(s.read(cluster.ClientPath()))[1]
	ids := map[string]string{}
	try := func(job string) (string, error) {
		if ids[job] == "" {
			ids[job] = s.run("", "node", "approvals.js", s.dir, "stamp", string(root)) + "." + job
		}
		return s.try("", "node", s.dir+"/direct.js", key.String(), ids[job], "pay 5")
	}
	s.env = append(s.env, "ONCESIG_URL="+shared.URL())
	if _, err := s.try("", "node", s.dir+"/worker.js", "key-1", "by-token", "pay 5"); err == nil || !strings.Contains(err.Error(), "denied") {
		t.Fatalf("a shared coordinator took a token: %v", err)
	}

	child, err := client.Ed25519.Derive(key, "Zoë")
	cluster.Must(err)
	readManifest := func() {
		verified := s.run("", testcluster.Binary(t), "manifest", "verify", "--json", "--manifest", settings.Manifest)
		s.env = append(s.env, "ONCESIG_CLIENT="+cluster.ClientPath(), "ONCESIG_MANIFEST_JSON="+s.write("manifest.json", verified))
	}
	signs := func(epoch string) string {
		readManifest()
		signature, err := try(epoch)
		cluster.Must(err)
		s.wantValid(key, "pay 5", signature)

		got := strings.Fields(s.run("", "node", "approvals.js", s.dir, "calls", string(root), key.String()))
		s.wantValid(key, "pay 5", got[0])
		s.wantValid(child, "", got[1])
		if got[2] != got[0] {
			t.Errorf("%s: signed %s, and looked up %s", epoch, got[0], got[2])
		}
		return signature
	}
	lost := signs("first")

	next := cluster.Successor(testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	_, err = cluster.HandOver(next, "--timeout", "3m")
	cluster.Must(err)

	// A job whose worker died before the succession is finished after it.
	cluster.MoveTo(next, shared)
	cluster.Restart(shared)
	cluster.AwaitReady(shared)
	readManifest()
	if again, err := try("first"); again != lost {
		t.Errorf("the job had the signature %s, and then %s: %v", lost, again, err)
	}

	cluster.Must(next.Cluster.Revise(func(m *manifest.Contents) { m.Retired = true }))
	cluster.MoveTo(next, shared)
	cluster.Restart(shared)
	cluster.AwaitReady(shared)
	signs("successor")
}

func (s shell) read(path string) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		s.Fatal(err)
	}
	return content
}
