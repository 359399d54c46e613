package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/manual"
	"keelway.example/oncesig/internal/testing/rig"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// deployment is keys that @noble/curves has split, on their way into a cluster.
type deployment struct {
	t       *testing.T
	shares  [][]byte // each holder's file
	whole   []byte   // the private keys, end to end
	carried string   // the folder of all that leaves the holders
	printed string   // by every command
}

func (d *deployment) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func splitElsewhere(t *testing.T, threshold, holders, keys int) *deployment {
	if _, err := os.Stat("../noble/node_modules"); err != nil {
		t.Skip("run `npm ci` in test/noble first")
	}
	const perProcess = 2000
	d := &deployment{t: t, shares: make([][]byte, holders), carried: t.TempDir()}
	var dirs []string
	var splits errgroup.Group
	splits.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < keys; first += perProcess {
		dirs = append(dirs, t.TempDir())
		numbers := strings.Fields(fmt.Sprintln(threshold, holders, first, min(perProcess, keys-first)))
		cmd := exec.CommandContext(t.Context(), "node", append([]string{"../noble/split.js", dirs[len(dirs)-1]}, numbers...)...)
		cmd.Stderr = t.Output()
		splits.Go(cmd.Run)
	}
	d.must(splits.Wait())
	joined := func(name string) (all []byte) {
		for _, dir := range dirs {
			part, err := os.ReadFile(filepath.Join(dir, name))
			d.must(err)
			all = append(all, part...)
		}
		return all
	}
	for i := range d.shares {
		d.shares[i] = joined(fmt.Sprintf("holder%d.jsonl", i+1))
	}
	d.whole = joined("whole")
	return d
}

// command runs as the cluster's client, which checks the parties' vouchers.
func (d *deployment) command(to *dev.Layout, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(d.t.Context(), testcluster.Binary(d.t), args...)
	cmd.Env = []string{
		"ONCESIG_URL=" + to.Coordinators[0].URL() + "," + to.Coordinators[1].URL(),
		"ONCESIG_CLIENT=" + to.ClientPath(), "ONCESIG_MANIFEST=" + to.ManifestPath(),
		testcluster.PatientCommands, "GORACE=atexit_sleep_ms=0",
	}
	return cmd
}

