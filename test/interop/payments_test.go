package interop_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

const (
	solanaExample = "../../examples/solana"
	shop          = "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin"
	outsider      = "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T"
	payout        = 1_000_000
	// dailyDrafts is how many payouts, with their fees, the approver allows in a day.
	dailyDrafts = 10
)

// payments is the Solana example, with its simulator and a real cluster.
type payments struct {
	shell
	cluster         *testcluster.Cluster
	chain, approver string // URLs
	stopApprover    func()
}

func (p *payments) program(name string) string { return filepath.Join(p.dir, "solana", name+".js") }

// serve starts a program that prints its URL.
func (p *payments) serve(name string, args ...string) (url string, kill func()) {
	cmd := exec.CommandContext(p.Context(), "node", append([]string{p.program(name)}, args...)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	p.cluster.Must(errors.Join(err, cmd.Start()))
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	p.Cleanup(kill)
	url, err = bufio.NewReader(out).ReadString('\n')
	p.cluster.Must(err)
	return strings.TrimSpace(url), kill
}

func (p *payments) post(url string, body, reply any) {
	text, _ := json.Marshal(body)
	response, err := http.Post(url, "application/json", bytes.NewReader(text)) //nolint:noctx // a program of this test
	if err == nil {
		err = errors.Join(json.NewDecoder(response.Body).Decode(reply), response.Body.Close())
	}
	if err != nil {
		p.Error(err)
	}
}

func (p *payments) rpc(method string, params ...any) json.RawMessage {
	var reply struct{ Result, Error json.RawMessage }
	if p.post(p.chain, map[string]any{"method": method, "params": append([]any{}, params...)}, &reply); reply.Error != nil {
		p.Fatalf("%s: %s", method, reply.Error)
	}
	return reply.Result
}

func startPayments(t *testing.T) *payments {
	c := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	p, second := &payments{shell: newShell(t, c), cluster: c}, fixture.Seeded(200).Client
	p.compile(solanaExample)
	in := func(name string) string { return filepath.Join(p.dir, name) }
	c.Must(errors.Join(second.Save(in("secret")), second.Public().Save(in("card")), c.Cluster.Client.Public().Save(in("worker.card"))))

	oncesig := func(args ...string) string {
		return p.run("", slices.Concat([]string{testcluster.Binary(t)}, args, []string{"--manifest", c.ManifestPath()})...)
	}
	for _, n := range c.Parties {
		oncesig("policy", "require-approver", fixture.ClientName, in("card"), "*", "--admin-key", c.AdminPath(n.Peer.Party), "--policy", c.PolicyPath(n.Peer.Party))
	}
	oncesig("policy", "await", "--admin-key", c.AdminPath(1), "--card", in("worker.card"), "--approver", in("card"))
	settings, _ := json.Marshal(map[string]any{
		"port": 0, "secret": in("secret"), "manifest": p.write("manifest.json", oncesig("manifest", "verify", "--json")), "client": c.Cluster.Client.ID().String(),
		"ledger": in("ledger"), "allowed": []string{shop}, "daily_lamports": fmt.Sprint(dailyDrafts * (payout + 5000)),
	})
	p.approver, p.stopApprover = p.serve("approver", p.write("settings.json", string(settings)))
	p.startChain()
	return p
}

// startChain starts the simulator, and funds the first key.
func (p *payments) startChain() {
	p.chain, _ = p.serve("simulator")
	payer := p.run("", "node", "-e", `import(process.argv[1]).then((m) => console.log(m.addressOf(process.argv[2])))`, p.program("payment"), p.cluster.Keys[0].ID.String())
	p.rpc("requestAirdrop", strings.TrimSpace(payer), 1000*payout)
}

func (p *payments) work(job, to, crashAt string) error { return p.workAt(p.chain, job, to, crashAt) }

func (p *payments) workAt(node, job, to, crashAt string) error {
	file := p.write(job, fmt.Sprintf(`{"key": "%s", "to": %q, "lamports": %d}`, p.cluster.Keys[0].ID, to, payout))
	_, err := p.try("", "env", "APPROVER_URL="+p.approver, "SOLANA_URL="+node, "CRASH_AT="+crashAt, "timeout", "60", "node", p.program("worker"), file)
	return err
}

func (p *payments) fails(err error, want string) {
	p.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		p.Fatalf("want %q, got %v", want, err)
	}
}

