package interop_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// payouts is load on all of a cluster's gateways, and all that they have answered. Its
// workers share names, so that one job is signed, cancelled and looked up at several at once.
type payouts struct {
	jobCluster
	paused sync.RWMutex
	next   atomic.Int64 // the number of the next new job
	first  int64        // the oldest that may be sent again; guarded by paused

	mu      sync.Mutex
	ends    map[int64]string // a message and its signature, or that the job was cancelled
	signed  [3]int           // new signatures, by gateway
	repeats int
}

type payoutReply struct {
	Signature     []byte
	Outcome, Code string
	Message       string // of a refusal
	Refusal       *payoutReply
	Results       []payoutReply
}

func (p *payouts) post(gateway int, path string, body any) (reply payoutReply) {
	text, _ := json.Marshal(body)
	request, _ := http.NewRequest(http.MethodPost, p.Coordinators[gateway].URL()+path, bytes.NewReader(text))
	request.Header.Set("Authorization", "Bearer "+p.Token)
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&reply)
	}
	if err != nil {
		return payoutReply{Code: "retry", Message: err.Error()}
	}
	return reply
}

// send makes one call, and returns the message of its last retry, or nothing if every job was answered.
func (p *payouts) send(gateway int, path, message string, numbers ...int64) (retry string) {
	var requests []any
	for _, number := range numbers {
		requests = append(requests, map[string]any{"job": fmt.Sprint("payout-", number), "key": p.Keys[0].ID.String(), "message": []byte(message)})
	}
	body := requests[0]
	if path == "/v1/sign/batch" {
		body = map[string]any{"requests": requests}
	}
	reply := p.post(gateway, path, body)
	for i, number := range numbers {
		one := reply
		if len(reply.Results) > 0 {
			one = *cmp.Or(reply.Results[i].Refusal, &reply.Results[i])
		}
		if p.note(gateway, number, message, one); one.Code == "retry" {
			retry = one.Message
		}
	}
	return retry
}

func (p *payouts) note(gateway int, number int64, message string, r payoutReply) {
	end := "cancelled"
	if len(r.Signature) > 0 {
		if end = fmt.Sprintf("%s: %x", message, r.Signature); !ed25519.Verify(p.Keys[0].ID[:], []byte(message), r.Signature) {
			p.t.Errorf("job %d got an invalid signature", number)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	was, ended := p.ends[number]
	switch {
	case r.Code == "retry", r.Code == "id_conflict" && !strings.HasPrefix(was, message+":"), r.Code == "not_found":
	case r.Code != "" && r.Code != "cancelled", ended && was != end:
		p.t.Errorf("job %d ended as %q, and gateway %d then gave %+v for %q", number, was, gateway, r, message)
	case ended:
		p.repeats++
	default:
		if p.ends[number] = end; len(r.Signature) > 0 {
			p.signed[gateway]++
		}
	}
}

func (p *payouts) work(random *rand.Rand) {
	p.paused.RLock()
	defer p.paused.RUnlock()
	gateway, message := random.IntN(len(p.Coordinators)), "pay 5"
	if random.IntN(8) == 0 {
		message = "pay 5000"
	}
	numbers, latest := make([]int64, 8), p.next.Add(2)
	for i := range numbers { // of which some are new, and most recent
		numbers[i] = max(p.first, latest-int64(random.ExpFloat64()*float64(int(1)<<i)))
	}
	slices.Sort(numbers)
	path := []string{"/v1/sign/batch", "/v1/sign/batch", "/v1/sign/batch", "/v1/cancel", "/v1/lookup"}[random.IntN(5)]
	if numbers = slices.Compact(numbers); path != "/v1/sign/batch" {
		numbers = numbers[random.IntN(len(numbers)):][:1]
	}
	if p.send(gateway, path, message, numbers...) != "" {
		time.Sleep(20 * time.Millisecond)
	}
}

func startPayouts(c jobCluster) *payouts {
	p := &payouts{jobCluster: c, ends: map[int64]string{}}
	var workers sync.WaitGroup
	for seed := range uint64(6) {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); c.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				p.work(random)
			}
		})
	}
	c.t.Cleanup(workers.Wait)
	return p
}

