package ledger_test

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/testing/sim/ledger"
)

var (
	old, next = ledger.Cell{Epoch: 1, Number: 1}, ledger.Cell{Epoch: 2, Number: 1}
	c1, c2    = ledger.Node{Number: 1}, ledger.Node{Number: 2}
)

// book is a 4-of-7 ledger whose changes go through c1 in the first epoch.
type book struct{ *ledger.Ledger }

func (b book) confirm(kind ledger.Kind, ends *ledger.Fact) *ledger.Fact {
	f := b.Ask(ledger.Fact{Kind: kind, Epoch: 1, Key: "key", Ends: ends})
	b.Confirm(f, c1, 3, old)
	return f
}

func (b book) freeze() *ledger.Fact { return b.confirm(ledger.Freeze, nil) }

// confirmInBoth is for a change that goes through c1 once that serves the successor.
func (b book) confirmInBoth(f ledger.Fact) {
	f.Epoch, f.Key = 2, "key"
	b.Confirm(b.Ask(f), c1, 3, next, old)
}

// loseRevocation has the successor and c1 lose one, and the old epoch meet the successor again.
func (b book) loseRevocation(overruled bool) {
	b.confirmInBoth(ledger.Fact{Kind: ledger.Revocation, Overruled: overruled})
	b.wipe(next, 7)
	b.Replace(c1, ledger.Memory{})
	b.HandOver(old, next)()
}

func (b book) thawInSuccessor() { b.confirmInBoth(ledger.Fact{Kind: ledger.Thaw, Ends: b.freeze()}) }

func (b book) create() {
	b.Made(b.Ask(ledger.Fact{Kind: ledger.Label, Epoch: 1, Label: "a"}), "key", c1, old)
}

func (b book) createUnheard() {
	b.GiveUp(b.Ask(ledger.Fact{Kind: ledger.Label, Epoch: 1, Label: "a", Call: b.Call(c2, old)}))
}

func (b book) wipe(c ledger.Cell, parties int) {
	for p := range parties {
		b.Replace(ledger.Node{Cell: c, Number: p + 1}, ledger.Memory{})
	}
}

// handOverLostKey does something while a handover runs, of which the old parties have lost a key, and know it.
func (b book) handOverLostKey(meanwhile func()) {
	b.create()
	b.wipe(old, 7)
	b.rest(c1, old)
	ended := b.HandOver(old, next)
	meanwhile()
	ended()
}

// rest links a coordinator to every party of some cells.
func (b book) rest(coordinator ledger.Node, cells ...ledger.Cell) {
	var links []ledger.Link
	for _, c := range cells {
		for p := range 7 {
			links = append(links, ledger.Link{A: coordinator, B: ledger.Node{Cell: c, Number: p + 1}})
		}
	}
	b.Rest(links)
}

