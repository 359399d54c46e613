package keys

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

func (n *network) listAll(r service.ListKeys) (keys []service.KeyInfo) {
	n.t.Helper()
	for {
		o := call(n, n.coordinator(1).desk.List, r)
		if o.refusal != nil || len(o.value.Keys) > r.PageSize() {
			n.t.Fatalf("list: %v", o)
		}
		if keys, r.Cursor = append(keys, o.value.Keys...), o.value.Next; r.Cursor == "" {
			return keys
		}
	}
}

func TestListFindAndGetWithThreeDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	desk := n.coordinator(1).desk
	h := call(n, n.coordinator(1).create, service.CreateKeys{Group: "h", Labels: []string{"a"}}).value
	n.create("d", "b")
	n.listAll(service.ListKeys{})
	g := n.create("a", "b", "c", "d", "é")
	for p := ident.Party(1); p <= 3; p++ {
		n.kill(n.party(p))
	}
	for group, want := range map[string][]service.KeyInfo{"": slices.Concat(g, h), "g": g, "h": h, "f": nil} {
		for _, limit := range []int{0, 1, 2, 5} {
			if got := n.listAll(service.ListKeys{Group: group, Limit: limit}); !slices.Equal(got, want) {
				t.Errorf("group %q by %d: got %v", group, limit, got)
			}
		}
	}
	if call(n, desk.Find, service.FindKey{Group: "h", Label: "a"}).value != h[0] || call(n, desk.Get, service.GetKey{ID: g[4].ID}).value != g[4] {
		t.Error("a key was not found")
	}
	if call(n, desk.Find, service.FindKey{Group: "h", Label: "b"}).code() != service.UnknownKey ||
		call(n, desk.Get, service.GetKey{}).code() != service.UnknownKey {
		t.Error("a key that does not exist was not called unknown")
	}
	for _, r := range []service.ListKeys{{Cursor: "junk"}, {Limit: -1}, {Limit: service.MaxPage + 1}} {
		if o := begin(n, desk.List, r); o.code() != service.Invalid {
			t.Errorf("%v: got %v", r, o)
		}
	}
	n.kill(n.party(4))
	if o := begin(n, desk.List, service.ListKeys{}); o.code() != service.Retry {
		t.Errorf("with three up: got %v", o)
	}
}

func TestClientSeesOnlyItsGroups(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	desk := n.coordinator(1).desk
	hidden := call(n, n.coordinator(1).create, service.CreateKeys{Group: "f", Labels: []string{"a"}}).value
	own := n.create("a")
	for p := range n.Manifest.Cluster().Everyone().All() {
		if err := n.Amend(p, func(r *policy.Rules) { r.Clients[0].Use, r.Clients[0].Create = []string{"g"}, nil }); err != nil {
			t.Fatal(err)
		}
	}
	if got := n.listAll(service.ListKeys{}); !slices.Equal(got, own) {
		t.Errorf("list: got %v", got)
	}
	if call(n, desk.Get, service.GetKey{ID: hidden[0].ID}).code() != service.Denied ||
		call(n, desk.Find, service.FindKey{Group: "f", Label: "absent"}).code() != service.Denied {
		t.Error("a client learned of another group's keys")
	}
	names := service.FindKeys{Names: []service.FindKey{{Group: "f", Label: "a"}, {Group: "g", Label: "absent"}, {Group: "g", Label: "a"}}}
	if got := call(n, desk.FindAll, names).value; got[0].Refusal.Code != service.Denied || got[1].Refusal.Code != service.UnknownKey ||
		got[2] != (service.Finding{Key: own[0]}) {
		t.Errorf("find all: got %v", got)
	}
	var refusal *service.Refusal
	desk.FindAll(names, service.Approval{Client: n.tagger.Client()}, func(_ []service.Finding, r *service.Refusal) { refusal = r })
	if n.pass(0); refusal == nil || refusal.Code != service.Denied {
		t.Errorf("find all without tags: got %v", refusal)
	}
	refusal = nil
	desk.List(service.ListKeys{}, service.Approval{Client: n.tagger.Client()}, func(_ service.KeyPage, r *service.Refusal) { refusal = r })
	if n.pass(0); refusal == nil || refusal.Code != service.Denied {
		t.Errorf("without tags: got %v", refusal)
	}
}

func TestServiceAnswersOrGivesUpWithItsCaller(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	find := func() *desk.Desk { return n.coordinator(1).desk }
	made, err := desk.NewService(func(f func()) { f(); n.pass(0) }, find).Create(t.Context(), wanting("a"), n.approve(wanting("a")))
	if err != nil {
		t.Fatal(err)
	}
	n.checkSettled(made.Keys)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = desk.NewService(func(f func()) { f(); cancel() }, find).Create(ctx, wanting("b"), n.approve(wanting("b")))
	if refusal, ok := errors.AsType[*service.Refusal](err); !ok || refusal.Code != service.Retry {
		t.Errorf("got %v", err)
	}
}

