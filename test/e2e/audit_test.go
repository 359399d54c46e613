package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// export runs `audit export` for a party and returns the file.
func (c *cluster) export(n *dev.Node, flags ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), n.Name+".jsonl")
	_, err := c.Run(append([]string{"audit", "export", "--config", n.Config, "--out", path}, flags...)...)
	c.Must(err)
	return path
}

// exportAll exports every party, from where its file in after ends if there is one.
func (c *cluster) exportAll(after ...string) (paths []string) {
	c.t.Helper()
	for i, n := range c.Parties {
		if after == nil {
			paths = append(paths, c.export(n))
		} else {
			paths = append(paths, c.export(n, "--after", after[i]))
		}
	}
	return paths
}

// auditReport runs `audit verify`.
func (c *cluster) auditReport(exports ...string) (report verdict.Report) {
	c.t.Helper()
	out, failed := c.Run(slices.Concat([]string{"audit", "verify", "--json", "--manifest", c.ManifestPath()}, exports)...)
	if err := json.NewDecoder(strings.NewReader(out)).Decode(&report); err != nil || (failed != nil) != (len(report.Findings) > 0 || verdict.Gaps(report.Unproven) != nil) {
		c.t.Fatalf("audit verify: %v, %v\n%s", failed, err, out)
	}
	return report
}

// audit returns each kind and party of finding once, as "branched:1".
func (c *cluster) audit(exports ...[]string) (findings []string) {
	c.t.Helper()
	for _, f := range c.auditReport(slices.Concat(exports...)...).Findings {
		findings = append(findings, fmt.Sprintf("%s:%d", f.Kind, f.Party))
	}
	slices.Sort(findings)
	return slices.Compact(findings)
}

func (c *cluster) expectFindings(got []string, want ...string) {
	c.t.Helper()
	if !slices.Equal(got, want) {
		c.t.Errorf("the audit found %q, want %q", got, want)
	}
}

// signsWith has the given four parties sign a few times, with the others stopped meanwhile.
func (c *cluster) signsWith(signers ...int) (last reply) {
	c.t.Helper()
	var others []*dev.Node
	for i, n := range c.Parties {
		if !slices.Contains(signers, i+1) {
			others = append(others, n)
		}
	}
	c.Stop(others...)
	for range 5 {
		last = c.signs(c.Keys[0])
	}
	c.Start(others...)
	c.AwaitReady(others...)
	return last
}

func TestAuditOfCrashesUnderLoadFindsNothing(t *testing.T) {
	c := start(t, testcluster.Options{})
	load := c.startLoad()
	rounds := [][]string{c.exportAll()}
	for _, crashed := range [][]*dev.Node{c.Parties[:3], c.Parties[3:6]} {
		c.Kill(crashed...)
		load.advance()
		rounds = append(rounds, c.exportAll(rounds[len(rounds)-1]...))
		c.Start(crashed...)
		c.AwaitReady(crashed...)
		c.settle()
		load.advance()
	}
	load.stop()
	last := c.signs(c.Keys[0])
	c.Stop(c.Parties...)
	final := c.exportAll(rounds[len(rounds)-1]...)

	out, err := c.Run(slices.Concat([]string{"audit", "verify", "--strict", "--manifest", c.ManifestPath()}, slices.Concat(rounds...), final)...)
	if c.Must(err); !strings.Contains(out, "No findings, and every chain is whole") {
		t.Error(out)
	}
	if out, err := c.Run(slices.Concat([]string{"audit", "verify", "--strict", "--manifest", c.ManifestPath()}, rounds[0], final)...); err == nil || !strings.Contains(out, "unproven gap") {
		t.Errorf("leaving exports out went unnoticed:\n%s", out)
	}
	released := fmt.Appendf(nil, `{"request":{"share":"released","client":"%s","request_id":"%s","key":"%s"`, c.Cluster.Cluster.Client.ID(), last.RequestID, c.Keys[0].ID)
	signers := 0
	for _, path := range final {
		text, err := os.ReadFile(path)
		c.Must(err)
		signers += min(bytes.Count(text, released), 1)
	}
	if signers < 4 {
		t.Errorf("%d exports have %s", signers, released)
	}
}

