package admission

import (
	"crypto/ecdh"
	"crypto/sha256"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// maxStrangers bounds the cache of clients that the parties have not accepted.
const maxStrangers = 1 << 14

const wrongToken = "the bearer token is wrong"

// Bearer is a token, and whose it is.
type Bearer struct {
	Token string
	// Client makes this coordinator a gateway, which approves in that client's name
	// whatever the bearer asks. Without it the token opens only stamp and status.
	Client *secret.Client
	Tenant
	RateLimit int // for the client, in requests a second; zero for none
	// Unsure means that the token's file cannot be read just now, so it opens nothing.
	Unsure bool
}

// Tenant is what a gateway's configuration says of its bearers.
type Tenant struct {
	Namespace    string // of their jobs; empty if they have none
	DefaultGroup string // for their calls that name none; empty for service.DefaultGroup
	ReadOnly     bool   // they may only look up and list
}

// MayChange refuses a caller that may only read.
func (t *Tenant) MayChange() *refusal.Refusal {
	if t.ReadOnly {
		return refusal.New(service.Denied, "this token may only read: it opens lookups, listings and status")
	}
	return nil
}

// Caller is who a call comes from: the bearer of a token, or the holder of a client key.
type Caller struct {
	Client ident.Client
	Key    *approval.Key    // shared with the holder of a client key
	Tagger *approval.Tagger // for the bearer of a gateway's token
	Labels labels           // likewise
	Tenant                  // likewise
	meter  *meter           // likewise
	unsure bool             // likewise

	// Accepted means that it has a share of its own. For a client key, that takes a
	// call which the parties have served.
	Accepted atomic.Bool
	lapsed   atomic.Pointer[refusal.Refusal] // its token has been removed, or is now another caller's
}

// nobody makes the calls that need no Authorization header.
var nobody = new(Caller)

func (c *Caller) share(proven bool) ident.Client {
	if proven && c.Accepted.Load() {
		return c.Client
	}
	return admit.Strangers
}

// identity is what an Authorization header shows.
type identity struct {
	*Caller
	subject *credential.Subject // the one call that it is good for, or nil for any
	Proven  bool                // it is not a replay
}

// callers checks Authorization headers. It looks tokens up by their hashes, so
// its timing says nothing of one.
type callers struct {
	manifest *manifest.Manifest
	cluster  ident.ClusterID
	number   uint16
	own      *ecdh.PrivateKey
	ledger   credential.Ledger
	labels   *labelCache

	mu        sync.RWMutex
	bearers   map[ident.Digest]*Caller
	meters    map[ident.Client]*meter
	clients   map[secret.ClientKey]*Caller
	newcomers int // since strangers were last forgotten
}

func newCallers(m *manifest.Manifest, own *secret.Coordinator, memory int64) *callers {
	return &callers{
		manifest: m, cluster: m.Origin().Cluster().ID, number: own.Number, own: own.Approval(),
		clients: map[secret.ClientKey]*Caller{}, labels: newLabelCache(memory / labelsPart),
	}
}

// SetBearers replaces every token. Calls must take turns.
func (cs *callers) SetBearers(bearers []Bearer) {
	meters := metersFor(bearers, cs.meters)
	next := map[ident.Digest]*Caller{}
	taggers := map[ident.Client]*approval.Tagger{} // each takes a key agreement with every party
	for _, old := range cs.bearers {
		taggers[old.Client] = old.Tagger
	}
	for _, b := range bearers {
		who := &Caller{unsure: b.Unsure}
		if b.Client != nil {
			who.Client = b.Client.ID()
			if taggers[who.Client] == nil {
				taggers[who.Client] = approval.NewTagger(b.Client, cs.manifest)
			}
			who.Tagger = taggers[who.Client]
			who.Labels = labels{cs.labels, who.Client}
			who.Tenant = b.Tenant
			who.meter = meters[who.Client]
			who.Accepted.Store(true)
		}
		if token := strings.TrimSpace(b.Token); token != "" {
			next[sha256.Sum256([]byte(token))] = who
		}
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for sum, old := range cs.bearers {
		switch now := next[sum]; {
		case now == nil:
			old.lapsed.Store(refusal.Unauthenticated("the bearer token has been removed"))
		case now.Client != old.Client || now.Tenant != old.Tenant || now.unsure != old.unsure:
			old.lapsed.Store(refusal.New(service.Retry, "the gateway's settings for this token have just changed"))
		default:
			next[sum] = old
		}
	}
	cs.bearers = next
	cs.meters = meters
}

func (cs *callers) identify(header string) (identity, *refusal.Refusal) {
	scheme, proof, _ := strings.Cut(strings.TrimSpace(header), " ")
	if proof = strings.TrimSpace(proof); strings.EqualFold(scheme, credential.Scheme) {
		return cs.client(proof)
	}
	sum := ident.Digest(sha256.Sum256([]byte(proof)))
	cs.mu.RLock()
	who, tokens := cs.bearers[sum], len(cs.bearers)
	cs.mu.RUnlock()
	switch {
	case tokens == 0:
		return identity{}, refusal.Unauthenticated("this coordinator takes no token; use a client key, or a gateway that holds one")
	case !strings.EqualFold(scheme, "Bearer"):
		return identity{}, refusal.Unauthenticated("send the header Authorization: Bearer <token>")
	case who == nil:
		return identity{}, refusal.Unauthenticated(wrongToken)
	case who.unsure:
		return identity{}, refusal.New(service.Retry, "the gateway cannot read this token's file just now")
	}
	return identity{Caller: who, Proven: true}, nil
}

// bearer is the caller whose token a header has, or nil. It costs a hash, so anyone may cause it.
func (cs *callers) bearer(header string) *Caller {
	scheme, _, _ := strings.Cut(strings.TrimSpace(header), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	id, _ := cs.identify(header) // a public call is served all the same
	return id.Caller
}

func (cs *callers) client(text string) (identity, *refusal.Refusal) {
	claim, err := credential.Parse(cs.cluster, cs.number, text)
	if err != nil {
		return identity{}, refusal.Unauthenticated(err.Error())
	}
	cs.mu.RLock()
	who, known := cs.clients[claim.Client]
	cs.mu.RUnlock()
	if !known {
		who = &Caller{Client: claim.Client.ID()}
		who.Key, err = approval.Accept(cs.cluster, cs.own, claim.Client)
	}
	if err != nil || !claim.Valid(who.Key) {
		return identity{}, refusal.Unauthenticated(credential.ErrWrong.Error())
	}
	if !known {
		who = cs.remember(claim.Client, who)
	}
	return identity{who, claim.Subject, cs.ledger.First(&claim, !who.Accepted.Load(), time.Now())}, nil
}

func (cs *callers) remember(key secret.ClientKey, who *Caller) *Caller {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if first := cs.clients[key]; first != nil {
		return first
	}
	if cs.newcomers++; cs.newcomers == maxStrangers {
		cs.newcomers = 0
		maps.DeleteFunc(cs.clients, func(_ secret.ClientKey, c *Caller) bool { return !c.Accepted.Load() })
	}
	cs.clients[key] = who
	return who
}
