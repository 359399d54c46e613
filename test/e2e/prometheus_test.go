package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

const deploy = "../../deploy/"

const traceparent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"

func tool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	return path
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// startPrometheus runs the shipped configuration at a faster pace, and returns
// a check that a query has a result.
func (c *cluster) startPrometheus(binary string) func(query string) func() error {
	var targets []string
	for _, n := range c.Nodes() {
		targets = append(targets, n.Admin)
	}
	dir, address := c.t.TempDir(), fmt.Sprint("127.0.0.1:", testcluster.Ports(c.t))
	config := strings.NewReplacer("127.0.0.1:7401", strings.Join(targets, `", "`), "5s", "1s").Replace(read(c.t, deploy+"prometheus.yml"))
	c.Must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	c.Must(os.WriteFile(filepath.Join(dir, "alerts.yml"), []byte(read(c.t, deploy+"alerts.yml")), 0o600))
	launch(c.t, binary, "--log.level=warn", "--config.file="+dir+"/prometheus.yml", "--storage.tsdb.path="+dir+"/data", "--web.listen-address="+address)
	return func(query string) func() error {
		return func() error {
			response, err := web.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			var body struct {
				Error string
				Data  struct{ Result []json.RawMessage }
			}
			if err := json.NewDecoder(response.Body).Decode(&body); err != nil || len(body.Data.Result) > 0 {
				return err
			}
			return fmt.Errorf("no result for %s %s", query, body.Error)
		}
	}
}

func TestPrometheusScrapesAndAlerts(t *testing.T) {
	binary := tool(t, "prometheus")
	c := start(t, testcluster.Options{})
	holds := c.startPrometheus(binary)
	old, load := c.Snapshot(c.Party(1)), c.startLoad()
	c.Await(holds("sum(up) == 9 and sum(oncesig_parties_missing) == 0 and count(rate(oncesig_party_shares_total[5s])) == 7"))
	c.Await(holds(`absent(ALERTS{alertstate="firing"})`))
	c.does("keys", "list")
	c.Await(holds(`oncesig_coordinator_other_call_seconds_sum{method="ListKeys"} > 0`))

	// Only an export that was compared with the cluster, or is of the regular series, and is on another device, ends a party's alert.
	late := `count(ALERTS{alertname=~"Oncesig(AuditExport|Backup)Late"%s})`
	c.Await(holds(fmt.Sprintf(late+" == 14", "")))
	c.does("backup", "export", "--config", c.Party(3).Config, "--offline", testcluster.Elsewhere(t))
	c.does("audit", "export", "--config", c.Party(3).Config, "--out", testcluster.Elsewhere(t)+"/once")
	c.does("audit", "export", "--config", c.Party(3).Config, "--dir", testcluster.Elsewhere(t))
	c.does("audit", "export", "--config", c.Party(3).Config, "--dir", t.TempDir(), "--regular")
	c.awaitOutput(true, "own device", 1, "backup", "export", "--config", c.Party(3).Config, t.TempDir())
	c.awaitOutput(true, "that is all", 1, "backup", "export", "--config", c.Party(2).Config, testcluster.Elsewhere(t))
	c.does("audit", "export", "--config", c.Party(2).Config, "--dir", testcluster.Elsewhere(t), "--regular")
	c.Await(holds(fmt.Sprintf(late+" == 12 and "+late+" == 2", "", `, party="3"`)))

	c.Kill(c.Parties[4:]...)
	c.signs(c.Keys[0])
	load.stop()
	c.Restore(c.Party(1), old)
	c.Start(c.Party(1))
	c.Await(holds(`ALERTS{alertname="OncesigRolledBack", alertstate="firing", peer="1"}`))
	for _, alert := range []string{"NodeDown", "PartiesMissing", "NoPartyToSpare", "ReserveAtRisk"} {
		c.Await(holds(`ALERTS{alertname="Oncesig` + alert + `"}`))
	}

	// Every metric that a rule names exists, and every panel has something to draw,
	// with the labels that its legend names.
	for _, name := range regexp.MustCompile(`oncesig_\w+`).FindAllString(read(t, deploy+"alerts.yml"), -1) {
		c.Await(holds(name))
	}
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	c.Must(json.Unmarshal([]byte(read(t, deploy+"grafana.json")), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Error("the dashboard has no panel")
	}
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 {
			t.Error("a panel has no query")
		}
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")
			// A quantile of no requests is NaN, which draws nothing.
			c.Await(holds("(" + query + ") > -Inf"))
			for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				c.Await(holds(fmt.Sprintf(`(%s) unless on (%s) vector(1)`, query, label[1])))
			}
		}
	}
}

// The lock stands in for a slow database. It is held for a set time, but the test needs only some job to be late and signed.
func TestASlowOrLostJobStoreRaisesAnAlert(t *testing.T) {
	binary := tool(t, "prometheus")
	c := start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	holds, gateway, sent := c.startPrometheus(binary), c.Client(c.Coordinators[0]).GatewayJobs(""), 0
	logged := regexp.MustCompile(`slow call.*late-\d.*bind;dur=\d{3}.*` + traceparent)
	c.Await(func() error {
		file, err := os.Open(c.Jobs.File)
		c.Must(err)
		c.Must(syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
		time.AfterFunc(350*time.Millisecond, func() { _ = file.Close() })
		sent++
		_, err = gateway.Sign(client.WithTraceparent(t.Context(), traceparent), client.Job{ID: fmt.Sprint("late-", sent), Key: c.Keys[0].ID})
		c.Must(err)
		if log := testcluster.LogWithoutHoldUps(c.Coordinators[0]); !logged.MatchString(log) {
			return fmt.Errorf("the log has no slow call:\n%s", log)
		}
		return errors.Join(holds(`ALERTS{alertname="OncesigSlowSigning"}`)(), holds(`oncesig_coordinator_stage_seconds_sum{stage="bind"} > 0.25`)())
	})

	c.Must(os.Rename(c.Jobs.File, c.Jobs.File+".away"))
	c.Await(holds(`ALERTS{alertname="OncesigJobsFail"}`))
	c.awaitOutput(false, "JOBS FAIL at this gateway: the job store is failing", 1, "status")
	if out, _ := c.Run("status"); strings.Contains(out, "can sign") {
		t.Errorf("status says %s", out)
	}
	c.Must(os.Rename(c.Jobs.File+".away", c.Jobs.File))
	c.awaitOutput(true, "Cell 0 can sign", 1, "status")
}

func TestAlertRules(t *testing.T) {
	if out, err := exec.Command(tool(t, "promtool"), "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestEveryAlertHasARunbookEntry(t *testing.T) {
	rules, runbook := read(t, deploy+"alerts.yml"), strings.ToLower(read(t, "../../docs/runbook.md"))
	anchors := regexp.MustCompile(`runbook\.md#(\S+)`).FindAllStringSubmatch(rules, -1)
	if alerts := strings.Count(rules, "- alert:"); len(anchors) != alerts {
		t.Errorf("%d alerts have %d links", alerts, len(anchors))
	}
	for _, anchor := range anchors {
		if !strings.Contains(runbook, "\n## "+strings.ReplaceAll(anchor[1], "-", " ")+"\n") {
			t.Errorf("the runbook has no entry %s", anchor[1])
		}
	}
}
