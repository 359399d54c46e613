package interop_test

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// This file holds every client to rule 46, on real clusters.

// callCase is one row of the table. Its set-up is done once, and lasts for the rows after it.
type callCase struct {
	name  string
	setUp func(*testcluster.Cluster)
	run   func(caller)
}

var ed25519Cases = []callCase{
	{"input is copied at the call", nil, caller.copiesItsInput},
	{"a target may be listed twice", nil, caller.repeatsATarget},
	{"an unknown key stops no other's freeze", nil, caller.listsAnUnknownKey},
	{"a thaw that was given up ends no later freeze", nil, caller.givesUpAThaw},
	{"calls end at their timeout, however many", nil, caller.waitsOutAnOutage},
	{"an approver refuses a secret that is not sound", nil, caller.readsSecrets},
	{"a standby's denial is doubted", outdateSecondGateway, caller.doubtsAStandby},
	{"every batch is frozen while a cell is down", killSecondCell, caller.freezesWithoutACell},
}

var bitcoinCases = []callCase{
	{"no key is derived on a curve that was not named", nil, caller.derives},
	{"the wrong curve is named", nil, caller.hasTheWrongCurve},
	{"one job that gets retry stops no other", restartAllButOne, caller.meetsAStuckJob},
	{"a doubtful key stops no other's freeze", nil, caller.listsADoubtfulKey},
	{"nor do hundreds", nil, caller.listsManyDoubtfulKeys},
}

func TestEveryClientDoesWhatItWasAskedAndAllOfIt(t *testing.T) {
	t.Parallel()
	runCases(t, dev.Plan{Cells: 2, Coordinators: 3, Jobs: true}, ed25519Cases)
}

func TestEveryClientDoesSoForBitcoin(t *testing.T) {
	t.Parallel()
	runCases(t, dev.Plan{Binding: frost.BIP445, Jobs: true}, bitcoinCases)
}

func runCases(t *testing.T, plan dev.Plan, cases []callCase) {
	cluster := testcluster.Start(t, testcluster.Options{Plan: plan, Keys: 16})
	cluster.Must(cluster.Amend(func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} }))
	s := newShell(t, cluster)
	s.installPackages()
	owner := cluster.Client(cluster.Coordinators[0])
	cluster.Await(func() error {
		_, err := owner.Freeze(t.Context(), "", client.Target{Key: cluster.Keys[0].ID, Path: "7"})
		return err
	})
	space := s.run("", "bash", "-c", `curl -sf -H "Authorization: Bearer $ONCESIG_TOKEN" "$0/v1/coordinator" | jq -j .job_space`, cluster.Coordinators[0].URL())
	for _, row := range cases {
		if row.setUp != nil {
			row.setUp(cluster)
		}
		t.Run(row.name, func(t *testing.T) {
			for kind, ask := range clientKinds {
				t.Run(kind, func(t *testing.T) {
					t.Parallel()
					row.run(caller{shell{t, s.env, s.dir}, cluster, owner, ask, kind, space})
				})
			}
		})
	}
}

// caller is one kind of client, in one case.
type caller struct {
	shell
	cluster     *testcluster.Cluster
	owner       *client.Client // at the first gateway
	kind        clientKind
	name, space string
}

// question is a call at the first gateway, with all the time that it may need.
func (c caller) question(call string, items ...item) question {
	return question{
		Call: call, Items: items, URLs: []string{c.cluster.Coordinators[0].URL()}, Token: c.cluster.Token,
		Space: &c.space, Curve: strings.ToLower(c.cluster.Curve().String()), Timeout: testcluster.Patience,
	}
}

// ask returns nothing if the client lacks the call.
func (c caller) ask(q question) []string {
	outcomes := c.kind(q, c.shell)
	if outcomes == nil {
		c.Logf("it has no call %s for %d items", q.Call, len(q.Items))
	}
	return outcomes
}

func (c caller) want(pattern string, q question) []string {
	c.Helper()
	outcomes := c.ask(q)
	if i := slices.IndexFunc(outcomes, func(got string) bool { return !regexp.MustCompile(pattern).MatchString(got) }); i >= 0 {
		c.Errorf("%s, item %d: want %s, got %.400s", q.Call, i, pattern, outcomes[i])
	}
	return outcomes
}

