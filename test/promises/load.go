package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	maxMessage = 64 << 10
	maxName    = 128
)

// load is the clients. Jobs start on a fixed schedule, whether or not earlier ones have ended.
type load struct {
	*api
	jobs     sync.WaitGroup
	creating sync.RWMutex // write-locked while no key may be made

	mu     sync.Mutex
	keys   []key
	known  map[string]bool
	stamps map[node]string
	sent   []call // first sends, for later retries
	unmade []call // creations that were refused
	open   []call // first sends that never got a final answer
}

func newLoad(c *cluster) *load {
	l := &load{api: newAPI(c), known: map[string]bool{}, stamps: map[node]string{}}
	if first := l.do(call{Kind: findCall, Via: c.nearby()[0]}); !l.learn(first) {
		check(fmt.Errorf("no keys to sign with: %v", first))
	}
	for _, n := range c.nearby() {
		(&job{load: l}).stamp(n)
	}
	return l
}

func (l *load) learn(c *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range c.Keys {
		if !l.known[k.ID] {
			l.known[k.ID], l.keys = true, append(l.keys, k)
		}
	}
	return len(c.Keys) > 0
}

func (l *load) keyCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.keys)
}

func (l *load) holdCreation() (release func()) {
	l.creating.Lock()
	return l.creating.Unlock
}

// recent picks from a list, half of the time among its newest entries.
func recent[T any](l *load, list *[]T, newest int, r *rand.Rand) (picked T, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := *list
	if r.IntN(2) == 0 {
		from = from[max(0, len(from)-newest):]
	}
	if len(from) == 0 {
		return picked, false
	}
	return from[r.IntN(len(from))], true
}

func (l *load) run(ctx context.Context) {
	o, rec := l.cluster.options, l.cluster.rec
	start := rec.now()
	for n := 0; ctx.Err() == nil; n++ {
		j := &job{load: l, number: n, random: rand.New(rand.NewPCG(o.seed, uint64(n)+1))}
		j.due = start + time.Duration(n)*time.Second/time.Duration(o.rate)
		time.Sleep(j.due - rec.now())
		l.jobs.Go(j.run)
		if n%formsEvery == 0 {
			l.jobs.Go((&job{load: l, number: n, due: j.due, random: rand.New(rand.NewPCG(o.seed, 1<<61+uint64(n)))}).forms)
		}
		if n%cancelsEvery == 0 {
			l.jobs.Go((&job{load: l, number: n, due: j.due, random: rand.New(rand.NewPCG(o.seed, 1<<60+uint64(n)))}).cancels)
		}
		if n%storedEvery == 0 {
			l.jobs.Go((&job{load: l, number: n, random: rand.New(rand.NewPCG(o.seed, 1<<57+uint64(n)))}).stored)
		}
		if n%max(o.rate/2, 1) == 0 {
			j := &job{load: l, number: n / max(o.rate/2, 1), random: rand.New(rand.NewPCG(^o.seed, uint64(n)))}
			l.jobs.Go(j.create)
			if o.hasCells() {
				l.jobs.Go((&job{load: l, number: j.number / 2, random: rand.New(rand.NewPCG(o.seed, 1<<59+uint64(n)))}).createAgain)
			}
			l.jobs.Go(func() { l.status(nth(l.cluster.all(), j.number)) })
			l.jobs.Go(func() { l.askReady(nth(l.cluster.nearby(), j.number)) })
		}
	}
	l.jobs.Wait()
}

// job is one client's errand.
type job struct {
	*load
	family   string // keeps apart the names of jobs with one number
	number   int
	due, lag time.Duration
	random   *rand.Rand
}

func (j *job) run() {
	j.lag = j.cluster.rec.now() - j.due
	switch dice := j.random.IntN(100); {
	case dice < 60:
		j.first(j.fresh())
	case dice < 68:
		c := j.fresh()
		c.Via, c.Fresh = sdk, false
		j.first(c)
	case dice < 74:
		j.race(false)
	case dice < 77:
		j.race(true)
	case dice < 87:
		j.again(signCall)
	case dice < 93:
		j.again(lookupCall)
	case dice < 96:
		j.change()
	case dice < 97:
		k, _ := recent(j.load, &j.keys, 10, j.random)
		j.do(call{Kind: findCall, Via: j.anyCoordinator(), Labels: []string{k.Label}})
	default:
		j.misuse()
	}
}

func (j *job) pick(nodes []node) node { return nodes[j.random.IntN(len(nodes))] }
func (j *job) anyCoordinator() node   { return j.pick(j.cluster.all()) }

// stamp asks for the current stamp. If there is none it gives the last, as a client that had kept it would use.
func (j *job) stamp(via node) string {
	c := j.do(call{Kind: stampCall, Via: via})
	j.mu.Lock()
	defer j.mu.Unlock()
	if c.Code == served {
		j.stamps[via] = c.Text
	}
	return j.stamps[via]
}

func (j *job) message() message {
	switch j.random.IntN(100) {
	case 0:
		return message{}
	case 1:
		return message{j.random.Uint64(), maxMessage}
	}
	return message{j.random.Uint64(), 32 + j.random.IntN(1169)}
}