// draft is the first job that the worker stored for a payout.
func (p *payments) draft(job string) (d struct {
	ID      string `json:"job"`
	Key     string `json:"key"`
	Message []byte `json:"message"`
},
) {
	text, err := os.ReadFile(filepath.Join(p.dir, job+".draft1"))
	p.cluster.Must(errors.Join(err, json.Unmarshal(text, &d)))
	d.ID, d.Key = job+"/1", p.cluster.Keys[0].ID.String()
	return d
}

func (p *payments) approves(request any) bool {
	var reply struct{ Approval string }
	p.post(p.approver, request, &reply)
	return reply.Approval != ""
}

func (p *payments) wantPayouts(when string, jobs int) {
	p.Helper()
	var balance struct{ Value int }
	p.cluster.Must(json.Unmarshal(p.rpc("getBalance", shop), &balance))
	if balance.Value != jobs*payout {
		p.Fatalf("after %s the shop has %d lamports, for %d jobs", when, balance.Value, jobs)
	}
}

// node stands before the simulator, and lets edit replace each result.
func (p *payments) node(edit func(method string, result json.RawMessage) any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			Method string `json:"method"`
			Params []any  `json:"params,omitempty"`
		}
		var reply struct{ Result json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&call)
		p.post(p.chain, call, &reply)
		_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "result": edit(call.Method, reply.Result)})
	}))
	p.Cleanup(server.Close)
	return server.URL
}

func TestTheSolanaExampleTakesNoSilenceForProof(t *testing.T) {
	t.Parallel()
	p := startPayments(t)
	noStatus := json.RawMessage(`{"context": {"slot": 0}, "value": [null]}`)
	// This node has no status, and lists only some of the blocks.
	forgetful := func(keep func(slots []int) []int) string {
		return p.node(func(method string, result json.RawMessage) any {
			var slots []int
			switch method {
			case "getSignatureStatuses":
				return noStatus
			case "getBlocksWithLimit":
				_ = json.Unmarshal(result, &slots)
				return keep(slots)
			}
			return result
		})
	}
	p.cluster.Must(p.work("finished", shop, ""))
	// This one is paid, but its worker dies before it learns that.
	p.fails(p.work("interrupted", shop, "stored"), "crashed")
	text, err := os.ReadFile(filepath.Join(p.dir, "interrupted.sig1"))
	signature, notBase64 := base64.StdEncoding.DecodeString(string(text))
	p.cluster.Must(errors.Join(err, notBase64))
	p.rpc("sendTransaction", slices.Concat([]byte{1}, signature, p.draft("interrupted").Message))
	p.rpc("expire") // which puts both in the very last block that may hold them
	p.rpc("expire")

	pruned := forgetful(func([]int) []int { return []int{} })
	p.cluster.Must(p.workAt(pruned, "finished", shop, ""))
	p.fails(p.workAt(pruned, "interrupted", shop, ""), "may have been paid")
	withGap := forgetful(func(slots []int) []int { return slices.DeleteFunc(slots, func(slot int) bool { return slot == 2*151 }) })
	p.fails(p.workAt(withGap, "interrupted", shop, ""), "may have been paid")
	p.fails(p.workAt(forgetful(slices.Clone), "interrupted", shop, ""), "is in the block")
	var caughtUp atomic.Bool
	p.cluster.Must(p.workAt(p.node(func(method string, result json.RawMessage) any {
		if method == "getSignatureStatuses" && !caughtUp.Swap(true) {
			return noStatus
		}
		return result
	}), "interrupted", shop, ""))
	p.wantPayouts("nodes that are behind or have forgotten", 2)
}

// avoidMidnight is for the limit, which then starts afresh.
func avoidMidnight() {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 5*time.Minute {
		time.Sleep(left)
	}
}