// awaitSigned waits until each gateway has given the first signatures of so many more jobs.
func (p *payouts) awaitSigned(more int) {
	p.t.Helper()
	p.mu.Lock()
	before := p.signed
	p.mu.Unlock()
	p.Await(func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		for gateway, now := range p.signed {
			if now < before[gateway]+more {
				return fmt.Errorf("gateway %d has signed only %d more", gateway, now-before[gateway])
			}
		}
		return nil
	})
}

// goesOn wants every gateway to sign within five seconds.
func (p *payouts) goesOn(after string) {
	p.t.Helper()
	began := time.Now()
	p.awaitSigned(1)
	took := time.Since(began).Round(time.Millisecond)
	if p.t.Logf("jobs went on %v after %s", took, after); took > 5*time.Second {
		p.t.Error("which is too long")
	}
	p.awaitSigned(20)
}

// resend sends every gateway every job that may still be sent. It waits until each has answered, or says that the store has lost jobs.
func (p *payouts) resend(lost bool) {
	p.t.Helper()
	var all []int64
	for number := range p.next.Load() - p.first {
		all = append(all, p.first+number)
	}
	for gateway := range p.Coordinators {
		for some := range slices.Chunk(all, 128) {
			p.Await(func() error {
				if retry := p.send(gateway, "/v1/sign/batch", "pay 5", some...); lost != strings.Contains(retry, "accept-loss") || !lost && retry != "" {
					return fmt.Errorf("gateway %d says %q", gateway, retry)
				}
				return nil
			})
		}
	}
}

// acceptLoss first stops whatever could send the lost jobs again.
func (p *payouts) acceptLoss() {
	p.t.Helper()
	p.resend(true)
	p.paused.Lock()
	p.first = p.next.Add(1)
	_, err := p.Run("jobs", "accept-loss", "--config", p.Coordinators[0].Config)
	p.paused.Unlock()
	p.Must(err)
	p.goesOn("the loss was accepted")
}

// servers is a primary, and at most one copy of it. They take turns at two ports.
type servers struct {
	*database
	data      string // the primary's
	port      int
	copies    int
	crashCopy func()
}

func (s *servers) otherPort() int { return postgresPort + 1 - s.port }

func (s *servers) copyData() string { return fmt.Sprint("copy", s.copies) }

func (s *servers) copy() {
	s.copyForStandby(s.port)
	s.copies++
	s.must(os.Rename(s.dir+"/standby", s.dir+"/"+s.copyData()))
}

// startCopy takes it for an asynchronous standby, unless it has lost its signal.
func (s *servers) startCopy() {
	s.must(os.WriteFile(s.dir+"/"+s.copyData()+"/postgresql.auto.conf", fmt.Appendf(nil, "primary_conninfo = '%s'\nfsync = off\n", s.address(s.port)), 0o600))
	s.crashCopy = s.launch(s.bin+"/postgres", "-h", "", "-k", s.dir, "-p", fmt.Sprint(s.otherPort()), "-D", s.copyData())
	s.open("postgres", s.otherPort(), "ALTER SYSTEM RESET fsync") // which would have synced a thousand files
	s.await(s.open("postgres", s.otherPort(), "SELECT pg_reload_conf()"), "current_setting('fsync') = 'on'")
}

func (s *servers) awaitCopy() {
	var written string
	s.must(s.open("postgres", s.port, "SELECT").QueryRow("SELECT pg_current_wal_lsn()").Scan(&written))
	s.await(s.open("postgres", s.otherPort(), "SELECT"), "pg_last_wal_replay_lsn() >= '"+written+"'")
}

func (s *servers) promote() { s.open("postgres", s.otherPort(), "SELECT pg_promote()") }

// useCopy ends the primary, if it still runs.
func (s *servers) useCopy() {
	s.crash()
	s.data, s.port, s.crash = s.copyData(), s.otherPort(), s.crashCopy
}

