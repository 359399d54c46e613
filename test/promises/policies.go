package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelway.example/oncesig/client"
)

// errand is a job for a card's own calls.
func (h *host) errand() *job {
	return &job{load: h.load, number: h.random.Int(), random: rand.New(rand.NewPCG(h.random.Uint64(), 0))}
}

func (j *job) withKey(id string) call {
	c := j.fresh()
	c.ID, c.Key, c.Fresh = fmt.Sprint(j.stamp(c.Via), ".policy-", j.random.Uint64()), id, false
	return c
}

// ownKey makes a key that no other job knows yet, and signs with it through a client.
// It gives nil if the cluster is stuck, which other checks report.
func (j *job) ownKey(s *client.Client, via node) (signed *call) {
	label := fmt.Sprint("barred-", j.number)
	if !await(func() bool {
		if made := j.do(call{Kind: createCall, Via: j.anyCoordinator(), Labels: []string{label}}); made.Code == served {
			c := j.withKey(made.Keys[0].ID)
			c.Label, c.Via = label, via
			signed = j.doWith(s, c)
		}
		return signed != nil && signed.signed()
	}) {
		return nil
	}
	return signed
}

func (h *host) policy(n node) string { return h.process(n).settings().Policy }

func (h *host) adminKey(n node) string { return strings.TrimSuffix(h.policy(n), ".policy") + ".admin" }

// editPolicies has some operators run one command each.
func (h *host) editPolicies(operators []node, args ...string) {
	each(operators, func(n node) {
		h.operate(append([]string{"policy", args[0], "--manifest", h.Manifest, "--policy", h.policy(n),
			"--admin-key", h.adminKey(n)}, args[1:]...)...)
	})
}

// insist makes calls for a second, all of which the policies forbid.
func (j *job) insist(s *client.Client, why bar, calls func() []call) {
	for range 100 {
		for _, c := range calls() {
			c.Earns, c.Barred = denied, why
			j.jobs.Go(func() { j.doWith(s, c) })
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (h *host) keepPolicies(nodes []node) {
	for _, n := range nodes {
		check(copyFile(h.policy(n), h.policy(n)+".old"))
	}
}

// revive restarts the victims in turn on the policies that were kept, and then kills the absent for a while.
func (h *host) revive(victims, absent []node, try func()) {
	since := map[node]time.Duration{}
	for _, n := range victims {
		h.kill(n)
		check(os.Rename(h.policy(n), h.policy(n)+".new"))
		check(os.Rename(h.policy(n)+".old", h.policy(n)))
		since[n] = h.rec.now()
		h.note(fault{Kind: outdated, Node: n, Time: span{since[n], since[n]}, AlarmDue: true})
		h.start(n)
		try()
	}
	time.Sleep(recovery)
	h.kill(absent...)
	try()
	h.start(absent...)
	time.Sleep(sdkLimit) // for the last tries to end
	for _, n := range victims {
		check(os.Rename(h.policy(n)+".new", h.policy(n)))
		h.note(fault{Kind: unmended, Node: n, Time: span{since[n], h.rec.now()}})
	}
}

// oldPolicy disables a key everywhere, restarts four parties in turn with the policy that allowed it, and leaves only them up.
func (h *host) oldPolicy(order []node) {
	j := h.errand()
	signed := j.ownKey(j.sdks[0], j.anyCoordinator())
	if signed == nil {
		return
	}
	try := func() {
		j.insist(j.sdks[0], disabledKey, func() []call {
			other := j.withKey(signed.Key)
			if j.random.IntN(2) == 0 {
				other.Path = j.path()
			} else {
				other.Form, other.Label = byLabel, signed.Label
			}
			return []call{j.withKey(signed.Key), other, {Kind: signCall, Via: j.anyCoordinator(), ID: signed.ID, Key: signed.Key, Message: signed.Message}}
		})
	}
	h.keepPolicies(order)
	h.editPolicies(order, "disable-key", signed.Key, "--offline")
	time.Sleep(time.Second) // a party takes a policy up within that
	for _, via := range allCoordinators() {
		j.do(call{Kind: findCall, Via: via, Labels: []string{signed.Label}, Barred: disabledKey})
		j.do(call{Kind: createCall, Via: via, Labels: []string{signed.Label}, Barred: disabledKey, Earns: denied})
	}
	try()
	h.revive(order[:threshold], order[threshold:], try)
	h.editPolicies(order, "enable-key", signed.Key, "--offline")
	time.Sleep(time.Second)
}

// disableChild has four operators disable one child, whose parent and siblings go on signing.
func (h *host) disableChild(order []node) {
	j := h.errand()
	signed := j.ownKey(j.sdks[0], j.anyCoordinator())
	if signed == nil {
		return
	}
	child := func(path string) call {
		c := j.withKey(signed.Key)
		c.Path, c.Disputed = path, true
		return c
	}
	h.editPolicies(order[:threshold], "disable-key", signed.Key, "--path", "shut", "--offline")
	time.Sleep(time.Second)
	j.insist(j.sdks[0], disabledKey, func() []call { return []call{child("shut")} })
	j.do(child("open"))
	j.do(child(""))
}

// revokeClient has four operators revoke a client. Three of their hosts then bring back the policies that allowed it.
func (h *host) revokeClient(order []node) {
	dir := must(os.MkdirTemp(h.dir, "client"))
	name, card := filepath.Base(dir), filepath.Join(dir, "client.card")
	h.operate("client", "init", "--dir", dir)
	h.editPolicies(order, "add-client", name, card, "--group", "default")
	time.Sleep(time.Second)
	j, s := h.errand(), h.sdk(filepath.Join(dir, "client.secret"), 0)
	defer s.Close()
	signed := j.ownKey(s, sdk)
	if signed == nil {
		return
	}
	revokers := order[:threshold]
	h.keepPolicies(revokers)
	h.editPolicies(revokers, "revoke-client", name)
	args := []string{"policy", "await", "--dev", filepath.Join(h.dir, "dev"), "--manifest", h.Manifest, "--card", card, "--hosts", "3",
		"--admin-key", h.adminKey(order[0])}
	for _, n := range revokers {
		args = append(args, h.policy(n))
	}
	h.operate(args...)
	try := func() {
		j.insist(s, revokedClient, func() []call {
			c := j.withKey(signed.Key)
			c.Via, c.Disputed = sdk, true
			return []call{c, {Kind: signCall, Via: sdk, ID: signed.ID, Key: signed.Key, Message: signed.Message}}
		})
	}
	try()
	h.revive(order[:3], order[3:threshold], try)
	time.Sleep(sdkLimit)
}
