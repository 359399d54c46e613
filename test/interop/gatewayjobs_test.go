package interop_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// jobCluster has gateways that keep their jobs in PostgreSQL.
type jobCluster struct {
	*testcluster.Cluster
	t *testing.T
}

func (d *database) startGateways(t *testing.T, port int) jobCluster {
	d.admin()
	return jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Postgres: d.address(port)}}), t}
}

func (c jobCluster) job(name string) client.Job {
	return client.Job{ID: name, Key: c.Keys[0].ID, Message: []byte("hi")}
}

func (c jobCluster) sign(gateway int, name string) []byte {
	c.t.Helper()
	signature, err := c.Client(c.Coordinators[gateway]).GatewayJobs("").Sign(c.t.Context(), c.job(name))
	c.Must(err)
	return signature
}

func (c jobCluster) post(path, body string, reply any) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.Coordinators[0].URL()+path, strings.NewReader(body))
	c.Must(err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	c.Must(err)
	defer response.Body.Close()
	c.Must(json.NewDecoder(response.Body).Decode(reply))
}

// refused sends a job until it is refused for a cause, and wants nothing but retry meanwhile.
func (c jobCluster) refused(name, cause string) {
	c.t.Helper()
	c.Await(func() error {
		body := fmt.Sprintf(`{"job":%q,"key":"%s","message":"aGk="}`, name, c.Keys[0].ID)
		var got struct{ Code, Message string }
		c.post("/v1/sign", body, &got)
		if got.Code != "retry" {
			c.t.Fatalf("%s got %+v", name, got)
		}
		if !strings.Contains(got.Message, cause) {
			return errors.New(got.Message)
		}
		return nil
	})
}

func (c jobCluster) shares() (total uint64) {
	for _, n := range c.Parties {
		total += c.Status(n).SharesTotal
	}
	return total
}

// endsAJob is true of the message that stores one signature: it has an array of one value, of 64 bytes.
func endsAJob(sent []byte) bool {
	return bytes.Contains(sent, []byte("\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x40"))
}

func TestAJobOutlastsARollbackOfEveryParty(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	c := d.startGateways(t, postgresPort)
	var disks []testcluster.Snapshot
	for _, n := range c.Parties {
		disks = append(disks, c.Snapshot(n))
	}
	first := c.sign(0, "finished")
	// The parties sign these two, and the store takes neither signature.
	d.execute("ALTER TABLE oncesig_gateway_jobs ADD CONSTRAINT unsigned CHECK (outcome = '') NOT VALID")
	for _, name := range []string{"unfinished", "unwanted"} {
		c.refused(name, "the gateway's log says why")
	}
	d.execute("ALTER TABLE oncesig_gateway_jobs DROP CONSTRAINT unsigned")

	c.Kill(c.Nodes()...)
	d.crash()
	for i, n := range c.Parties {
		c.Restore(n, disks[i])
	}
	c.Start(c.Nodes()...)
	c.AwaitReady(c.Nodes()...) // with no database
	d.start()
	if !bytes.Equal(first, c.sign(0, "finished")) || !bytes.Equal(first, c.sign(1, "finished")) || c.shares() != 0 {
		t.Error("a finished job was signed again")
	}
	if !bytes.Equal(c.sign(1, "unfinished"), c.sign(0, "unfinished")) {
		t.Error("an unfinished job got two signatures")
	}
	jobs := c.Client().GatewayJobs("")
	if end, err := jobs.Cancel(t.Context(), c.job("unwanted")); end.Outcome != client.Withdrawn {
		t.Errorf("a job whose signature is forgotten was cancelled as %+v: %v", end, err)
	}
	if _, err := jobs.Sign(t.Context(), client.Job{ID: "finished", Key: c.Keys[0].ID}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("another message gave %v", err)
	}
}

func TestAnUnsignedJobIsWithdrawnWhileThreeOfItsSeatsAreDown(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	c := d.startGateways(t, postgresPort)
	c.AwaitSeated(c.Parties...)
	// Each job is left with an ID that has seven seats, and was never sent.
	d.execute("ALTER TABLE oncesig_gateway_jobs ADD CONSTRAINT unsigned CHECK (outcome = '') NOT VALID")
	for _, name := range []string{"early", "late", "wanted"} {
		c.refused(name, "the gateway's log says why")
	}
	d.execute("ALTER TABLE oncesig_gateway_jobs DROP CONSTRAINT unsigned")
	d.execute("UPDATE oncesig_gateway_jobs SET request_id = request_id || 'x', checksum = '' WHERE request_id <> ''", sumAgain)

	jobs := c.Client().GatewayJobs("")
	if end, err := jobs.Cancel(t.Context(), c.job("early")); end.Outcome != client.NeverSigned {
		t.Errorf("with every party up, the cancel gave %+v: %v", end, err)
	}
	c.Kill(c.Parties[4:]...)
	if end, err := jobs.Cancel(t.Context(), c.job("late")); end.Outcome != client.Withdrawn {
		t.Errorf("with three down, the cancel gave %+v: %v", end, err)
	}
	c.sign(0, "wanted")
}