func TestNoJobHasTwoOutcomesWhateverHappensToItsDatabase(t *testing.T) {
	t.Parallel()
	s := &servers{database: startPostgres(t), data: "data", port: postgresPort}
	s.admin()
	notes := map[string][]byte{} // all that a gateway writes
	c := jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{
		Coordinators: 3, Postgres: s.address(postgresPort),
		Coordinator: func(n *dev.Node, cfg *config.Coordinator) {
			notes[cfg.KeysNote()] = nil
			ports := map[bool]string{false: "5432,1", true: "1,5432"}[n.Peer.Coordinator == 3]
			cfg.Jobs.Postgres += fmt.Sprintf(" host=%[1]s,%[1]s port=%s application_name=%s", s.dir, ports, n.Name)
		},
	}}), t}
	p := startPayouts(c)
	p.awaitSigned(20)

	s.crash()
	s.crash = s.startAt(s.data, "", s.port)
	p.goesOn("a crash of the database")

	t.Log("the store and the gateways go back to a snapshot, while all seven parties are killed")
	s.copy()
	s.must(os.Remove(s.dir + "/" + s.copyData() + "/standby.signal"))
	for path := range notes {
		notes[path], _ = os.ReadFile(path) // one that has made no key may have none
	}
	p.awaitSigned(20)
	c.Kill(c.Nodes()...)
	s.crash()
	for path, text := range notes {
		if os.Remove(path); text != nil {
			c.Must(os.WriteFile(path, text, 0o600))
		}
	}
	s.startCopy()
	s.useCopy()
	c.Start(c.Nodes()...)
	p.acceptLoss()

	s.copy()
	s.startCopy()
	s.awaitCopy()
	s.must(s.command(s.bin+"/pg_ctl", "stop", "-D", s.data).Run())
	s.promote()
	s.useCopy()
	p.goesOn("a switchover to an asynchronous standby")
	c.Restart(c.Parties...)
	c.AwaitReady(c.Nodes()...)
	p.goesOn("a restart of all seven parties")
	p.resend(false)

	t.Log("an asynchronous standby that has fallen behind is promoted")
	s.copy()
	p.awaitSigned(20)
	s.crash()
	s.startCopy()
	s.promote()
	s.useCopy()
	p.acceptLoss()

	t.Log("a standby that has every job is promoted beside its primary, and a gateway goes to each")
	s.copy()
	s.startCopy()
	p.paused.Lock()
	time.Sleep(2 * time.Second) // for the rounds that outlast their calls
	s.awaitCopy()
	s.promote()
	for _, port := range []int{postgresPort, 1} {
		s.open("postgres", port, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ~ '^c[1-3]$'")
	}
	c.Restart(c.Coordinators...)
	c.AwaitReady(c.Coordinators...)
	p.paused.Unlock()
	lacking := func(port int) (lacks bool) {
		db := s.open("postgres", port, "SELECT")
		defer db.Close()
		s.must(db.QueryRow("SELECT kind = 'lacked' FROM oncesig_gateway_jobs WHERE kind IN ('lacked', 'accepted') ORDER BY name DESC, kind DESC LIMIT 1").Scan(&lacks))
		return lacks
	}
	c.Await(func() error {
		if !lacking(s.port) && !lacking(s.otherPort()) {
			return errors.New("both are in service")
		}
		return nil
	})
	time.Sleep(2 * time.Second) // in which both may stop, or the gateways may all go to one
	if t.Logf("the old primary has stopped: %v; the new one: %v", lacking(s.port), lacking(s.otherPort())); lacking(s.otherPort()) {
		s.useCopy()
	} else {
		p.resend(false)
		s.crashCopy()
	}
	p.acceptLoss()
	p.resend(false)
	p.paused.Lock()
	defer p.paused.Unlock()
	t.Logf("%d jobs ended, and their outcomes were given %d more times", len(p.ends), p.repeats)
}