func (d *deployment) run(cmd *exec.Cmd) (string, error) {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	d.printed += string(out) + stderr.String()
	if err != nil {
		err = fmt.Errorf("%q: %w\n%s", cmd.Args[1:], err, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

// deal has some holders deal in turn, and returns the import's ID and their files.
func (d *deployment) deal(to *dev.Layout, group, dealers string) (id string, files []string) {
	for name := range strings.SplitSeq(dealers, ",") {
		files = append(files, filepath.Join(d.carried, name+".dealing"))
		cmd := d.command(to, "keys", "deal", "-", "--manifest", to.ManifestPath(), "--cluster", fmt.Sprintf("%x", to.Cluster.Manifest.Cluster().ID),
			"--group", group, "--dealers", dealers, "--out", files[len(files)-1])
		cmd.Stdin = bytes.NewReader(d.shares[name[0]-'1'])
		printed, err := d.run(cmd)
		d.must(err)
		id = cmp.Or(id, printed)
		if printed != id {
			d.t.Fatalf("the holders print the IDs %s and %s", id, printed)
		}
	}
	return id, files
}

func (d *deployment) allow(to *dev.Layout, group, id string, files []string) {
	for p := range to.Cluster.Manifest.Cluster().Everyone().All() {
		_, err := d.run(d.command(to, "policy", "allow-import", group, id,
			"--manifest", to.ManifestPath(), "--admin-key", to.AdminPath(p), "--policy", to.PolicyPath(p)))
		d.must(err)
	}
	for deadline := time.Now().Add(testcluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		_, err := d.run(d.importing(to, append([]string{"--dry-run"}, files...)))
		if err == nil || !strings.Contains(err.Error(), "does not allow") || time.Now().After(deadline) {
			d.must(err)
			return
		}
	}
}

func (d *deployment) importing(to *dev.Layout, args []string) *exec.Cmd {
	return d.command(to, append([]string{"keys", "import"}, args...)...)
}

func (d *deployment) sharesOf(holder int) []sharefile.Share {
	shares, err := sharefile.Read(bytes.NewReader(d.shares[holder-1]), len(d.whole))
	d.must(err)
	return shares
}

// bringIn imports the keys, and returns them as the other library made them.
func (d *deployment) bringIn(to *dev.Layout, group string, files []string) (keys []client.Key) {
	out, err := d.run(d.importing(to, files))
	d.must(err)
	var lines []string
	for _, share := range d.sharesOf(1) {
		keys = append(keys, client.Key{ID: client.KeyID(share.Key), Group: group, Label: share.Label})
		lines = append(lines, fmt.Sprintf("%v\t%s\t%s", share.Key, group, share.Label))
	}
	slices.Sort(lines)
	if !slices.Equal(slices.Sorted(strings.SplitSeq(out, "\n")), lines) {
		d.t.Fatalf("the import printed other keys:\n%.1000s", out)
	}
	return keys
}

func TestImportedKeysSignAndOutlastABackupAWipeAndASuccession(t *testing.T) {
	c := start(t, testcluster.Options{}).separate()
	count := max(*drillKeys, 400) // more than one lot
	var keys []client.Key
	for _, source := range []struct {
		threshold, holders int
		dealers            string
	}{{4, 7, "7,2,3,5"}, {2, 3, "1,3"}} {
		d := splitElsewhere(t, source.threshold, source.holders, count)
		group := fmt.Sprintf("%d-of-%d", source.threshold, source.holders)
		began := time.Now()
		id, files := d.deal(c.Layout, group, source.dealers)
		t.Logf("%s: the holders dealt %d keys, in turn, in %v", group, count, time.Since(began))
		if _, err := d.run(d.importing(c.Layout, files)); err == nil || !strings.Contains(err.Error(), "allow-import "+group+" "+id) {
			t.Fatalf("before the operators allow it: %v", err)
		}
		d.allow(c.Layout, group, id, files)
		if held := c.Status(c.Party(1)).Keys; held != len(c.Keys)+len(keys) {
			t.Fatalf("a dry run left %d keys", held)
		}
		began = time.Now()
		keys = append(keys, d.bringIn(c.Layout, group, files)...)
		t.Logf("%s: imported in %v", group, time.Since(began))
	}
	keys = append(keys, c.Keys...)
	whole := fmt.Sprintf("%d keys in", len(keys))
	backup := filepath.Join(t.TempDir(), "backup")
	c.backup("export", c.Party(3), backup, whole)

	c.Kill(c.Parties[4:]...)
	c.signs(keys[0])
	c.AwaitSeated(c.Parties[:4]...)
	c.signWithEach(keys)

	for _, p := range c.Parties {
		c.Wipe(p)
	}
	c.backup("restore", c.Party(2), backup, whole)
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	c.awaitKeys(len(keys))
	c.Kill(c.Parties[:3]...)
	c.signs(keys[0])
	c.AwaitSeated(c.Parties[3:]...)
	c.signWithEach(keys)

	next := c.successor(testcluster.Options{Plan: dev.Plan{Threshold: 3, Parties: 5}})
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	for _, via := range c.Coordinators {
		next.awaitMove(c.Client(via))
	}
	c.Kill(c.Parties...)
	c.signWithEach(keys)
}

func (c *cluster) awaitKeys(count int) {
	c.t.Helper()
	for _, p := range c.Parties {
		c.Await(func() error {
			if held := c.Status(p).Keys; held != count {
				return fmt.Errorf("%s has %d keys, want %d", p.Name, held, count)
			}
			return nil
		})
	}
}

func TestAnImportThatIsKilledUnderLoadCanBeRepeated(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Cells: 2}})
	d := splitElsewhere(t, 2, 3, *drillKeys)
	id, files := d.deal(c.Layout, "old", "1,2")
	d.allow(c.Layout, "old", id, files)
	load := c.startLoad()
	doomed := d.importing(c.Layout, files)
	c.Must(doomed.Start())
	c.Await(func() error {
		if c.Status(c.Party(1)).Keys < *drillKeys/4 {
			return errors.New("the import has not got far")
		}
		return nil
	})
	_ = doomed.Process.Kill() // a small import may have ended
	c.Restart(c.Party(4))
	t.Logf("the command ended with %v, and party 1 had %d keys", doomed.Wait(), c.Status(c.Party(1)).Keys)
	keys := d.bringIn(c.Layout, "old", files)
	load.advance()
	c.awaitKeys(len(keys) + len(c.Keys))
	c.signWithEach(keys)
}