// jobs have names and messages that no other case or client uses.
func (c caller) jobs(tag string, n int) (items []item) {
	for i := range n {
		name := fmt.Sprint(c.name, "/", tag, "/", i)
		items = append(items, item{Name: name, Key: c.cluster.Keys[0].ID, Message: name})
	}
	return items
}

// targets likewise have paths.
func (c caller) targets(tag string, n int) []item {
	items := c.jobs(tag, n)
	for i := range items {
		items[i].Path = items[i].Name
	}
	return items
}

func (c caller) wantSigned(items []item, outcomes []string) {
	c.Helper()
	for i, outcome := range outcomes {
		signature, _ := hex.DecodeString(strings.TrimPrefix(outcome, "ok "))
		if !(client.Result{Key: items[i].Key, Path: items[i].Path, Message: []byte(items[i].Message), Signature: signature, Curve: c.cluster.Curve()}).Valid() {
			c.Fatalf("%s has no signature of its own message: %.400s", items[i].Name, outcome)
		}
	}
}

// wantStopped has the Go SDK try to sign with some of the targets, the last among them.
func (c caller) wantStopped(targets []item) {
	c.Helper()
	var some []item
	for i := len(targets) - 1; i >= 0; i -= 50 {
		some = append(some, targets[i])
	}
	c.kind = question.sdk
	c.want("^denied: .*frozen", c.question("signID", some...))
}

func (c caller) copiesItsInput() {
	for _, call := range []string{"sign", "signBatch", "lookup"} {
		jobs := c.jobs("copied", 8)
		c.wantSigned(jobs, c.ask(c.question(call, jobs...)))
	}
	targets := c.targets("copied", 1)
	c.want(succeeds, c.question("freeze", targets...))
	c.wantStopped(targets)
}

func (c caller) repeatsATarget() {
	targets := c.targets("twice", 1200)
	targets[600] = targets[599]
	if c.name == "command" { // which has one path for all its keys
		targets = slices.Repeat([]item{{Key: c.cluster.Keys[1].ID}}, 2)
	}
	c.want(succeeds, c.question("freeze", targets...))
	c.wantStopped(targets)
	mixed := []item{targets[0], c.targets("open", 1)[0], targets[0]}
	if got := c.ask(c.question("frozen", mixed...)); got != nil && fmt.Sprint(got) != "[ok true ok false ok true]" {
		c.Errorf("frozen gave %q", got)
	}
	c.want(succeeds, c.question("thaw", targets...))
	c.want("^ok false", c.question("frozen", targets...))
}

func (c caller) listsAnUnknownKey() {
	targets := c.targets("beside an unknown key", 151)
	unknown, _ := client.Ed25519.Derive(targets[0].Key, "child")
	if c.want("^unknown_key: .*"+unknown.String(), c.question("freeze", slices.Insert(slices.Clone(targets), 70, item{Key: unknown})...)) != nil {
		c.wantStopped(targets)
	}
}