func TestVerdicts(t *testing.T) {
	signs := func(via ledger.Node, c ledger.Cell) func(book) error {
		return func(b book) error { return b.Call(via, c).Signed("key") }
	}
	denied := func(b book) error { return b.Call(c2, old).Denied("key") }
	deniedByNext := func(b book) error { return b.Call(c2, next).Denied("key") }
	renamed := func(b book) error { return b.Call(c2, old).Named("a", "other") }
	unknownToNext := func(b book) error { return b.Call(c2, next).Unknown("key") }
	alarm := func(b book) error { return b.Alarm(ledger.Node{Cell: old, Number: 2}, "") }
	for name, c := range map[string]struct {
		story  func(book)
		answer func(book) error
		want   error
	}{
		"a freeze":                        {func(b book) { b.freeze() }, signs(c2, next), ledger.ErrFrozenSigns},
		"a revocation":                    {func(b book) { b.confirm(ledger.Revocation, nil) }, signs(c2, old), ledger.ErrRevokedSigns},
		"a freeze that failed":            {func(b book) { b.GiveUp(b.Ask(ledger.Fact{Kind: ledger.Freeze, Key: "key"})) }, signs(c1, old), nil},
		"three lose it":                   {func(b book) { b.freeze(); b.wipe(old, 3) }, signs(c2, old), ledger.ErrFrozenSigns},
		"four lose it":                    {func(b book) { b.freeze(); b.wipe(old, 4) }, signs(c2, old), nil},
		"its coordinator keeps it":        {func(b book) { b.freeze(); b.wipe(old, 7) }, signs(c1, next), ledger.ErrFrozenSigns},
		"and gives it to the successor":   {func(b book) { b.freeze(); b.wipe(old, 7); b.rest(c1, next) }, signs(c2, next), ledger.ErrFrozenSigns},
		"but not to a cell out of reach":  {func(b book) { b.freeze(); b.wipe(old, 7); b.rest(c1, old) }, signs(c2, next), nil},
		"a handover carries it":           {func(b book) { b.wipe(next, 1); b.freeze(); b.HandOver(old, next)() }, signs(c2, next), ledger.ErrFrozenSigns},
		"a thaw":                          {func(b book) { b.confirm(ledger.Thaw, b.freeze()) }, signs(c1, old), nil},
		"the thaw of an earlier freeze":   {func(b book) { f := b.freeze(); b.freeze(); b.confirm(ledger.Thaw, f) }, signs(c1, old), ledger.ErrFrozenSigns},
		"denied while frozen":             {func(b book) { b.freeze() }, denied, nil},
		"denied after a thaw":             {func(b book) { b.confirm(ledger.Thaw, b.freeze()) }, denied, ledger.ErrThawUndone},
		"denied once the thaw is lost":    {func(b book) { b.confirm(ledger.Thaw, b.freeze()); b.wipe(old, 7) }, denied, nil},
		"denied by the epoch that thawed": {book.thawInSuccessor, deniedByNext, ledger.ErrThawUndone},
		"by the one before, at once":      {book.thawInSuccessor, denied, nil},
		"by that one, after a rest":       {func(b book) { b.thawInSuccessor(); b.rest(c1, old, next) }, denied, ledger.ErrThawUndone},
		"the old epoch kept a revocation": {func(b book) { b.loseRevocation(false) }, signs(c2, next), ledger.ErrRevokedSigns},
		"which was no news to it":         {func(b book) { b.loseRevocation(true) }, signs(c2, next), nil},
		"and still binds it":              {func(b book) { b.loseRevocation(true) }, signs(c2, old), ledger.ErrRevokedSigns},
		"the successor kept such a one":   {func(b book) { b.confirmInBoth(ledger.Fact{Kind: ledger.Revocation, Overruled: true}); b.wipe(next, 3) }, signs(c2, next), ledger.ErrRevokedSigns},
		"a second key":                    {book.create, renamed, ledger.ErrSecondKey},
		"a label that all have lost":      {func(b book) { b.create(); b.wipe(old, 7) }, renamed, nil},
		"a label that c1 has told of":     {func(b book) { b.create(); b.wipe(old, 7); b.rest(c1, old) }, renamed, ledger.ErrSecondKey},
		"a lost key that was never heard": {func(b book) { b.createUnheard(); b.wipe(old, 7); b.create(); b.rest(c1, old) }, renamed, nil},
		"a failed call before any loss":   {func(b book) { b.createUnheard(); b.create(); b.wipe(old, 7); b.rest(c1, old) }, renamed, ledger.ErrSecondKey},
		"an unknown key":                  {book.create, func(b book) error { return b.Call(c2, old).Unknown("key") }, ledger.ErrKeyUnknown},
		"a handover over a lost key":      {func(b book) { b.handOverLostKey(func() {}) }, unknownToNext, ledger.ErrKeyUnknown},
		"that is given up meanwhile":      {func(b book) { b.handOverLostKey(func() { b.Replace(c1, ledger.Memory{}) }) }, unknownToNext, nil},
		"an alarm about another party":    {func(b book) { b.wipe(old, 1) }, alarm, ledger.ErrFalseAlarm},
		"an alarm about one that lost it": {func(b book) { b.wipe(old, 2) }, alarm, nil},
	} {
		b := book{ledger.New(4, 7)}
		c.story(b)
		if err := c.answer(b); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, and expected %v", name, err, c.want)
		}
	}
}

func TestAFreezeDoesNotBindACallThatBeganBeforeIt(t *testing.T) {
	b := book{ledger.New(4, 7)}
	call := b.Call(c1, old)
	if b.freeze(); call.Signed("key") != nil {
		t.Error("it does")
	}
}
