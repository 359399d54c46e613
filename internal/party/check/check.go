// Package check judges requests by their tags, the party's policies and its keys
// (rules 16 and 28), and works out the hashes by which a seat knows them. One
// function does so for spends, questions and results, and it suits a job.
package check

import (
	"crypto/sha256"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/policy"
)

// Gate is the policies in force at one time, as in [policy.Gate].
type Gate interface {
	Approved(client ident.Client, digest ident.Digest, tag ident.Tag) bool
	Ordered(client ident.Client, digest ident.Digest, stub []byte) bool
	Untagged(client ident.Client) policy.Cause
	MayRead(client ident.Client, key, child ident.Key, group string, via ...curve.Encoded) policy.Cause
	MayLookUp(client ident.Client, key, child ident.Key, group string, via ...curve.Encoded) policy.Cause
	MaySign(client ident.Client, key, child ident.Key, group string, request ident.Digest, second *ident.Tag, via ...curve.Encoded) policy.Cause
	DisablesAny() bool
}

// Keys is the party's key shares, as in [keys.Holder]. It is used in jobs, but for Load and Missing.
type Keys interface {
	Expect(n int, signing bool, id func(int) *ident.Key)
	Find(key ident.Key) *keys.Share // in RAM
	Load(ids []ident.Key, done func([]keys.Loaded))
	Missing(key ident.Key) wire.Verdict
	Group(share *keys.Share) string
}

// Config is what a checker is built from.
type Config struct {
	Cluster ident.ClusterID
	Cell    ident.Cell
	Binding frost.Binding
	// Secret must outlive restarts: it keys the fingerprints under which results are stored.
	Secret seal.Key
	Keys   Keys
	// Frozen, unless nil, reports whether an owner has stopped a key or its child signing (rule 36). It is called in jobs.
	Frozen func(group string, key ident.Key, path string) (bool, error)
	// Withdrawn, unless nil, is [keys.Holder.Withdrawn].
	Withdrawn func(*keys.Share) (bool, error)
	// Work, unless nil, runs a job that derives keys, and then a step.
	Work func(job, done func())
	// Gate and Explain, which logs a refusal, are called in jobs.
	Gate    func() Gate
	Explain func(cause policy.Cause, client ident.Client, key ident.Key, id ident.RequestID)
}

// warmEvery is how many publications need no read for each whose keys are read all the same.
// So a party that does not sign has the busy keys in RAM when a failover comes.
const warmEvery = 16

// Checker checks one party's requests.
type Checker struct {
	Config
	fingerprinter *approval.Key
	children      children
	spared        int // publications whose keys were neither in RAM nor needed; for steps only
}

// New returns a checker.
func New(cfg Config) *Checker {
	return &Checker{Config: cfg, fingerprinter: approval.NewKey(cfg.Secret.Derive("request fingerprints"))}
}

// Deed is what a request would have the party do.
type Deed uint8

// The deeds.
const (
	Sign   Deed = iota // a spend, or a question that may lead to one
	Store              // a published result, under the tag of the request to sign
	Cancel             // under a cancel's tag
	Match              // show the result for a key and message, under a lookup's tag
	Lookup             // show whatever the ID yielded, once MayRead has judged its key
)

// Request is one request, with this party's tags.
type Request struct {
	*wire.Subject
	Deed        Deed
	MessageHash *ident.Digest
	Tag         *ident.Tag
	Approval    *ident.Tag // or nil
	Stub        []byte     // stands in for a nil Tag, with a result that has been verified

	// Claimed says that a spend has already looked for the key, and has found Share
	// and the key that is to sign.
	Claimed bool
	Share   *keys.Share
	Signer  ident.Key
	Via     []curve.Encoded // as in [frost.Child]

	patient bool // Load will follow, so a child that is not at hand can wait for that
}

// Row is what a check makes of one request.
type Row struct {
	Digest      ident.Digest // of the request to sign, which covers ID, key, path and message
	MessageHash ident.Digest
	// Name and Request are keyed, so that no client can make two names collide, or find
	// two messages that share a fingerprint and have the second undo the first's result.
	Name    results.Name
	Request results.Fingerprint
	Handle  wire.Handle
	Allowed bool
	Verdict wire.Verdict // if not
}