func TestJobsBehindAPoolerOutliveAFailoverToASynchronousStandby(t *testing.T) {
	t.Parallel()
	s := &servers{database: startCheckedPostgres(t), data: "data", port: postgresPort}
	crashPooler := s.startPoolerTo(s.port, 2)
	repoint := func() {
		crashPooler()
		crashPooler = s.startPoolerTo(s.port, 2)
	}
	s.admin()
	s.open("postgres", poolerPort, "SELECT")
	s.copy()
	s.startCopy()
	s.execute("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	s.await(s.admin(), "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	p := startPayouts(jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Coordinators: 3, Postgres: s.address(poolerPort)}}), t})
	p.awaitSigned(20)

	t.Log("the standby dies, the commits that wait for it are cancelled, and the primary dies with them")
	s.crashCopy()
	for range 4 {
		s.await(s.admin(), "coalesce((SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'), false)")
	}
	s.crash()
	s.startCopy()
	s.promote()
	s.useCopy()
	repoint()
	p.awaitSigned(20)
	p.resend(false)

	t.Log("the pooler is pointed at a snapshot")
	s.copy()
	s.must(os.Remove(s.dir + "/" + s.copyData() + "/standby.signal"))
	p.awaitSigned(20)
	s.startCopy()
	s.useCopy()
	repoint()
	p.acceptLoss()
	p.resend(false)
}

// smallJobCluster has one gateway with a file, and returns a function that puts back the file as it is now.
func smallJobCluster(t *testing.T, cells int) (c jobCluster, goBack func()) {
	t.Parallel()
	c = jobCluster{testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Cells: cells, Coordinators: 1, Jobs: true}}), t}
	c.Stop(c.Coordinators...)
	files := shell{T: t}
	earlier := files.read(c.Jobs.File)
	c.Start(c.Coordinators...)
	return c, func() {
		c.Kill(c.Coordinators...)
		files.write(c.Jobs.File, string(earlier))
		os.Remove(c.Jobs.File + "-journal")
		c.Start(c.Coordinators...)
		c.AwaitReady(c.Coordinators...)
	}
}

func (c jobCluster) awaitMarks(parties ...*dev.Node) {
	c.t.Helper()
	for _, n := range parties {
		c.Await(func() error { _, err := os.Stat(n.DataDir + "/journal/marks"); return err })
	}
}

func TestASecondCellWitnessesWhatTheFirstSigned(t *testing.T) {
	c, goBack := smallJobCluster(t, 2)
	c.sign(0, "payout")
	c.awaitMarks(c.Parties...)
	c.Kill(c.Parties[:3]...)
	goBack()
	c.refused("payout", "accept-loss")
}

// This is the limit that the manual states.
func TestCellsThatAreCutApartEachServeACopyUntilTheyMeet(t *testing.T) {
	c, goBack := smallJobCluster(t, 2)
	c.Kill(c.Parties[3:]...)
	first := c.sign(0, "payout")
	c.Kill(c.Parties[:3]...)
	c.Start(c.Parties[3:]...)
	if goBack(); bytes.Equal(first, c.sign(0, "payout")) {
		t.Error("the second cell knew of the first one's job")
	}
	c.Start(c.Parties[:3]...)
	c.Await(func() error {
		if out, _ := c.Run("doctor", "--config", c.Coordinators[0].Config); !strings.Contains(out, "accept-loss") {
			return errors.New(out)
		}
		return nil
	})
	c.refused("another", "accept-loss")
}

func TestASuccessorWitnessesWhatItsPredecessorDid(t *testing.T) {
	c, goBack := smallJobCluster(t, 1)
	c.sign(0, "payout")
	c.Restart(c.Coordinators...) // so that it has no mark of its own to show
	next := c.Successor(testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	c.MoveTo(next, c.Coordinators...)
	_, err := c.HandOver(next, "--timeout", "3m")
	c.Must(err)
	c.awaitMarks(next.Parties...)
	c.Kill(c.Parties...)
	goBack()
	c.refused("payout", "accept-loss")
}

// No old party is left for a coordinator to carry marks from.
func TestASuccessorWitnessesAGatewayThatLacksItsManifest(t *testing.T) {
	c, goBack := smallJobCluster(t, 1)
	next := c.Successor(testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3}})
	_, err := c.HandOver(next, "--timeout", "3m")
	c.Must(err)
	next.AwaitReady(next.Parties...)
	c.sign(0, "payout")
	c.awaitMarks(next.Parties...)
	c.Kill(c.Parties...)
	c.MoveTo(next, c.Coordinators...)
	goBack()
	c.refused("payout", "accept-loss")
}
