package ballot

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A view has a letter for each party. The only attempt is that of parties 1 to 4.
//
//	v  vacant                    c  cancelled                 x  no seat, and no result
//	h  held, with no share       C  cancelled, with its share S  has had a result
//	k  held, with its share      r  knows another message     R  and has released a share for it
//
//	o  in reach, and has not looked    e  silent             d  seems to have ended, as under a fork
//	O  the same, with no seat          E  the same, with no seat
type view string

const (
	quorum = 4
	heard  = "vhkcCrRxS"
	hoped  = "oeOE"
)

var seven = ident.Cluster{Threshold: quorum, Parties: 7}

func (v view) with(letters string) (s ident.PartySet) {
	for i := range len(v) {
		if strings.IndexByte(letters, v[i]) >= 0 {
			s = s.With(ident.Party(i + 1))
		}
	}
	return s
}

func (v view) count(letters string) int { return v.with(letters).Len() }

// lane reports whether some lane has only such seats, and attempt whether the attempt's has.
func (v view) lane(letters string) bool    { return v.count(letters) >= quorum }
func (v view) attempt(letters string) bool { return v.with(letters).Covers(attempts['a'].Members) }

var findingOf = map[byte]*wire.Finding{
	'v': {Verdict: wire.Vacant}, 'h': {Verdict: wire.Held}, 'c': {Verdict: wire.Cancelled}, 'x': {Verdict: wire.Closed}, 'S': {Verdict: wire.Settled},
	'k': {Verdict: wire.Held, Kept: wire.Kept{Attempt: attempts['a']}, Age: time.Minute},
	'C': {Verdict: wire.Cancelled, Kept: wire.Kept{Attempt: attempts['a']}, Age: time.Minute},
	'r': {Verdict: wire.Conflict, Unsigned: true}, 'R': {Verdict: wire.Conflict},
}

func (v view) asCase(op service.Op) *Case {
	c := &Case{
		Op: op, Cluster: seven, Findings: new(Findings),
		Seats: seven.Everyone() &^ v.with("xOE"), Unheard: v.with("oe"), Owing: v.with("oO"), Expected: v.with("eE"),
	}
	for i := range len(v) {
		c.Findings[i+1] = findingOf[v[i]]
	}
	return c
}

func (v view) rule(op service.Op) Answer {
	answer, _ := v.asCase(op).Rule()
	return answer
}

// possible reports whether honest parties could give such replies to the call.
func (v view) possible(op service.Op) bool {
	switch shared := v.count("kC") > 0; {
	case v[4:].count("kC") > 0, shared && (v[:4].count("r") > 0 || v.count("R") > 0):
		return false
	case v.count("R") > 0 && (v.count("S") > 0 || !v.lane("rRxoedOE")), v.count("S") > 0 && !v.attempt("kCSxoedOE") && !v.lane("SxoedOE"):
		return false
	case v.lane("rR"): // which is a conflict before there is any ruling
		return false
	case op == service.Cancel:
		return v.count("vhk") == 0
	case op == service.Lookup:
		return v.count("rR") == 0
	}
	return true
}

// views yields every combination, but for the order of the members and that of the others.
func views(op service.Op) iter.Seq[view] {
	return func(yield func(view) bool) {
		var extend func(v view, letters string) bool
		extend = func(v view, letters string) bool {
			switch len(v) {
			case seven.Parties:
				return !v.possible(op) || yield(v)
			case 0, quorum:
				letters = heard + hoped + "d"
			}
			for i := range len(letters) {
				if !extend(v+view(letters[i]), letters[i:]) {
					return false
				}
			}
			return true
		}
		extend("", "")
	}
}

func overViews(t *testing.T, ops []service.Op, check func(op service.Op, v view, answer Answer) (fault string)) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	for _, op := range ops {
		faults := 0
		for v := range views(op) {
			if fault := check(op, v, v.rule(op)); fault != "" {
				if t.Errorf("call %d on %s gets answer %d, but %s", op, v, v.rule(op), fault); faults == 5 {
					break
				}
				faults++
			}
		}
	}
}

var aboutAnID = []service.Op{service.Sign, service.Cancel, service.Lookup, service.Match}

// Each answer is checked against the lanes themselves, whatever the parties that were not heard may hold.
func TestEveryFinalAnswerIsTrue(t *testing.T) {
	overViews(t, append(aboutAnID[:4:4], service.HandOver), func(op service.Op, v view, answer Answer) string {
		made := v.count("SR") > 0 || v.lane("xoedOE") || v.attempt("kCxoedOE")
		rebuilt := v.count("kC") > 0 && v.attempt("kCoe")
		lost := v.count("kC") > 0 && v.attempt("kCxSdOE")
		unread := v.count("oO") > 0 || v.count("eE") > 0 && v.count("eEd") >= Copies || !v.lane(heard)
		unknown := answer == InDoubt || answer == Closed
		switch {
		case !answer.Final() || answer == MessageNeeded || answer == MessageDropped:
		case op == service.HandOver:
			if v.count("oe") > 0 || made && unread {
				return "a party may yet store it, or have it"
			}
		case rebuilt:
			return "its signature may be rebuilt"
		case (answer == NeverSigned || answer == NotFound) && made:
			return "it may have been signed"
		case answer == NeverSigned && (op != service.Cancel || v.count("kC") > 0 || v.lane("vhrRoed")):
			return "it may be signed yet, or was once"
		case op == service.Cancel && v.lane("oedOE"):
			return "some lane has no party that replied to it"
		case answer == NotFound:
		case answer == Cancelled && (v.count("cC") == 0 || v.lane("vhkSoed") || v.count("r") > 0 && v.lane("vroed")):
			return "some lane has not cancelled it"
		case answer == Conflict && v.count("R") == 0:
			return "no other message has a share"
		case (unknown || answer == Conflict) && v.lane("vhkoe") && !lost:
			return "it can still be signed"
		case unknown && v.count("r") > 0 && v.count("kC") == 0 && v.lane("vroe"):
			return "another message can still be signed"
		case unknown && v.count("R") > 0:
			return "another message may have been signed"
		case made && unread:
			return "a party that has not looked may have its signature"
		}
		return ""
	})
}