func TestTheCommandFinishesAFailedImportAndJudgesAllOfItAgainstACap(t *testing.T) {
	c := start(t, twoOfThree(1))
	const count = 1100 // more than one lot
	d := splitElsewhere(t, 2, 3, count)
	id, files := d.deal(c.Layout, "old", "1,2")
	d.allow(c.Layout, "old", id, files)
	limit := func(keys int) {
		c.does("policy", "limit", "dev", "--keys", fmt.Sprint(len(c.Keys)+keys),
			"--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(2), "--policy", c.PolicyPath(2))
	}
	importing := append([]string{"keys", "import"}, files...)
	dryRun := slices.Concat(importing, []string{"--dry-run"})
	limit(count - 1)
	c.awaitOutput(false, fmt.Sprintf("would make %d more", count), 1, dryRun...)
	c.refuses("Nothing was imported", importing...)
	limit(count)
	c.awaitOutput(true, "every party accepts", 1, dryRun...)

	pending := filepath.Join(c.Party(1).DataDir, "keys", "pending")
	c.Stop(c.Party(1))
	c.Must(os.RemoveAll(pending))
	c.Start(c.Party(1))
	c.AwaitReady(c.Party(1))
	c.Must(errors.Join(os.RemoveAll(pending), os.WriteFile(pending, nil, 0o600)))
	c.Await(func() error {
		_, _ = c.Run(slices.Concat(importing, []string{"--timeout", "5s"})...)
		if out, _ := c.Run(slices.Concat(dryRun, []string{"--timeout", "2s"})...); !strings.Contains(out, "cannot write") {
			return fmt.Errorf("party 1 has not failed to store a lot: %s", out)
		}
		return nil
	})
	c.Must(os.Remove(pending))
	c.awaitOutput(false, "is unfinished", 1, dryRun...)
	d.bringIn(c.Layout, "old", files)
	d.bringIn(c.Layout, "old", files) // with the cap full
	c.awaitKeys(count + len(c.Keys))
}

func TestAnImportShowsNoKeyOrShareOnAnyLinkDiskOrLog(t *testing.T) {
	t.Parallel()
	d := splitElsewhere(t, 4, 7, *drillKeys/5)
	w, err := workload.Load("../../workloads/ci.json")
	d.must(err)
	w.Faults = nil
	scratch, err := rig.NewScratch("")
	d.must(err)
	defer scratch.Close()
	s, err := stage.New(stage.Config{Workload: w, Scratch: scratch, Binary: testcluster.Binary(t), Cells: 1})
	d.must(err)
	defer s.Close()
	scanner, err := leaks.New(filepath.Join(t.TempDir(), "traffic"))
	d.must(err)
	s.Watch.Leaks = scanner
	ctx, err := s.Start(t.Context())
	d.must(err)
	d.must(s.AwaitReady(ctx))

	id, files := d.deal(s.Layout, "old", "1,2,3,4")
	d.allow(s.Layout, "old", id, files)
	keys := d.bringIn(s.Layout, "old", files)
	s.Stop()

	party := s.Layout.Parties[0]
	transcripts, err := keyring.Transcripts(s.Layout.Cluster, party.Peer, party.DataDir, len(keys))
	d.must(err)
	secrets, err := keyring.Secrets(s.Layout.Cluster, transcripts)
	d.must(err)
	for key := range slices.Chunk(d.whole, len(leaks.Secret{}.Bytes)) {
		secrets = append(secrets, leaks.Secret{Bytes: [32]byte(key), Kind: leaks.WholeKey})
	}
	for holder := range d.shares {
		for _, share := range d.sharesOf(holder + 1) {
			secret := curve.Scalar(share.Secret.Scalar(ec.Ed25519))
			secrets = append(secrets, leaks.Secret{Bytes: [32]byte(secret.Bytes()), Kind: leaks.KeyShare})
		}
	}
	d.must(scanner.Learn(secrets))
	for _, dir := range append(s.Disks(), d.carried) {
		d.must(scanner.Disk(dir))
	}
	for _, path := range s.Logs() {
		d.must(scanner.Log(path))
	}
	scanner.Text([]byte(d.printed), "the commands' output")
	const dealtBytes = 7 * 4 * 500 // each party gets four dealings of a key
	result := scanner.Result()
	t.Logf("%+v", result)
	if result.Found > 0 || result.TrafficBytes < int64(len(keys)*dealtBytes) {
		t.Error("a secret was found, or the dealings were not seen")
	}
	scanner.Text(d.shares[0], "a holder's own file")
	if scanner.Result().Found == 0 {
		t.Error("the search misses shares that lie in the clear")
	}
}

// The packages have the fields that frost-ed25519 gives them in JSON, with values from @noble/curves.
func TestTheManualConvertsZcashKeyPackages(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("install jq first")
	}
	d := splitElsewhere(t, 2, 3, 2)
	page, err := manual.Read("../../docs/operate/moving-keys.md#importing-keys")
	d.must(err)
	const pack = `
		header='{header: {version: 0, ciphersuite: "FROST-ED25519-SHA512-v1"}}'
		while read -r line; do
			name=$(jq -r '.["label"]' <<<"$line")
			jq "$header"' + {identifier, signing_share, verifying_share: .verifying_shares[.identifier], verifying_key, min_signers}' <<<"$line" >"$name.key.json"
			jq "$header"' + {verifying_shares, verifying_key}' <<<"$line" >"$name.public.json"
		done
	`
	convert := regexp.MustCompile("(?s)for file in [^`]*").FindString(page)
	cmd := exec.CommandContext(t.Context(), "bash", "-euc", pack+convert+"cat shares.jsonl")
	cmd.Dir = t.TempDir()
	cmd.Stdin = bytes.NewReader(d.shares[1])
	got, err := d.run(cmd)
	if err != nil || got+"\n" != string(d.shares[1]) {
		t.Errorf("got %v:\n%s", err, got)
	}
}