func TestScheduledExportsMakeOneChain(t *testing.T) {
	c, dir := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "audit")
	exported := 0
	exportAll := func() {
		for _, n := range c.Parties {
			out, err := c.Run("audit", "export", "--config", n.Config, "--dir", dir)
			c.Must(err)
			var claims int
			_, err = fmt.Sscanf(out, "exported %d claims", &claims)
			c.Must(err)
			exported += claims
		}
	}
	load := c.startLoad()
	for range 4 {
		exportAll()
		load.advance()
	}
	load.stop()
	c.Stop(c.Parties...)
	exportAll()
	before := exported
	if exportAll(); exported-before > before/4 {
		t.Errorf("with nothing new, %d of %d claims were exported again", exported-before, before)
	}
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	if c.Must(err); len(files) != 6*len(c.Parties) {
		t.Errorf("six rounds left %q", files)
	}
	verify := []string{"audit", "verify", "--strict", "--manifest", c.ManifestPath(), filepath.Dir(dir)}
	_, err = c.Run(verify...)
	c.Must(err)
	c.Must(os.Truncate(files[len(files)-1], 10))
	if out, _ := c.Run(verify...); !strings.Contains(out, "bad-export") {
		t.Errorf("a damaged file in the directory went unnoticed:\n%s", out)
	}
}

func TestStalledExportHoldsUpNothing(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.Stop(c.Parties[4:]...)
	c.AwaitSeated(c.Parties[:4]...) // a stamp that was opened meanwhile lacks any party that was held up
	load := c.startLoad()
	for range 4 { // until the export is more than a pipe holds
		load.advance()
	}
	cmd := exec.CommandContext(t.Context(), testcluster.Binary(t), "audit", "export", "--config", c.Party(1).Config, "--out", "-")
	pipe, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	var export bytes.Buffer
	first := make([]byte, 1)
	_, err = pipe.Read(first)
	c.Must(err)
	load.advance()
	load.advance()

	export.Write(first)
	_, err = export.ReadFrom(pipe)
	c.Must(err)
	c.Must(cmd.Wait())
	if _, err := audit.ReadCursor(bytes.NewReader(export.Bytes()), c.Cluster.Cluster.Manifest); err != nil || export.Len() < 128<<10 {
		t.Errorf("an export of %d bytes: %v", export.Len(), err)
	}
}

func TestAuditCatchesOneRestoredPartyWithoutEarlierExports(t *testing.T) {
	c := start(t, testcluster.Options{})
	old := c.Snapshot(c.Party(1))
	c.signsWith(1, 2, 3, 4)
	c.Restore(c.Party(1), old)
	c.Start(c.Party(1))
	c.signsWith(1, 5, 6, 7)
	c.Stop(c.Parties...)
	c.expectFindings(c.audit(c.exportAll()), "disowned-claim:1")
}

func TestAuditCatchesAllSevenRestored(t *testing.T) {
	c := start(t, testcluster.Options{})
	var old []testcluster.Snapshot
	for _, n := range c.Parties {
		old = append(old, c.Snapshot(n))
	}
	everyoneSigns := func() {
		c.signsWith(1, 2, 3, 4)
		c.signsWith(4, 5, 6, 7)
		c.Stop(c.Parties...)
	}
	each := func(kind verdict.Kind) (want []string) {
		for p := range 7 {
			want = append(want, fmt.Sprintf("%s:%d", kind, p+1))
		}
		return want
	}
	everyoneSigns()
	before := c.exportAll()
	for i, n := range c.Parties {
		c.Restore(n, old[i])
	}
	c.expectFindings(c.audit(before, c.exportAll()), each(verdict.RolledBack)...)

	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	everyoneSigns()
	// A new history may also be shorter than the old one.
	found := slices.DeleteFunc(c.audit(before, c.exportAll(before...)), func(f string) bool { return strings.HasPrefix(f, string(verdict.RolledBack)) })
	c.expectFindings(found, each(verdict.Branched)...)
}

