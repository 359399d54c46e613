package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/known"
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

func (b *bystander) join(l *loaded) {
	second := fixture.Seeded(200).Client
	l.revoke(func(r *policy.Rules) {
		r.Clients = append(r.Clients, policy.Client{Name: "second", Key: second.Public(), Use: []string{policy.AnyGroup}})
	}, l.cluster.Everyone())
	l.settle()
	b.loaded = l
	b.tagger = approval.NewTagger(second, l.fixture.Manifest)
	l.after(2*time.Second, b.call)
}

func (b *bystander) call() {
	if b.start != 0 && b.now >= b.start+time.Second {
		return
	}
	for _, via := range b.homes {
		b.hand(via, b.newCall(via, b.tagger, b))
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
	t.Logf("seed %d: of %d calls, %d were late and %d refused", seed, b.answers, b.late, b.refused)
	return b
}

func TestAFloodMakesNoCallOfAnotherClientLate(t *testing.T) {
	t.Parallel()
	miss := firstMiss(1, func(seed uint64) error {
		b := besideFlood(t, seed)
		if b.refused > 0 || b.late > b.answers/25 {
			t.Error("it is worse than is known")
		}
		if b.late > 0 {
			return fmt.Errorf("%d of %d calls were late", b.late, b.answers)
		}
		return nil
	})
	known.Bug(t, "flood-makes-others-late", miss)
}