func (j *job) fresh() call {
	via, name := j.pick(j.cluster.nearby()), fmt.Sprint(j.cluster.name, j.family, "job-", j.number)
	switch j.random.IntN(50) {
	case 0:
		name += strings.Repeat("n", maxName-len(name))
	case 1:
		name += "/ü ?#%2F.+x"
	}
	k, _ := recent(j.load, &j.keys, 10, j.random)
	return call{Kind: signCall, Via: via, Due: j.due, Lag: j.lag, Fresh: true, ID: j.stamp(via) + "." + name, Key: k.ID, Label: k.Label, Message: j.message()}
}

// first sends a new ID, and then does what a refusal tells it to, twice at most.
func (j *job) first(c call) {
	j.remember(c)
	for range 3 {
		if got := j.do(c).Code; got.final() {
			return
		}
		time.Sleep(time.Duration(j.random.IntN(1500)) * time.Millisecond)
		c.Via, c.Fresh, c.Due, c.Lag = j.anyCoordinator(), false, 0, 0
	}
	j.keep(&j.open, c)
}

func (j *job) remember(c call) { j.keep(&j.sent, c) }

// keep adds a call to a list of those that may be sent again.
func (l *load) keep(list *[]call, c call) {
	c.Fresh, c.Racing, c.Form, c.Due, c.Lag = false, false, plain, 0, 0
	l.mu.Lock()
	defer l.mu.Unlock()
	*list = append(*list, c)
}

// race sends one new ID through every coordinator at once, with one message or with one each.
func (j *job) race(differ bool) {
	var rivals []call
	c := j.fresh()
	for _, n := range j.cluster.all() {
		c.Via, c.Fresh, c.Racing = n, false, true
		if differ {
			c.Message = j.message()
		}
		rivals = append(rivals, c)
		j.remember(c)
	}
	each(rivals, func(c call) {
		if !j.do(c).Code.final() {
			j.keep(&j.open, c)
		}
	})
}

func (j *job) earlier() (call, bool) {
	c, ok := recent(j.load, &j.sent, j.cluster.rate, j.random)
	c.Via = j.anyCoordinator()
	return c, ok
}

func (j *job) again(kind callKind) {
	if c, ok := j.earlier(); ok {
		c.Kind = kind
		j.recall(c)
	}
}

// recall sends a call, and then the one that a lookup's refusal advises.
func (j *job) recall(c call) {
	switch j.do(c).Code {
	case dropped:
		c.Kind = signCall
		j.do(c)
	case needed:
		c.Kind = matchCall
		j.do(c)
	}
}

// change sends an old ID with another message or another key.
func (j *job) change() {
	c, ok := j.earlier()
	if !ok {
		return
	}
	if j.random.IntN(3) == 0 {
		k, _ := recent(j.load, &j.keys, 10, j.random)
		c.Key = k.ID
	} else {
		c.Message = j.message()
	}
	j.do(c)
}

// misuse sends a request that must be refused.
func (j *job) misuse() {
	c := j.fresh()
	c.Fresh = false
	switch j.random.IntN(7) {
	case 0:
		c.Earns = denied
	case 1:
		stranger := ed25519.NewKeyFromSeed(message{j.random.Uint64(), ed25519.SeedSize}.bytes())
		c.Earns, c.Key = unknownKey, hex.EncodeToString(stranger[ed25519.SeedSize:])
	case 2:
		c.Earns, c.Flaw, c.Message.Size = invalid, "message", maxMessage+1
	case 3:
		stamp, name, _ := strings.Cut(c.ID, ".")
		c.Earns, c.Flaw, c.ID = invalid, "request_id", stamp+"."+name+strings.Repeat("n", maxName+1-len(name))
	case 4:
		c.Earns, c.Flaw, c.ID = invalid, "request_id", fmt.Sprint("bare-", j.number)
	case 5:
		c.Earns, c.Flaw, c.Key = invalid, "key", c.Key[2:]
	case 6:
		c.Earns, c.Kind = notFound, lookupCall
	}
	j.do(c)
}

// create makes keys through two coordinators at once, with labels that overlap each other's and the last job's.
func (j *job) create() {
	if !j.creating.TryRLock() {
		return
	}
	defer j.creating.RUnlock()
	label := func(i int) string { return fmt.Sprint(j.cluster.name, "made-", 2*j.number+i) }
	all := j.cluster.all()
	via := j.random.IntN(len(all))
	each([]call{
		{Kind: createCall, Via: nth(all, via), Labels: []string{label(-1), label(0)}},
		{Kind: createCall, Via: nth(all, via+1), Labels: []string{label(1), label(0)}},
	}, func(c call) {
		if !j.learn(j.do(c)) {
			j.keep(&j.unmade, c)
		}
	})
}

// createAgain repeats a creation that was refused, whose keys a cell that has since gone may hold unconfirmed.
func (j *job) createAgain() {
	if c, ok := recent(j.load, &j.unmade, 10, j.random); ok {
		c.Via = j.anyCoordinator()
		j.learn(j.do(c))
	}
}
