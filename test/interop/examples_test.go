package interop_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// goWorker builds that example, and returns the command that runs it.
func (s shell) goWorker() []string {
	binary := filepath.Join(s.dir, "worker")
	s.run("", "go", "build", "-o", binary, "../../examples/go")
	return []string{binary}
}

// compile builds a TypeScript example into the shell's directory.
func (s shell) compile(example string) {
	s.needPackages(example)
	s.run("", "node", example+"/node_modules/typescript/bin/tsc", "--project", example, "--outDir", s.dir)
	s.write("package.json", `{"type": "module"}`)
	modules, err := filepath.Abs(example + "/node_modules")
	if err == nil {
		err = os.Symlink(modules, filepath.Join(s.dir, "node_modules"))
	}
	if err != nil {
		s.Fatal(err)
	}
}

func TestAReplacedWorkerGetsTheSameSignature(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	key, first := cluster.Keys[0].ID, cluster.Coordinators[0]
	s := newShell(t, cluster)
	worker := s.goWorker()
	with := func(args ...string) []string { return slices.Concat(worker, args) }
	cluster.Start(first)
	cluster.AwaitReady(first)

	job := s.write("payout", "pay 5")
	lost, err := s.try("", with("-crash", key.String(), job)...)
	if _, stored := os.Stat(job + ".sig"); err == nil || !strings.Contains(err.Error(), "crashed") || stored == nil {
		t.Fatalf("the first worker should have crashed: %v", err)
	}
	s.wantValid(key, "pay 5", lost)
	cluster.Kill(first)
	if again := s.run("", with(key.String(), job)...); again != lost {
		t.Errorf("the first worker got %q, and its replacement %q", lost, again)
	}

	// Two jobs whose files have one name are still two jobs.
	for _, owner := range []string{"alice", "bob"} {
		cluster.Must(os.Mkdir(filepath.Join(s.dir, owner), 0o700))
		s.wantValid(key, owner, s.run("", with(key.String(), s.write(owner+"/payout", owner))...))
	}

	const asHex = "\xd3\x10\x1b" // in base64, 0xAb
	s.wantValid(key, asHex, s.run("", with(key.String(), s.write("hex", asHex))...))

	// No party knows this stamp, as when a job has lain for too long.
	old := s.write("old", "pay 6")
	s.write("old.id1", ident.Stamp{Panel: ident.PanelID{1}}.String()+".old")
	s.wantValid(key, "pay 6", s.run("", with(key.String(), old)...))
	if _, err := os.Stat(old + ".id2"); err != nil {
		t.Errorf("the new ID was not stored: %v", err)
	}

	// The worker that stored a value may have died before it synced the directory.
	t.Run("syncs what it finds", func(t *testing.T) {
		trace := filepath.Join(s.dir, "trace")
		strace := []string{"strace", "-fy", "-e", "trace=fsync", "-o", trace}
		if _, err := s.tryOnce("", append(strace, "true")...); err != nil {
			t.Skipf("programs cannot be traced here: %v", err)
		}
		_, failed := s.try("", append(strace, with(key.String(), job)...)...)
		if syncs, err := os.ReadFile(trace); failed != nil || !strings.Contains(string(syncs), "<"+s.dir+">") {
			t.Errorf("want a sync of the job's directory, got %s, %v, %v", syncs, failed, err)
		}
	})
}