// A party that was worth waiting for is then heard, in any state. Others may still be away.
func TestNoFinalAnswerIsTakenBack(t *testing.T) {
	overViews(t, aboutAnID, func(op service.Op, v view, answer Answer) string {
		if !answer.Final() || answer == MessageNeeded {
			return ""
		}
		for p := range v.with(hoped).All() {
			states := heard
			if v.with("OE").Has(p) {
				states = "x"
			}
			for _, state := range states {
				later := v[:p-1] + view(state) + v[p:]
				if !later.possible(op) || strings.ContainsRune("SRkC", state) {
					continue // TestEveryFinalAnswerIsTrue covers what it may have signed
				}
				if next := later.rule(op); !slices.Contains(sameSense(answer), next) {
					return "not on " + string(later)
				}
			}
		}
		return ""
	})
}

// sameSense is the answers that may follow one. After doubt, cancelled says only that there will be no new signature.
func sameSense(answer Answer) []Answer {
	switch answer {
	case InDoubt, Closed:
		return []Answer{InDoubt, Closed, Cancelled}
	case NotFound:
		return []Answer{NotFound, Cancelled}
	default:
		return []Answer{answer}
	}
}

// Once no party is worth waiting for, and t have looked, all that is left is something that the cluster then does.
func TestEveryCaseEnds(t *testing.T) {
	overViews(t, append(aboutAnID[:4:4], service.HandOver), func(op service.Op, v view, answer Answer) string {
		switch {
		case answer.Final() || v.count(hoped) > 0 || !v.lane(heard):
		case answer == Signable && op == service.Sign && v.lane("vhk"): // a spend or a takeover
		case answer == Contested && op == service.Sign && v.count("v") > 0: // a takeover, after which none is vacant
		case answer == UnderWay && v.attempt("kC"): // an orphan's inquiry
		default:
			return "nothing is left to wait for"
		}
		return ""
	})
}

func TestWhatASeatSaysOfItsHolderPutsAnAnswerOff(t *testing.T) {
	for _, c := range []struct {
		what   string
		op     service.Op
		view   view
		change func(*wire.Finding) // of party 1's
		want   Answer
	}{
		{"a lost attempt", service.Lookup, "kkkxvvv", func(*wire.Finding) {}, InDoubt},
		{"its call may try again", service.Lookup, "kkkxvvv", func(f *wire.Finding) { f.Tried, f.Age = true, 20*time.Second }, Signable},
		{"its call is too old to", service.Lookup, "kkkxvvv", func(f *wire.Finding) { f.Tried = true }, InDoubt},
		{"its coordinator may hedge", service.Lookup, "kkkxvvv", func(f *wire.Finding) { f.Age = 0 }, Signable},
		{"an unfinished attempt", service.Lookup, "hkkkvvv", func(*wire.Finding) {}, NotFound},
		{"its last member may yet release", service.Lookup, "hkkkvvv", func(f *wire.Finding) { f.Flying = true }, UnderWay},
		{"a caller may hand it over", service.Cancel, "CCCxccc", func(f *wire.Finding) { f.Awaited = true }, Awaited},
		{"no caller took a dead attempt", service.Cancel, "CCCcccc", func(f *wire.Finding) { f.Awaited = true }, InDoubt},
		{"members are about to get the result", service.Lookup, "kSSSvvv", func(f *wire.Finding) { f.Age = time.Second }, UnderWay},
		{"only a member that missed the result has its message", service.Lookup, "kSSSSSS", func(f *wire.Finding) { f.Age = time.Second }, MessageNeeded},
		{"no party has its message", service.Lookup, "SSSSSSS", func(*wire.Finding) {}, MessageDropped},
		{"a party has only a copy", service.Lookup, "SSSSSSS", func(f *wire.Finding) { f.Copied = true }, MessageNeeded},
		{"a member never got the result", service.Lookup, "kSSSvvv", func(*wire.Finding) {}, MessageNeeded},
	} {
		given := c.view.asCase(c.op)
		given.Findings[1] = new(*given.Findings[1])
		c.change(given.Findings[1])
		if got, _ := given.Rule(); got != c.want {
			t.Errorf("%s: got answer %d, not %d", c.what, got, c.want)
		}
	}
}
