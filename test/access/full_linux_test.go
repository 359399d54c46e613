package access

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// tenant is a client of a gateway that sends batches of JSON, each once.
type tenant struct {
	*cluster
	token, key string
	batch      int

	mu      sync.Mutex
	given   map[string]string // signatures, by request ID
	refused []refusedCall     // for want of room
}

type refusedCall struct {
	at   time.Time
	took time.Duration
}

type rowReply struct {
	Signature string
	Refusal   struct{ Code, Message string }
}

// tenants adds one for each size of batch.
func (c *cluster) tenants(batches ...int) (all []*tenant) {
	node, dir := c.Coordinators[0], c.t.TempDir()
	var cfg config.Coordinator
	var listed []policy.Client
	c.Must(config.Load(node.Config, &cfg))
	for i, batch := range batches {
		who, name := fixture.Seeded(byte(210+i)).Client, fmt.Sprint("tenant-", i)
		table := config.Gateway{Client: filepath.Join(dir, name), TokenFile: filepath.Join(dir, name+".tokens")}
		c.Must(errors.Join(who.Save(table.Client), os.WriteFile(table.TokenFile, []byte(guestToken(name)), 0o600)))
		cfg.Gateways = append(cfg.Gateways, table)
		listed = append(listed, policy.Client{Name: name, Key: who.Public(), Use: []string{client.DefaultGroup}})
		all = append(all, &tenant{cluster: c, token: guestToken(name), key: c.Keys[0].ID.String(), batch: batch, given: map[string]string{}})
	}
	c.amend(c.Parties, func(r *policy.Rules) { r.Clients = append(r.Clients, listed...) })
	c.Must(config.Save(node.Config, &cfg))
	c.Restart(node)
	c.AwaitReady(node)
	return all
}

func (y *tenant) post(path string, body, reply any) error {
	method, text := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body) //nolint:errchkjson // it has only strings
	}
	request, err := http.NewRequestWithContext(y.t.Context(), method, y.Coordinators[0].URL()+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+y.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}

// ask returns no answers if the whole call fails.
func (y *tenant) ask(ids []string) []rowReply {
	var requests []map[string]string
	for _, id := range ids {
		requests = append(requests, map[string]string{"key": y.key, "message": "aGk=", "request_id": id})
	}
	var reply struct{ Results []rowReply }
	_ = y.post("/v1/sign/batch", map[string]any{"requests": requests}, &reply)
	return reply.Results
}

var serial atomic.Int64

// signNew sends one batch, and reports how many were signed, and whether all were refused for want of room.
func (y *tenant) signNew() (signed int, noRoom bool) {
	var current struct{ Stamp string }
	if y.post("/v1/stamp", nil, &current) != nil || current.Stamp == "" {
		return 0, false
	}
	ids := make([]string, y.batch)
	for i := range ids {
		ids[i] = fmt.Sprint(current.Stamp, ".", serial.Add(1))
	}
	began := time.Now()
	answers := y.ask(ids)
	y.mu.Lock()
	defer y.mu.Unlock()
	noRoom = len(answers) > 0
	for i, a := range answers {
		if a.Signature != "" {
			y.given[ids[i]] = a.Signature
			signed++
		}
		noRoom = noRoom && a.Refusal.Code == "retry" && strings.Contains(a.Refusal.Message, "lower retention")
	}
	if noRoom {
		y.refused = append(y.refused, refusedCall{began, time.Since(began)})
	}
	return signed, noRoom
}

// lost repeats every request that was signed, and counts those that do not get the same signature.
func (y *tenant) lost() (n int) {
	for ids := range slices.Chunk(slices.Collect(maps.Keys(y.given)), 250) {
		y.Await(func() error {
			answers, asked := y.ask(ids), ids
			if len(answers) > 0 {
				ids = nil
			}
			for i, a := range answers {
				if a.Refusal.Code == "retry" {
					ids = append(ids, asked[i])
				} else if a.Signature != y.given[asked[i]] {
					n++
				}
			}
			if len(ids) > 0 {
				return fmt.Errorf("%d repeats have no answer: %v", len(ids), answers[:min(len(answers), 1)])
			}
			return nil
		})
	}
	return n
}

// mount gives a party an empty volume of so many KiB, or resizes that.
func (c *cluster) mount(n *dev.Node, flags uintptr, kib int) {
	err := syscall.Mount("tmpfs", n.DataDir, "tmpfs", flags, fmt.Sprintf("size=%dk,mode=700", kib))
	if errors.Is(err, syscall.EPERM) {
		c.t.Skip("mounting a small file system takes root")
	}
	if c.Must(err); flags == 0 {
		c.t.Cleanup(func() { c.Must(syscall.Unmount(n.DataDir, syscall.MNT_DETACH)) })
	}
}

