package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// bystander is a second client, which sends each group's coordinator a tenth of what that can sign.
type bystander struct {
	*loaded
	tagger                 *approval.Tagger
	answers, late, refused int // in the flood's first second
}

// listSecondClient has every operator let another client use all keys.
func (w *world) listSecondClient() *approval.Tagger {
	second := fixture.Seeded(200).Client
	w.revoke(func(r *policy.Rules) {
		r.Clients = append(r.Clients, policy.Client{Name: "second", Key: second.Public(), Use: []string{policy.AnyGroup}})
	}, w.cluster.Everyone())
	w.settle()
	return approval.NewTagger(second, w.fixture.Manifest)
}

func (b *bystander) join(l *loaded) {
	b.loaded = l
	b.tagger = l.listSecondClient()
	l.after(2*time.Second, b.call)
}

func (b *bystander) call() {
	if b.start != 0 && b.now >= b.start+time.Second {
		return
	}
	for _, via := range b.homes {
		b.hand(via, b.callBy(via, b.tagger, b))
	}
	b.after(10*time.Second/cellRate, b.call)
}

// Answer implements service.Caller.
func (b *bystander) Answer(c *service.Call) {
	sent := time.Duration(c.Ref)
	if b.start == 0 || sent < b.start {
		return
	}
	b.answers++
	if c.Refusal != nil {
		b.refused++
	} else if b.now-sent > promise {
		b.late++
	}
}

// besideFlood has the first client leap from a quarter of the peak to four times what the cell can sign.
func besideFlood(t *testing.T, seed uint64) *bystander {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	b := new(bystander)
	c := loadCase{seconds: 1, strike: func(l *loaded) { l.rate = steadily(4 * cellRate) }}
	c.prepare = func(l *loaded) {
		l.rate = steadily(usualRate / 4)
		b.join(l)
	}
	c.mustRun(t, seed)
	t.Logf("seed %d: of %d calls, %d were late and %d refused; the flood got %d", seed, b.answers, b.late, b.refused, b.signedIn[0])
	return b
}

// No shares come back, so the first client's calls keep the window full.
func TestAModestClientDoesNotWaitForAWindowThatAnotherHasFilled(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		l := &loaded{world: w}
		modest := w.listSecondClient()
		l.hand(c1, l.callBy(c1, w.tagger, nobody{}), l.callBy(c1, modest, nobody{}))
		w.settle()

		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeShares }
		spends := tap[*wire.Spend](w)
		flood := make([]request, 40)
		for i := range flood {
			flood[i] = w.fresh(c1)
			flood[i].message = strings.Repeat("x", 60<<10)
		}
		w.submit(c1, flood...)
		w.run(10 * ms)
		l.hand(c1, l.callBy(c1, modest, nobody{}))
		w.run(40 * ms)

		sent := map[ident.Client]int{}
		for _, spend := range *spends {
			for _, item := range spend.m.Items {
				sent[item.Client]++
			}
		}
		w.require(sent[w.tagger.Client()] < len(flood)*w.cluster.Threshold, "the window had room for the whole flood")
		w.require(sent[modest.Client()] > 0, "the modest client's call still waits")
	})
}

func TestAFloodMakesNoCallOfAnotherClientLate(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			if b := besideFlood(t, seed); b.late+b.refused > 0 {
				t.Fail()
			}
		})
	}
}