func TestTheSolanaExampleWorksAsPasted(t *testing.T) {
	t.Parallel()
	avoidMidnight()
	s := shell{t, append(os.Environ(), testcluster.PatientCommands), t.TempDir()}
	s.compile(solanaExample)
	s.env = append(s.env, "BINARY="+testcluster.Binary(t), fmt.Sprint("PORT=", testcluster.Ports(t)), "ONCESIG_DEV="+s.dir+"/dev", "DIST="+s.dir+"/solana")
	out, err := s.tryOnce("", "bash", "-euo", "pipefail", "-c", `oncesig() { "$BINARY" "$@"; }
		"$BINARY" dev --dir $ONCESIG_DEV --port $PORT --approver --pool 20000 --keys 1 & dev=$!
		trap 'kill $(jobs -p) || true; wait' EXIT
		until [ -e $ONCESIG_DEV/dev.json ]; do kill -0 $dev; sleep 0.1; done
		`+shellBlock.FindStringSubmatch(string(s.read(solanaExample + "/README.md")))[1])
	if !regexp.MustCompile(`\n\w{80,}\n\w{80,}\nthird: denied: .*daily limit\n.*need a second client's approval`).MatchString(out) || err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestTheSolanaExamplePaysEachJobOnceWithinItsLimits(t *testing.T) {
	t.Parallel()
	avoidMidnight()
	p := startPayments(t)
	checker, err := filepath.Abs("payment.js")
	p.cluster.Must(err)
	p.run("", "node", checker, p.program("payment"))
	paid := 0
	finish := func(job string) {
		t.Helper()
		p.cluster.Must(errors.Join(p.work(job, shop, ""), p.work(job, shop, "")))
		paid++
		p.wantPayouts(job, paid)
	}
	finish("plain") // one draft is counted
	p.fails(p.work("theft", outsider, ""), "allow-list")

	p.fails(p.work("unsigned", shop, "built"), "crashed")
	p.fails(p.work("unsent", shop, "stored"), "crashed") // two
	p.fails(p.work("lost", shop, "signed"), "crashed")   // three
	// The worker never stored this signature, but someone else who saw it broadcasts it.
	lost := p.draft("lost")
	signature, err := base64.StdEncoding.DecodeString(strings.TrimSpace(p.run("", testcluster.Binary(t), "lookup", "--job", lost.ID)))
	p.cluster.Must(err)
	p.rpc("sendTransaction", slices.Concat([]byte{1}, signature, lost.Message))
	p.rpc("expire")
	finish("lost")
	finish("unsigned") // four
	finish("unsent")   // five: a rebuilt transaction counts again
	if end, err := os.ReadFile(filepath.Join(p.dir, "unsigned.sig1")); string(end) != "never_paid" { // it was withdrawn, so the worker read the blocks
		t.Errorf("the expired draft was not cancelled: %q, %v", end, err)
	}

	padded, otherKey := p.draft("plain"), p.draft("plain")
	padded.Message, otherKey.Key = append(padded.Message, 0), p.cluster.Keys[1].ID.String()
	if p.approves(padded) || p.approves(otherKey) {
		t.Error("it approves a message with more in it, or another key than the payer's")
	}

	// A second approver, though it has a port of its own, must leave the ledger alone.
	_, err = p.try("", "timeout", "30", "node", p.program("approver"), filepath.Join(p.dir, "settings.json"))
	p.fails(err, "another approver")

	// New names for one message race for the rest of the limit, after a crash in mid-write.
	p.stopApprover()
	ledger, err := os.ReadFile(filepath.Join(p.dir, "ledger"))
	p.cluster.Must(err)
	earlier := strings.Repeat(`["Zoë","2020-01-01","1"]`+"\n", 100_000) // more than is read at once
	p.write("ledger", earlier+string(ledger)+`["cut sh`)
	p.approver, p.stopApprover = p.serve("approver", filepath.Join(p.dir, "settings.json"))
	var racers sync.WaitGroup
	var approved atomic.Int64
	for i := range 20 {
		again := p.draft("plain")
		again.ID += fmt.Sprint("/", i)
		racers.Go(func() {
			if p.approves(again) {
				approved.Add(1)
			}
		})
	}
	if racers.Wait(); approved.Load() != dailyDrafts-5 {
		t.Errorf("%d were approved, with 5 of %d counted before", approved.Load(), dailyDrafts)
	}
	p.stopApprover()
	p.approver, p.stopApprover = p.serve("approver", filepath.Join(p.dir, "settings.json"))
	if p.fails(p.work("too-much", shop, ""), "daily limit"); !p.approves(p.draft("plain")) {
		t.Error("a request that was counted is refused when it is repeated")
	}
}