// keepSigning has each tenant send a batch ten times a second, until stop is called.
func (c *cluster) keepSigning(all ...*tenant) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for _, y := range all {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				y.signNew()
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// await waits until a batch of the tenant's is signed, or else five in a row are refused for want of room.
func (y *tenant) await(signs bool, when string) {
	y.t.Helper()
	began, refused := time.Now(), 0
	y.AwaitFor(3*testcluster.Patience, func() error {
		signed, noRoom := y.signNew()
		if refused++; !noRoom {
			refused = 0
		}
		if signs && signed == 0 || !signs && refused < 5 {
			return fmt.Errorf("%s, %d are signed, and party 1 has %+v", when, signed, y.Status(y.Party(1)).Storage)
		}
		return nil
	})
	y.t.Logf("%s: signs is %v after %v", when, signs, time.Since(began).Round(time.Millisecond))
}

func TestFiveClientsFillTheDisksAndLoseNothing(t *testing.T) {
	c := start(t, dev.Plan{Party: func(_ *dev.Node, cfg *config.Party) { cfg.JournalQuota, cfg.ResultsQuota = 0, 0 }})
	all := c.tenants(1, 2, 5, 15, 60, 100)
	five, largest, stray := all[:5], all[4], all[5]
	stray.key = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a" // which the cluster does not have
	c.Stop(c.Parties...)
	for _, n := range c.Parties {
		files := c.Snapshot(n)
		c.mount(n, 0, 8<<10)
		c.Must(os.CopyFS(n.DataDir, os.DirFS(string(files))))
	}
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)

	stop := c.keepSigning(all...)
	var warned time.Time
	c.AwaitFor(3*testcluster.Patience, func() error {
		warned = time.Now()
		for _, n := range c.Parties {
			if slices.ContainsFunc(c.Status(n).Alarms, func(a status.Alarm) bool { return a.Kind == status.RoomLow }) {
				return nil
			}
		}
		return errors.New("there is no alarm")
	})
	c.Kill(c.Parties[3:]...)
	c.mount(c.Party(7), 0, 8<<10) // a new disk
	c.Start(c.Parties[3:]...)
	largest.await(false, "with no export")
	for _, n := range c.Parties { // as another program would
		c.Must(os.WriteFile(filepath.Join(n.DataDir, "ballast"), make([]byte, 256<<10), 0o600))
	}
	five[0].await(false, "with less room")
	c.Kill(c.Parties...)
	c.Start(c.Parties...)
	largest.await(false, "after a crash")

	exports := testcluster.Elsewhere(t)
	for _, n := range c.Parties {
		dir := filepath.Join(exports, n.Name)
		_, err := c.Run("audit", "export", "--config", n.Config, "--dir", dir, "--regular") // which fails if records are gone
		c.Must(err)
	}
	largest.await(true, "after an export")
	largest.await(false, "filling again")
	for _, n := range c.Parties {
		c.mount(n, syscall.MS_REMOUNT, 9<<10)
	}
	largest.await(true, "on larger disks")
	largest.await(false, "filling those")
	stop()

	var refused []refusedCall
	for i, y := range five {
		if lost := y.lost(); lost > 0 || len(y.given) == 0 {
			t.Errorf("client %d has lost %d of %d signatures", i, lost, len(y.given))
		}
		t.Logf("client %d got %d signatures, and %d batches were refused", i, len(y.given), len(y.refused))
		refused = append(refused, y.refused...)
	}
	first := slices.MinFunc(refused, func(a, b refusedCall) int { return a.at.Compare(b.at) })
	if first.at.Before(warned) {
		t.Error("a refusal came before the alarm")
	}
	slices.SortFunc(refused, func(a, b refusedCall) int { return cmp.Compare(a.took, b.took) })
	t.Logf("the alarm came %v before the first refusal; half took %v, and the slowest %v", first.at.Sub(warned), refused[len(refused)/2].took, refused[len(refused)-1].took)

	c.Stop(c.Parties...)
	for _, n := range c.Parties {
		var cfg config.Party
		c.Must(config.Load(n.Config, &cfg))
		cfg.Retention.Duration = time.Second
		c.Must(config.Save(n.Config, &cfg))
	}
	c.Start(c.Parties...)
	largest.await(true, "with a lower retention")
}