// Coordinator 1 reaches party 1, and coordinator 2 its clone.
func TestAuditCatchesAFork(t *testing.T) {
	port := testcluster.Ports(t)
	address, admin := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	c := startUnseated(t, testcluster.Options{Plan: dev.Plan{Coordinator: func(n *dev.Node, cfg *config.Coordinator) {
		if n.Peer.Coordinator == 2 {
			cfg.Routes = []config.Route{{Party: 1, Address: address}}
		}
	}}})
	clone := c.Fork(c.Party(1), "p1b", address, admin)
	c.Start(clone)
	c.awaitAlarm(status.Forked, 1)

	c.Stop(c.Parties[4:]...)
	c.Await(func() error {
		for range 5 {
			for _, via := range c.Coordinators {
				c.Await(func() error { return c.post(via, "", "hello").err() })
			}
		}
		c.export(clone) // as party 1 is next, since only an export with as high a number accuses
		return c.cloneIsOnRecord()
	})
	c.Stop(append(c.Parties[:4:4], clone)...)
	exports := c.exportAll()
	c.expectFindings(c.audit(exports), "disowned-claim:1")
	late, want := c.export(clone), []string{"branched:1"}
	if c.groupsIn(late) < c.groupsIn(exports[0]) { // the later export is also the shorter
		want = append(want, "rolled-back:1")
	}
	c.expectFindings(c.audit(exports, []string{late}), want...)
}

// cloneIsOnRecord fails until party 2 has a synced receipt from party 1's clone, for a place that party 1 has filled too.
// A disk that is slower than its peers' gives only unsynced receipts, which bind it to nothing (rule 10).
func (c *cluster) cloneIsOnRecord() error {
	c.t.Helper()
	original, err := os.ReadFile(c.export(c.Party(1)))
	c.Must(err)
	witness, err := os.ReadFile(c.export(c.Party(2)))
	c.Must(err)
	places := bytes.Count(original, []byte("\n"+`{"claim":`))
	for text := range bytes.Lines(witness) {
		var line struct {
			Release struct {
				Claim   string
				Items   string `json:"item_bits"`
				Lengths [1]int `json:"signers_lengths"`
			}
		}
		c.Must(json.Unmarshal(text, &line))
		r := line.Release
		if place := r.Lengths[0]; 0 < place && place <= places && strings.Trim(r.Items, "0") != "" && !bytes.Contains(original, []byte(r.Claim)) {
			return nil
		}
	}
	return fmt.Errorf("the clone has given no synced receipt for any of %d places", places)
}

// groupsIn is the length of the journal that one export shows.
func (c *cluster) groupsIn(export string) int {
	c.t.Helper()
	report := c.auditReport(export)
	i := slices.IndexFunc(report.Parties, func(p verdict.Coverage) bool { return p.Exports > 0 })
	return report.Parties[i].Groups
}

func TestAnExportFailsOnlyForRecordsThatItKnowsToBeUnexported(t *testing.T) {
	c := start(t, testcluster.Options{})
	saved, unsaved := c.Parties[0], c.Parties[1]
	early := c.export(saved)
	c.signsWith(1, 2, 3, 4)
	c.Stop(saved, unsaved)
	whole := c.export(saved)
	c.Start(saved, unsaved)
	c.AwaitReady(saved, unsaved)
	c.signsWith(1, 2, 3, 4)
	c.Stop(c.Parties...)
	for _, n := range []*dev.Node{saved, unsaved} {
		c.Must(os.Remove(filepath.Join(n.DataDir, journal.Segment{}.Name())))
	}
	expect := func(n *dev.Node, fails bool, says string, flags ...string) {
		t.Helper()
		out, err := c.Run(append([]string{"audit", "export", "--config", n.Config}, flags...)...)
		if (err != nil) != fails || !strings.Contains(out, says) {
			t.Errorf("%s with %q: %v\n%s", n.Name, flags, err, out)
		}
	}
	fresh := func() string { return filepath.Join(t.TempDir(), "export") }
	rest := fresh()
	expect(saved, false, "no longer has its oldest records", "--out", rest)
	expect(saved, false, "no longer has its oldest records", "--out", fresh(), "--data-dir", saved.DataDir)
	expect(saved, false, "", "--out", fresh(), "--after", whole)
	expect(saved, true, "has a gap", "--out", fresh(), "--after", early)
	expect(saved, true, "has a gap", "--dir", fresh())
	c.Must(os.WriteFile(filepath.Join(saved.DataDir, journal.MarkName), append(journal.Mark{Segment: 1}.Text(), "/trial"...), 0o600))
	expect(saved, true, "has a gap", "--dir", fresh(), "--regular")
	expect(unsaved, true, "has a gap", "--out", fresh())
	if alone, both := verdict.Gaps(c.auditReport(rest).Unproven), verdict.Gaps(c.auditReport(whole, rest).Unproven); alone == nil || both != nil {
		t.Errorf("without the earlier export: %v; with it: %v", alone, both)
	}
}