func TestAWithdrawnImportSignsInNoCell(t *testing.T) {
	c := start(t, twoOfThree(2))
	d := splitElsewhere(t, 2, 3, 1)
	id, files := d.deal(c.Layout, "default", "1,2")
	d.allow(c.Layout, "default", id, files)
	first, second := c.Parties[:3], c.Parties[3:]
	key := client.Key{ID: client.KeyID(d.sharesOf(1)[0].Key)}
	c.awaitOutput(true, "made", 1, "keys", "create", "made") // so each party counts on its twin
	c.Signal(syscall.SIGSTOP, second...)
	importing := d.importing(c.Layout, files)
	c.Must(importing.Start())
	c.Await(func() error {
		if slices.ContainsFunc(first, func(p *dev.Node) bool { return c.Status(p).Keys < len(c.Keys)+2 }) {
			return errors.New("the import has no certificate")
		}
		return nil
	})
	_ = importing.Process.Kill() // it may have given up
	if importing.Wait() == nil {
		t.Fatal("the import ends without the second cell")
	}
	c.Kill(second...)
	for _, p := range first {
		was := c.Status(p).PolicyVersion
		c.does("policy", "allow-import", "default", id, "--withdraw",
			"--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(p.Peer.Party), "--policy", c.PolicyPath(p.Peer.Party))
		c.Await(func() error {
			if c.Status(p).PolicyVersion == was {
				return errors.New("it has its old policy")
			}
			return nil
		})
	}
	c.Start(second...)
	c.awaitKeys(len(c.Keys) + 2)
	for _, away := range [][]*dev.Node{second, first} {
		c.Stop(away...)
		c.neverSigns(c.api, key.ID)
		c.Start(away...)
		c.AwaitReady(away...)
	}
	d.allow(c.Layout, "default", id, files)
	c.signs(d.bringIn(c.Layout, "default", files)[0])
}
