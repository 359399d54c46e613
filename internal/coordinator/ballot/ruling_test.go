package ballot

import (
	"iter"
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
//	h  held, with no share       C  cancelled, and has signed S  has had a result
//	k  held, and has signed      r  knows another message     R  and has released a share for it
//	X  says x, and was given no seat
//
//	o  in reach, and has not looked    e  silent                    f  its copy says x, and it is in reach
//	O  the same, with no seat          E  the same, with no seat    p  says x, and may yet join the stamp
type view string

const (
	quorum  = 4
	heard   = "vhkcCrRxS"
	unheard = "oeOEfp"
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
func (v view) attempt(letters string) bool { return v.with(letters).Covers(set("1234")) }

var findingOf = map[byte]*wire.Finding{
	'v': {Verdict: wire.Vacant}, 'h': {Verdict: wire.Held}, 'c': {Verdict: wire.Cancelled}, 'x': {Verdict: wire.Closed}, 'S': {Verdict: wire.Settled},
	'k': {Verdict: wire.Held, Signed: true, Age: time.Minute},
	'C': {Verdict: wire.Cancelled, Signed: true, Age: time.Minute},
	'X': {Verdict: wire.Closed}, 'f': {Verdict: wire.Closed}, 'p': {Verdict: wire.Closed, Provisional: true},
	'r': {Verdict: wire.Conflict, Unsigned: true}, 'R': {Verdict: wire.Conflict},
}

func (v view) asCase(op service.Op) *Case {
	c := &Case{
		Op: op, Cluster: seven, Findings: new(Findings),
		Seats: seven.Everyone() &^ v.with("OEX"), Owing: v.with("oO"), Forked: v.with("f"),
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
	case v.count("R") > 0 && (v.count("S") > 0 || !v.lane("rRxoefOE")), v.count("S") > 0 && !v.attempt("kCSxoefOE") && !v.lane("SxoefOE"):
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
				letters = heard + unheard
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
	overViews(t, aboutAnID, func(op service.Op, v view, answer Answer) string {
		made := v.count("SR") > 0 || v.lane("xoefOE") || v.attempt("kCxoefOE")
		stopped := answer == NeverSigned || answer == Cancelled
		switch {
		case !answer.Final():
		case answer == Closed && v.count("x") < seven.Parties:
			return "some party may have a seat or a result"
		case answer == Closed:
		case (stopped || answer == NotFound) && made:
			return "it may have been signed"
		case (stopped || answer == NotFound) && v.count("kCoefp") > 0:
			return "one honest seat and three liars may have signed it"
		case (stopped || answer == NotFound) && v.count("x") > 0 && v.count(unheard) > 0:
			return "a party may have a copy of what three liars signed with a seat that has ended"
		case stopped && v.count("vhr") > 0:
			return "one honest seat and three liars may yet sign under it"
		case answer == Conflict && v.count("oefp") > 0:
			return "a liar may have caused it, while an honest seat has the signature"
		case stopped && (v.count("kC") > 0 || !v.lane("c")):
			return "it may be signed yet, or was once"
		case stopped && (answer == NeverSigned) != (op == service.Cancel):
			return "that is another call's answer"
		case answer == Conflict && (v.count("R") == 0 || v.lane("vhkoefp") || v.count("oO") > 0):
			return "one liar could have caused it, though the others can sign or have the signature"
		case answer == MessageNeeded && v.lane("S"+unheard) && v.count(unheard) > 0:
			return "the parties that were not heard could make four holders"
		case answer == MessageNeeded && v.lane("SvhkcC") && v.count("kC") > 0:
			return "a late publication could make four holders, and one has the message"
		case answer == MessageDropped && v.count("S") < seven.Parties:
			return "some party may have the message"
		}
		return ""
	})
}

// A party that was not heard is then heard, in any state. Others may still be away.
func TestNoFinalAnswerIsTakenBack(t *testing.T) {
	overViews(t, aboutAnID, func(op service.Op, v view, answer Answer) string {
		if !answer.Final() || answer == MessageNeeded {
			return ""
		}
		for p := range v.with(unheard).All() {
			states := heard
			if v.with("OE").Has(p) {
				states = "X"
			}
			for _, state := range states {
				later := v[:p-1] + view(state) + v[p:]
				if !later.possible(op) {
					continue
				}
				// A share that turns up may be one that a liar has denied, so the answer is then withheld.
				next := later.rule(op)
				if next != answer && (next.Final() || !strings.ContainsRune("SRkC", state)) && (state != 'R' || next != Conflict) {
					return "not on " + string(later)
				}
			}
		}
		return ""
	})
}

// Once t parties have looked, a caller is told of doubt unless the cluster itself has something left to do.
func TestEveryCaseEnds(t *testing.T) {
	overViews(t, aboutAnID, func(op service.Op, v view, answer Answer) string {
		switch {
		case answer.Final() || answer == InDoubt:
		case answer == Unread && v.lane("oeOE"):
		case answer == Signable && op == service.Sign && v.lane("vhk"): // a spend
		case answer == Contested && op == service.Sign && v.count("v") > 0: // a new ballot, after which none is vacant
		default:
			return "it could be told that for ever"
		}
		return ""
	})
}

func TestNothingThatCanBeSignedOrProvedIsCalledInDoubt(t *testing.T) {
	overViews(t, aboutAnID, func(op service.Op, v view, answer Answer) string {
		blank := v.count("kCSR") == 0
		switch {
		case answer != InDoubt:
		case v.lane("oeOE"):
			return "the parties that have not looked could sign it"
		case v.count("x") == seven.Parties:
			return "every party is closed"
		case op == service.Sign && v.count("SR") == 0 && v.lane("vhk"):
			return "it can be signed"
		case v.count("oefp") > 0, v.count("x") > 0 && v.count(unheard) > 0: // the only honest witness may be unheard
		case blank && v.lane("c") && v.count("vhr") == 0, blank && v.lane("vhcr") && op != service.Sign && op != service.Cancel:
			return "it has no signature"
		}
		return ""
	})
}

func TestWhatASeatSaysOfItsHolderPutsAnAnswerOff(t *testing.T) {
	withMessage := func(f *wire.Finding) { f.Result = &wire.Result{HasMessage: true} }
	for _, c := range []struct {
		what   string
		op     service.Op
		view   view
		change func(*wire.Finding) // of party 1's
		want   Answer
	}{
		{"a lost attempt", service.Lookup, "kkkxvvv", func(*wire.Finding) {}, InDoubt},
		{"a member may be denying its share", service.Lookup, "hkkkvvv", func(*wire.Finding) {}, InDoubt},
		{"a party in reach may outweigh the one that denies its share", service.Lookup, "hkkkvvo", func(*wire.Finding) {}, InDoubt},
		{"its last member may yet release", service.Lookup, "hkkkvvv", func(f *wire.Finding) { f.Flying = true }, UnderWay},
		{"its coordinator may have a signature", service.Cancel, "CCCxccc", func(*wire.Finding) {}, InDoubt},
		{"only one member's word shows it dead", service.Cancel, "CCCcccc", func(*wire.Finding) {}, InDoubt},
		{"its coordinator may yet finish the vote", service.Cancel, "CCCCccc", func(f *wire.Finding) { f.Voted, f.Age = true, 0 }, UnderWay},
		{"only a seat that did not sign has a vote", service.Cancel, "ccccccc", func(f *wire.Finding) { f.Voted, f.Age = true, time.Minute }, InDoubt},
		{"members are about to get the result", service.Lookup, "kSSSvvv", func(f *wire.Finding) { f.Age = 0 }, UnderWay},
		{"a member may yet ask for it", service.Lookup, "kSSSvvv", func(*wire.Finding) {}, InDoubt},
		{"open seats may yet be sent it", service.Lookup, "kSSxvvv", func(*wire.Finding) {}, InDoubt},
		{"even if no member waits for it", service.Lookup, "SSSxvxx", withMessage, InDoubt},
		{"but they will not bring its message", service.Lookup, "SSxxSSv", func(*wire.Finding) {}, MessageNeeded},
		{"one member that gets it will have the stubs", service.Lookup, "kSSxxxx", func(*wire.Finding) {}, InDoubt},
		{"too few will ever have it", service.Lookup, "SSSxxxx", withMessage, MessageNeeded},
		{"too few will, though a seat is open", service.Lookup, "SSxxvxx", withMessage, MessageNeeded},
		{"no party has its message", service.Lookup, "SSSSSSS", func(*wire.Finding) {}, MessageDropped},
		{"a party has only a copy", service.Lookup, "SSSSSSS", func(f *wire.Finding) { f.Copied = true }, MessageNeeded},
		{"a signer may be on an old disk", service.Lookup, "xSSSSSS", func(*wire.Finding) {}, MessageNeeded},
	} {
		given := c.view.asCase(c.op)
		given.Findings[1] = new(*given.Findings[1])
		c.change(given.Findings[1])
		if got, _ := given.Rule(); got != c.want {
			t.Errorf("%s: got answer %d, not %d", c.what, got, c.want)
		}
	}
}

func TestACancelThatMarkedNoSeatHasNoOutcome(t *testing.T) {
	c := &Case{Op: service.Cancel, Cluster: ident.Cluster{Threshold: 2, Parties: 3}, Succeeded: true}
	c.Votes.Hear(1, wire.Outlived)
	c.Votes.Hear(2, wire.Outlived)
	if answer, _ := c.Rule(); answer != Unmarked || answer.Final() {
		t.Errorf("a cancel with a successor's key gets answer %d", answer)
	}
}