func FuzzCursor(f *testing.F) {
	f.Add("")
	f.Add(wire.FormatCursor(wire.KeyEntry{Group: "g", Label: "a"}))
	f.Fuzz(func(t *testing.T, cursor string) {
		if e, err := wire.ParseCursor(cursor); err == nil && must(wire.ParseCursor(wire.FormatCursor(e))) != e {
			t.Fatalf("%q does not survive a round trip", cursor)
		}
	})
}

func TestAPeerThatKeepsReconnectingDoesNotStopListings(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("a")
	n.meddle = func(p *packet) bool { return p.from.peer.Party != 7 }
	for _, x := range n.parties() {
		n.restart(x)
		n.pass(0) // so it hears from one that has heard from all
	}
	for i := range 10 {
		n.restart(n.party(7))
		n.pass(time.Second)
		if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); i >= 4 && len(o.value.Keys) != 1 {
			t.Fatalf("listing %d gave %v", i, o.refusal)
		}
	}
}

func TestEachCallOfARunGetsVouchersForItsOwnKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("old")
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.RunReply); ok && len(m.Vouchers) > 0 && p.from.peer.Party <= 3 {
			m.Vouchers[0][0]++
			m.Vouchers = m.Vouchers[:1]
		}
		return true
	}
	var calls []*outcome[service.Created]
	for _, labels := range [][]string{{"a"}, {"b"}, {"old"}, {"c"}, {"d", "old", "e"}, {"f"}} {
		calls = append(calls, begin(n, n.coordinator(1).desk.Create, wanting(labels...)))
	}
	n.pass(0)
	for _, o := range calls {
		if !o.done || o.refusal != nil || !(service.VouchKeys{Keys: o.value.Keys}).Vouched(n.Manifest, o.value.Vouchers) {
			t.Errorf("got %+v", o)
		}
	}
}

func TestOnlyAFewLargeQuestionsAreWithThePartiesAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	large := service.VouchKeys{Keys: slices.Repeat(n.create(strings.Repeat("x", ident.MaxName)), 1000)}
	sent := 0
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.KeyQuery); ok && p.to == n.party(1) {
			sent += len(m.Request)
		}
		return true
	}
	var calls []*outcome[[]service.Voucher]
	for range 300 {
		calls = append(calls, begin(n, n.coordinator(1).desk.Vouch, large))
	}
	if n.pass(0); sent > 2<<20 || len(calls[0].value) < 2 || calls[299].code() != service.Retry {
		t.Errorf("a party got %d bytes at once; the first call gave %v, and the last %v", sent, calls[0].refusal, calls[299].refusal)
	}
	if o := call(n, n.coordinator(1).desk.Vouch, large); o.refusal != nil {
		t.Errorf("afterwards a call gives %v", o.refusal)
	}
}

func TestALabelThatIsInDoubtDoesNotHoldUpTheOthers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("known")
	n.newPuppet().all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore) // so that no party is sure of its own
	n.party(3).paused = true
	o := begin(n, n.coordinator(1).desk.FindAll, service.FindKeys{Names: []service.FindKey{{Group: "g", Label: "known"}, {Group: "g", Label: "typo"}}})
	if n.pass(150 * time.Millisecond); len(o.value) != 2 || o.value[0].Key != keys[0] {
		t.Fatalf("got %v, %v", o.value, o.refusal)
	}
}

func TestASilentTwinHoldsUpNoLabelThatIsFound(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	keys := n.create("known")
	desk := n.startDesk(1, 3).desk
	n.pass(time.Second)
	for _, x := range n.cell(0) {
		x.paused = true
	}
	for range 3 { // the later ones come in the middle of a round
		o := begin(n, desk.FindAll, service.FindKeys{Names: []service.FindKey{{Group: "g", Label: "known"}, {Group: "g", Label: "typo"}}})
		if n.pass(150 * time.Millisecond); len(o.value) != 2 || o.value[0].Key != keys[0] || o.value[1].Refusal.Code != service.Retry {
			t.Fatalf("got %v, %v", o.value, o.refusal)
		}
	}
}

func TestAPageOfPathsIsDerivedInAJob(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	key := n.create("parent")[0].ID
	n.amend(n.Cluster, func(r *policy.Rules) { r.Disabled = []ident.Key{{1}} }, 1)
	var signers []frost.Child
	n.party(1).derive(n.Gate(1), []service.GetKey{{ID: key, Path: "a"}, {ID: key}}, func(got []frost.Child) { signers = got })
	if signers != nil {
		t.Fatal("they are derived in the step")
	}
	n.pass(time.Millisecond)
	if child := must(n.Manifest.Binding.ChildOf(curve.Encoded(key), "a")); len(signers) != 2 || signers[0].Key != child.Key || ident.Key(signers[1].Key) != key {
		t.Errorf("the signers are %v", signers)
	}
}