func TestACommitWhoseReplyIsLostGivesNoSecondSignature(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	var losesIDs, losesSignatures atomic.Bool
	d.loseReplies(1, func(sent []byte) bool {
		return losesIDs.Load() && bytes.Contains(sent, []byte("payout")) || losesSignatures.Load() && endsAJob(sent)
	})
	c := d.startGateways(t, 1)
	admin := d.admin()
	stored := func(column string) (value []byte) {
		c.Await(func() error {
			c.refused("payout", "job store")
			return admin.QueryRow("SELECT " + column + " FROM oncesig_gateway_jobs WHERE name = 'payout' AND " + column + " <> ''").Scan(&value)
		})
		return value
	}
	losesIDs.Store(true)
	stored("request_id")
	if c.shares() != 0 {
		t.Error("an ID was signed that the gateway did not know to be stored")
	}
	losesSignatures.Store(true)
	losesIDs.Store(false)
	signature := stored("outcome")
	losesSignatures.Store(false)
	for gateway := range c.Coordinators {
		if !bytes.Equal(signature, c.sign(gateway, "payout")) {
			t.Errorf("gateway %d gave another signature than was committed", gateway)
		}
	}
}

func TestAGatewayWithoutItsDatabaseSignsOnlyRequestIDs(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	var frozen atomic.Bool
	d.relay(1, postgresPort, func([]byte) bool { return !frozen.Load() })
	c := d.startGateways(t, 1)
	initialize := func() string {
		id, err := c.Run("jobs", "init", "--postgres", d.address(postgresPort))
		c.Must(err)
		return strings.TrimSpace(id)
	}
	if id := initialize(); id != c.Jobs.ID {
		t.Errorf("the store is %s, and init printed %s", c.Jobs.ID, id)
	}
	d.execute("DROP TABLE oncesig_gateway_jobs")
	c.refused("empty", "jobs.id")
	initialize()
	c.refused("foreign", "jobs.id")
	frozen.Store(true)
	c.refused("frozen", "too slow")
	d.crash()
	c.refused("dead", "job store")
	if c.shares() != 0 {
		t.Error("the parties signed a job")
	}
	_, _, err := c.Client(c.Coordinators[0]).SignFresh(t.Context(), client.Request{Key: c.Keys[0].ID}, nil)
	c.Must(err)
}

func TestAPrunedJobIsRefusedUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}}), t}
	first := c.sign(0, "payout")
	prune := func(age, want string, flags ...string) error {
		out, err := c.Run(append([]string{"jobs", "prune", "--config", c.Coordinators[0].Config, "--namespace", dev.Namespace, "--older-than", age}, flags...)...)
		if !strings.Contains(out, want) {
			return errors.Join(err, fmt.Errorf("pruning at %s printed %q", age, out))
		}
		return nil
	}
	c.Must(errors.Join(prune("90d", "forgot 0 jobs"), prune("0s", "above zero"), prune("6m", "means minutes"), prune("90", "not a duration")))
	if !bytes.Equal(first, c.sign(1, "payout")) {
		t.Error("a young job was forgotten")
	}
	c.Await(func() error { return prune("1s", "forgot 1 jobs") })
	jobs, payout := c.Client().GatewayJobs(""), client.Job{ID: "payout", Key: c.Keys[0].ID}
	_, signErr := jobs.Sign(t.Context(), payout)
	if _, cancelErr := jobs.Cancel(t.Context(), payout); !errors.Is(signErr, client.ErrOutcomeUnknown) || !errors.Is(cancelErr, client.ErrOutcomeUnknown) {
		t.Errorf("a pruned job gave %v, and its cancel %v", signErr, cancelErr)
	}
	if c.Must(prune("1s", "forgot 1 jobs", "--forget")); bytes.Equal(first, c.sign(1, "payout")) {
		t.Error("a forgotten job was remembered")
	}
}

// The parties are asked about these keys in several questions.
func TestABatchOfJobsOverManyKeysRepeatsItself(t *testing.T) {
	t.Parallel()
	c := jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}, Keys: 2*service.MaxReadable + 1}), t}
	var rows []string
	for _, key := range c.Keys {
		rows = append(rows, fmt.Sprintf(`{"job":%q,"label":%[1]q,"path":"child","message":""}`, key.Label))
	}
	sign := func() (got struct{ Results []struct{ Signature string } }) {
		c.Await(func() error {
			c.post("/v1/sign/batch", `{"requests":[`+strings.Join(rows, ",")+`]}`, &got)
			if len(got.Results) != len(rows) || slices.Contains(got.Results, struct{ Signature string }{}) {
				return errors.New("some jobs are not signed")
			}
			return nil
		})
		return got
	}
	first := sign()
	if !slices.Equal(first.Results, sign().Results) {
		t.Error("the repeat got other signatures")
	}
}