// relay leads to the first gateway once it is open, and hangs up until then.
func (c caller) relay(open *atomic.Bool) []string {
	listener, err := new(net.ListenConfig).Listen(c.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { _ = listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		if !open.Load() {
			return
		}
		if far, err := new(net.Dialer).DialContext(c.Context(), "tcp", c.cluster.Coordinators[0].Address); err == nil {
			defer far.Close()
			go func() { _, _ = io.Copy(near, far) }()
			_, _ = io.Copy(far, near)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return []string{"http://" + listener.Addr().String()}
}

func (c caller) givesUpAThaw() {
	var open atomic.Bool
	q := c.question("thaw", c.targets("thawed", 1)...)
	q.URLs, q.Cancel = c.relay(&open), 300*time.Millisecond
	q.afterwards = func() {
		if _, err := c.owner.Freeze(c.Context(), "", client.Target{Key: q.Items[0].Key, Path: q.Items[0].Path}); err != nil {
			c.Fatal(err)
		}
		open.Store(true)
		time.Sleep(3 * time.Second) // a thaw that went on would be repeated every 2 s
		c.wantStopped(q.Items)
	}
	c.want("^given up|^retry: ", q)
}

// If calls took turns for their timeouts, these would need eight.
func (c caller) waitsOutAnOutage() {
	calls := cmp.Or(map[string]int{"command": 1, "Python": 100}[c.name], 2000) // the latter has a thread for each
	q := c.question("lookup", c.jobs("outage", calls)...)
	q.URLs, q.Timeout = []string{"http://127.0.0.1:" + fmt.Sprint(testcluster.Ports(c))}, 3*time.Second
	began := time.Now()
	if c.want("retry: ", q); time.Since(began) > 7*q.Timeout {
		c.Errorf("the calls took %v", time.Since(began))
	}
}

func (c caller) readsSecrets() {
	sound := filepath.Join(c.TempDir(), "secret")
	if err := fixture.Seeded(202).Client.Save(sound); err != nil {
		c.Fatal(err)
	}
	q := c.question("approve", c.jobs("approved", 1)...)
	q.Manifest, q.Client, q.Secret = c.cluster.ManifestPath(), c.cluster.Cluster.Client.ID().String(), sound
	q.Verified = c.run("", testcluster.Binary(c), "manifest", "verify", "--json", "--manifest", q.Manifest)
	right := "^" + question.sdk(q, c.shell)[0] + "$"
	text := string(c.read(sound))
	root := regexp.MustCompile("[0-9a-f]{64}").FindString(text)
	for text, pattern := range map[string]string{
		text: right,
		strings.NewReplacer(root, strings.ToUpper(root), "\n", "\r\n  ").Replace(text): right,
		strings.Replace(text, root, root[1:]+root[:1], 1):                              "damaged",
		string(c.read(c.cluster.SecretPath(c.cluster.Coordinators[0].Peer))):           "not a client's|not a \"client secret\"",
	} {
		q.Secret = c.write(c.name+".secret", text)
		c.want(pattern, q)
	}
}

// outdateSecondGateway leaves it with a secret that no policy lists.
func outdateSecondGateway(cluster *testcluster.Cluster) {
	second, unlisted := cluster.Coordinators[1], filepath.Join(cluster.Dir, "unlisted.secret")
	cluster.Must(fixture.Seeded(201).Client.Save(unlisted))
	(&balanced{Cluster: cluster}).configure(second, func(cfg *config.Coordinator) { cfg.Client = unlisted })
	cluster.Restart(second)
	alone := cluster.Client(second)
	cluster.Await(func() error {
		if _, err := alone.GetKey(context.Background(), cluster.Keys[0].ID); !strings.HasPrefix(fmt.Sprint(err), "denied: ") {
			return fmt.Errorf("the second gateway says %w", err)
		}
		return nil
	})
}

func (c caller) doubtsAStandby() {
	dead := "http://127.0.0.1:" + fmt.Sprint(testcluster.Ports(c))
	at := func(call string, one item, last string) question {
		q := c.question(call, one)
		q.URLs = []string{dead, c.cluster.Coordinators[1].URL(), last}
		return q
	}
	sound, job, target := c.cluster.Coordinators[2].URL(), c.jobs("doubted", 1)[0], c.targets("doubted", 1)[0]
	for _, call := range []string{"signID", "sign", "signBatch", "lookup"} {
		c.wantSigned([]item{job}, c.ask(at(call, job, sound)))
	}
	c.want(succeeds, at("findKey", item{Name: c.cluster.Keys[0].Label}, sound))
	c.want(succeeds, at("createKeys", item{Name: c.cluster.Keys[0].Label}, sound))
	c.want(succeeds, at("freeze", target, sound))
	// A denial stands once every gateway in reach has given it.
	c.want("denied: ", at("signID", target, sound))
	c.want("denied: ", at("signID", job, dead))
	c.want("denied: ", at("thaw", target, dead))
	c.want(succeeds, at("thaw", target, sound))
}

func killSecondCell(cluster *testcluster.Cluster) { cluster.Kill(cluster.Parties[7:]...) }

func (c caller) freezesWithoutACell() {
	q := c.question("freeze", c.targets("one cell", 1200)...)
	if q.Timeout = 9 * time.Second; c.name == "command" {
		q.Items = q.Items[:1]
	}
	c.want("retry: ", q)
	c.wantStopped(q.Items)
}

func (c caller) derives() {
	for _, key := range c.cluster.Keys[:4] {
		child, _ := client.Secp256k1.Derive(key.ID, "0/5/tr")
		q := c.question("derive", item{Key: key.ID, Path: "0/5/tr"})
		c.want("^ok "+child.String(), q)
		q.Curve = ""
		c.want("^invalid: .*name the curve", q)
	}
	both := c.question("derive", item{Key: client.KeyID{0: 1, 1: onBothCurves()}, Path: "0/5"})
	c.want(succeeds, both)
	both.Curve = ""
	c.want("^invalid: .*name the curve", both)
	outside := c.question("derive", item{Key: client.KeyID{5}, Path: "0/5"}) // a point of both curves, but no Ed25519 key
	c.want(succeeds, outside)
	outside.Curve = "ed25519"
	c.want("(?i)^invalid: .*secp256k1", outside)
}

// onBothCurves is the second byte of an ID that is a key on either.
func onBothCurves() (x byte) {
	for ; ; x++ {
		_, edwards := client.Ed25519.Derive(client.KeyID{0: 1, 1: x}, "0/5")
		if _, bitcoin := client.Secp256k1.Derive(client.KeyID{0: 1, 1: x}, "0/5"); edwards == nil && bitcoin == nil {
			return x
		}
	}
}

func (c caller) hasTheWrongCurve() {
	jobs := c.jobs("wrong curve", len(c.cluster.Keys))
	for i := range jobs {
		jobs[i].Key, jobs[i].Path = c.cluster.Keys[i].ID, "0/5/tr"
	}
	for _, q := range []question{c.question("signBatch", jobs...), c.question("sign", jobs[0]), c.question("findKey", item{Name: c.cluster.Keys[0].Label})} {
		q.Curve = ""
		c.want("^(bad_reply|invalid): .*(`curve`|this client is set for)|wrong curve", q)
	}
}

// restartAllButOne leaves the parties unsure that a key does not exist.
func restartAllButOne(cluster *testcluster.Cluster) {
	cluster.Kill(cluster.Parties...)
	cluster.Start(cluster.Parties[1:]...)
	cluster.AwaitReady(cluster.Parties[1:]...)
	cluster.AwaitSeated(cluster.Parties[1:]...)
}

func (c caller) meetsAStuckJob() {
	jobs := c.jobs("stuck", 12)
	for i := range jobs { // four of which fill a batch
		jobs[i].Message += strings.Repeat(".", 60_000)
	}
	jobs[0].Key, _ = client.Secp256k1.Derive(jobs[0].Key, "1042")
	q := c.question("signBatch", jobs...)
	q.Timeout = 5 * time.Second
	outcomes := c.ask(q)
	// A slow machine may need several calls. No number of them helps a batch that is never sent.
	for end := time.Now().Add(testcluster.Patience); len(outcomes) > 1 && toldToRetry.MatchString(fmt.Sprint(outcomes[1:])) && time.Now().Before(end); {
		outcomes = c.ask(q)
	}
	if outcomes != nil {
		if c.wantSigned(jobs[1:], outcomes[1:]); !strings.HasPrefix(outcomes[0], "retry: ") {
			c.Errorf("the job with an unknown key got %s", outcomes[0])
		}
	}
}

func (c caller) listsADoubtfulKey() {
	target := item{Key: c.cluster.Keys[0].ID, Path: fmt.Sprint("8/", crc32.ChecksumIEEE([]byte(c.name))>>1)}
	doubtful, _ := client.Secp256k1.Derive(target.Key, "1042")
	q := c.question("freeze", target, item{Key: doubtful})
	if q.Timeout = 9 * time.Second; c.want("^retry: .*"+service.LacksKey, q) != nil {
		c.wantStopped([]item{target})
	}
}

func (c caller) listsManyDoubtfulKeys() {
	if c.name == "command" { // which has one path for all its keys
		return
	}
	var targets, all []item
	for i := range 400 {
		targets = append(targets, item{Key: c.cluster.Keys[0].ID, Path: fmt.Sprintf("9/%d/%d", crc32.ChecksumIEEE([]byte(c.name))>>1, i)})
		doubtful, _ := client.Secp256k1.Derive(targets[i].Key, fmt.Sprint(2000+i))
		all = append(all, item{Key: doubtful}, targets[i])
	}
	q := c.question("freeze", all...)
	if q.Timeout = 9 * time.Second; c.want("^retry: .*"+service.LacksKey, q) != nil {
		c.wantStopped(targets)
	}
}