// Checked is the rows of some requests. They count only in a step that has called Confirm.
type Checked struct {
	Rows []Row

	checker *Checker
	request func(int) Request
	gate    Gate
	missing bool          // some key was not found
	guessed bool          // some lookup names a key that was not
	spared  []ident.Key   // not found either, but their results may be stored whatever their groups
	loaded  []*keys.Share // by row; nil unless Load has read any
}

// scratch is room for hashing requests.
type scratch struct {
	digester curve.Digester
	requests []Request
	text     []byte
	names    [][sha256.Size]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Check fills in a row for each request.
func (c *Checker) Check(rows []Row, request func(int) Request) *Checked {
	work, _ := scratches.Get().(*scratch)
	defer scratches.Put(work)
	work.requests = listRequests(work.requests[:0], len(rows), request)
	requests := work.requests
	defer clear(requests)
	for i := range rows {
		r := &requests[i]
		rows[i].MessageHash = *r.MessageHash
		work.text = approval.AppendSign(work.text[:0], c.Cluster, c.id(r.Subject), r.Key, r.Path, *r.MessageHash)
		work.digester.Add((*[sha256.Size]byte)(&rows[i].Digest), work.text)
	}
	work.digester.Flush() // inputs of like length share a pass best
	work.names = slices.Grow(work.names[:0], 2*len(rows))[:2*len(rows)]
	keyed := work.names[:len(rows)]
	plain := work.names[len(rows):]
	for i := range rows {
		work.text = append(append(work.text[:0], c.Secret[:]...), requests[i].Name...)
		work.digester.Add(&keyed[i], work.text)
	}
	work.digester.Flush()
	for i := range rows {
		work.text = append(work.text[:0], requests[i].Name...)
		work.digester.Add(&plain[i], work.text)
	}
	work.digester.Flush()
	for i := range rows {
		tag := c.fingerprinter.Tag(rows[i].Digest)
		rows[i].Name = results.Name(keyed[i][:])
		rows[i].Request = results.Fingerprint(tag[:])
		rows[i].Handle = handle(plain[i], rows[i].Digest)
	}
	k := &Checked{Rows: rows, checker: c, request: request}
	if len(rows) > 0 && !requests[0].Claimed {
		c.Keys.Expect(len(rows), false, func(i int) *ident.Key { return &requests[i].Key })
	}
	for i := range requests {
		requests[i].patient = true
	}
	k.judge(requests)
	return k
}

func listRequests(dst []Request, n int, request func(int) Request) []Request {
	for i := range n {
		dst = append(dst, request(i))
	}
	return dst
}

// Handle is what other parties know a request's signature by.
func Handle(name string, request ident.Digest) wire.Handle {
	return handle(sha256.Sum256([]byte(name)), request)
}

func handle(name, request ident.Digest) wire.Handle {
	return wire.Handle{Name: [8]byte(name[:]), Request: [4]byte(request[:])}
}

func (c *Checker) id(s *wire.Subject) ident.RequestID {
	return ident.RequestID{Stamp: ident.Stamp{Cell: c.Cell, Panel: s.Stamp}, Name: s.Name}
}

func (k *Checked) judge(requests []Request) {
	k.gate = k.checker.Gate()
	for i := range k.Rows {
		row := &k.Rows[i]
		if k.loaded != nil {
			requests[i].Share = k.loaded[i]
		}
		row.Verdict, row.Allowed = k.checker.judge(k.gate, &requests[i], &row.Digest)
		k.missing = k.missing || row.Verdict == wire.Unsure
		k.guessed = k.guessed || k.checker.coldGuess(&requests[i], row)
		if r := &requests[i]; r.Deed == Store && row.Allowed && r.Share == nil {
			k.spared = append(k.spared, r.Key)
		}
	}
}

// coldGuess reports whether a request is a lookup whose result MayRead may have to judge by a key that is not at hand.
func (c *Checker) coldGuess(r *Request, row *Row) bool {
	return r.Deed == Lookup && row.Allowed && r.Key != ident.Key{} && !c.Has(Use{r.Key, r.Path})
}

// Load is a step. It reads the keys that were not in RAM, judges their requests again, and calls done.
// It does so before it returns if there are none. A key that cannot be read leaves its request [wire.Unsure].
func (k *Checked) Load(done func()) {
	k.checker.warm(k.spared)
	if !k.missing && !k.guessed {
		done()
		return
	}
	var rows []int
	var uses []Use
	for i := range k.Rows {
		if r := k.request(i); k.Rows[i].Verdict == wire.Unsure || k.checker.coldGuess(&r, &k.Rows[i]) {
			rows = append(rows, i)
			uses = append(uses, Use{r.Key, r.Path})
		}
	}
	k.checker.load(uses, func(loaded []keys.Loaded) {
		k.loaded = make([]*keys.Share, len(k.Rows))
		for j, i := range rows {
			k.loaded[i] = loaded[j].Share
			r := k.request(i)
			r.Share = loaded[j].Share
			if row := &k.Rows[i]; row.Verdict == wire.Unsure {
				row.Verdict, row.Allowed = k.checker.judgeKey(k.gate, &r, &row.Digest)
			}
		}
		done()
	})
}

// load reads some keys, and derives the children of those that it finds.
func (c *Checker) load(uses []Use, done func([]keys.Loaded)) {
	ids := make([]ident.Key, len(uses))
	for i, u := range uses {
		ids[i] = u.Key
	}
	c.Keys.Load(ids, func(loaded []keys.Loaded) {
		var found []Use
		for i, u := range uses {
			if loaded[i].Share != nil {
				found = append(found, u)
			}
		}
		c.derive(found, func() { done(loaded) })
	})
}

// warm now and then reads keys that nothing waits for.
func (c *Checker) warm(ids []ident.Key) {
	if len(ids) == 0 {
		return
	}
	c.spared++
	if c.spared%warmEvery == 0 {
		c.Keys.Load(ids, func([]keys.Loaded) {})
	}
}

// Confirm is a step. It checks again if the policies have changed since the check,
// and tells keys that do not exist from those that the party may yet be given.
func (k *Checked) Confirm() {
	if k.gate != k.checker.Gate() {
		k.judge(listRequests(nil, len(k.Rows), k.request))
	}
	for i := 0; k.missing && i < len(k.Rows); i++ {
		if row := &k.Rows[i]; row.Verdict == wire.Unsure {
			row.Verdict = k.checker.Keys.Missing(k.request(i).Key)
		}
	}
	k.missing = false
}

func (c *Checker) judge(gate Gate, r *Request, digest *ident.Digest) (wire.Verdict, bool) {
	tagged := *digest
	switch r.Deed {
	case Cancel:
		tagged = approval.Cancel(tagged)
	case Match, Lookup:
		tagged = approval.Lookup(c.Cluster, c.id(r.Subject))
	}
	switch {
	case r.Tag == nil && (r.Stub == nil || !gate.Ordered(r.Client, tagged, r.Stub)), r.Tag != nil && !gate.Approved(r.Client, tagged, *r.Tag):
		return c.refuse(r, gate.Untagged(r.Client)), false
	case r.Deed == Lookup:
		return wire.Withheld, true
	}
	return c.judgeKey(gate, r, digest)
}

func (c *Checker) judgeKey(gate Gate, r *Request, digest *ident.Digest) (wire.Verdict, bool) {
	if !r.Claimed {
		r.Signer = r.Key
	}
	if !r.Claimed && r.Share == nil {
		r.Share = c.Keys.Find(r.Key)
	}
	// A publication needs nothing of a key but its group, and for a client of every group not even that.
	if r.Share == nil && r.Deed == Store && gate.MayRead(r.Client, r.Key, r.Signer, policy.AnyGroup) == policy.Allowed {
		return wire.Withheld, true
	}
	if r.Share == nil {
		return wire.Unsure, false
	}
	if c.Binding.CheckPath(r.Path) != nil {
		return wire.Denied, false
	}
	// A disabled child's result is stored, and shown to nobody.
	if !r.Claimed && r.Path != "" && r.Deed != Store && gate.DisablesAny() {
		if r.patient && c.underived(Use{r.Key, r.Path}) {
			return wire.Unsure, false
		}
		child := c.childOf(Use{r.Key, r.Path})
		if child.Key.IsIdentity() {
			return wire.Denied, false
		}
		r.Signer, r.Via = ident.Key(child.Key), child.Via
	}
	var cause policy.Cause
	switch group := c.Keys.Group(r.Share); r.Deed {
	case Sign:
		cause = gate.MaySign(r.Client, r.Key, r.Signer, group, c.toApprove(r, digest), r.Approval, r.Via...)
		if c.Withdrawn != nil && cause == policy.Allowed {
			withdrawn, err := c.Withdrawn(r.Share)
			if err != nil {
				return wire.Unsure, false
			}
			if withdrawn {
				cause = policy.Withdrawn
			}
		}
		if c.Frozen != nil && cause == policy.Allowed {
			frozen, err := c.Frozen(group, r.Key, r.Path)
			if err != nil {
				return wire.Unsure, false
			}
			if frozen {
				cause = policy.Frozen
			}
		}
	case Match:
		cause = gate.MayLookUp(r.Client, r.Key, r.Signer, group, r.Via...)
	default:
		cause = gate.MayRead(r.Client, r.Key, r.Signer, group, r.Via...)
	}
	if cause != policy.Allowed {
		return c.refuse(r, cause), false
	}
	return wire.Withheld, true
}

// toApprove is what an approver must have approved: the request's job if its ID has the mark of one, or else the request.
func (c *Checker) toApprove(r *Request, digest *ident.Digest) ident.Digest {
	if mark := approval.MarkOf(r.Name); mark != "" {
		return approval.Job(c.Cluster, mark, r.Key, r.Path, *r.MessageHash)
	}
	return *digest
}

// Fetch is a step. It brings some keys to hand, for MayRead, and calls done. It does so before it returns if they are there.
func (c *Checker) Fetch(uses []Use, done func()) {
	c.load(slices.DeleteFunc(uses, c.Has), func([]keys.Loaded) { done() })
}

// MayRead is the rest of a Lookup's check, once its result has named the key. It is a step.
func (c *Checker) MayRead(s wire.Subject, result *wire.Result) (wire.Verdict, bool) {
	return c.mayUse(Match, s, result.Key, result.Path)
}

// Ordered reports whether a client asked this party for a request under a lookup's ID. It is a step.
func (c *Checker) Ordered(self ident.Party, s *wire.Subject, o *wire.Ordered) bool {
	stub := o.Stubs.Of(self)
	return stub != nil && c.Gate().Ordered(o.Client, approval.Sign(c.Cluster, c.id(s), o.Key, o.Path, o.MessageHash), stub)
}

// MayCancel reports whether the client may cancel requests for a key. It is a step.
func (c *Checker) MayCancel(s wire.Subject, key ident.Key) (wire.Verdict, bool) {
	return c.mayUse(Cancel, s, key, "")
}

func (c *Checker) mayUse(deed Deed, s wire.Subject, key ident.Key, path string) (wire.Verdict, bool) {
	s.Key = key
	s.Path = path
	verdict, ok := c.judgeKey(c.Gate(), &Request{Subject: &s, Deed: deed}, nil)
	if verdict == wire.Unsure {
		verdict = c.Keys.Missing(s.Key)
	}
	return verdict, ok
}

// Name is the fingerprint of one name.
func (c *Checker) Name(name string) results.Name {
	sum := sha256.Sum256(append(c.Secret[:len(c.Secret):len(c.Secret)], name...))
	return results.Name(sum[:])
}

func (c *Checker) refuse(r *Request, cause policy.Cause) wire.Verdict {
	if r.Deed != Store {
		c.Explain(cause, r.Client, r.Key, c.id(r.Subject))
	}
	switch cause {
	case policy.Disabled:
		return wire.Disabled
	case policy.Unapproved:
		return wire.Unapproved
	case policy.Frozen:
		return wire.Frozen
	}
	return wire.Denied
}
