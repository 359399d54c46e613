package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// find runs `audit find`, and returns some columns of each row.
func (c *cluster) find(exports []string, columns string, flags ...string) (found []string) {
	c.t.Helper()
	out, err := c.Run(slices.Concat([]string{"audit", "find", "--format", "csv", "--manifest", c.ManifestPath()}, flags, exports)...)
	c.Must(err)
	remarks := regexp.MustCompile(`^(nothing in these exports matches\n)?(this lacks .*\n)?cell 0's exports may lack what happened after \S+\n`)
	table, err := csv.NewReader(strings.NewReader(remarks.ReplaceAllString(out, ""))).ReadAll()
	c.Must(err)
	for _, row := range table[1:] {
		var cells []string
		for column := range strings.FieldsSeq(columns) {
			cells = append(cells, row[slices.Index(table[0], column)])
		}
		found = append(found, strings.Join(cells, " "))
	}
	slices.Sort(found)
	return found
}

func TestAnAuditFindsWhoSignedAndWhatBefellAKey(t *testing.T) {
	c := start(t, testcluster.Options{})
	signer := c.Cluster.Cluster.Client.ID().String()
	old := splitElsewhere(t, 2, 3, 1)
	importID, files := old.deal(c.Layout, "old", "1,2")
	old.allow(c.Layout, "old", importID, files)
	key := old.bringIn(c.Layout, "old", files)[0].ID
	address, err := client.Ed25519.Derive(key, "a/b")
	c.Must(err)
	load := c.startLoad()
	id := string(c.newID(c.api))
	_, err = c.Run("sign", "--key", key.String(), "--path", "a/b", "--request-id", id, "-m", "pay")
	c.Must(err)
	load.stop()
	_, err = c.Run("policy", "disable-key", key.String(), "--offline", "--manifest", c.ManifestPath(), "--admin-key", c.AdminPath(3), "--policy", c.PolicyPath(3))
	c.Must(err)
	c.Await(func() error {
		const want = "{1,2,3,4,5,6,7} version 3 of party 3's policy is in force"
		if got := c.find(c.exportAll(), "parties detail", "--events"); !slices.Contains(got, want) {
			return fmt.Errorf("the events are %q", got)
		}
		return nil
	})
	c.Stop(c.Parties...)
	exports := c.exportAll()

	expect := func(got []string, want ...string) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, flags := range [][]string{{"--key", address.String()}, {"--key", key.String(), "--since", "1h"}, {"-m", "pay", "--client", signer}, {"--request-id", id}} {
		expect(c.find(exports, "state client address request_id", flags...), fmt.Sprint("signed ", signer, " ", address, " ", id))
	}
	expect(c.find(exports, "state", "--until", "2020-01-31 14:05"))
	for _, without := range []int{1, 2} {
		out, err := c.Run(append([]string{"audit", "find", "--manifest", c.ManifestPath(), "-m", "pay"}, exports[without:]...)...)
		if (err != nil) != (without == 2) {
			t.Errorf("without %d parties it gives %v: %s", without, err, out)
		}
	}
	signed := int64(1)
	for i := range load.signed {
		signed += load.signed[i].Load()
	}
	expect(c.find(exports, "state"), slices.Repeat([]string{"signed"}, int(signed))...)

	expect(c.find(exports, "event parties client label detail", "--events", "--key", key.String()),
		"import {1,2,3,4,5,6,7} "+signer+" old-0 ", "policy {3}   version 3 of party 3's policy has: disabled")
	expect(c.find(exports, "event parties group label", "--events", "--key", c.Keys[0].ID.String()), "create {1,2,3,4,5,6,7} default key-1")

	c.awaitOutput(true, "lacks any disabling of a child", 1, append([]string{"audit", "find", "--manifest", c.ManifestPath(), "--events", "--key", key.String()}, exports...)...)

	// A restart is no change of policy.
	before := c.auditReport(exports[0]).Parties[0].Groups
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	c.Stop(c.Parties...)
	if after := c.auditReport(c.export(c.Party(1))).Parties[0].Groups; after != before {
		t.Errorf("the journal went from %d groups to %d", before, after)
	}
}

func TestASearchFailsAfterTwoDisksGoBackToAfterTheirLastExports(t *testing.T) {
	c := start(t, testcluster.Options{})
	exports, restored := c.exportAll(), c.Parties[:2]
	old := []testcluster.Snapshot{c.Snapshot(restored[0]), c.Snapshot(restored[1])}
	c.signsWith(1, 2, 3, 4)
	c.Await(func() error {
		if c.Status(restored[0]).JournalLength == 0 || c.Status(restored[1]).JournalLength == 0 {
			return errors.New("the claim is not synced")
		}
		return nil
	})
	c.signsWith(1, 2, 5, 6) // which have then had a beat with that length
	c.Restore(restored[0], old[0])
	c.Start(restored[0])
	c.AwaitReady(restored[0])
	c.Restore(restored[1], old[1])
	exports = append(exports, c.exportAll()...) // as the timer may, before the party has started
	c.Start(restored[1])
	c.Await(func() error {
		out, err := c.Run(slices.Concat([]string{"audit", "find", "--manifest", c.ManifestPath()}, exports, c.exportAll())...)
		if err == nil || !strings.Contains(out, "uncovered: cell 0 party 1: neither its exports nor party 2's") {
			return fmt.Errorf("it says %s", out)
		}
		return nil
	})
}
