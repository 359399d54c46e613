package witness_test

import (
	"flag"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// This is a model of rule 40, searched in every order of its steps. It has one job, two gateways of which one may restart,
// and three parties of which any two make a poll. The store is copied once, at any moment, and each transaction may reach
// either copy, which covers a restore, a failover and two primaries. A transaction may commit without its gateway hearing so.
// One request ID has one signature, so an ID stands for its signature. Even then it may be in doubt, or expire.

var deeper = flag.Int("deeper", 0, "more transactions for the model to search")

// slip is a departure from the rule.
type slip string

const (
	storeCounts  slip = "the store numbers the marks"
	unchecked    slip = "a transaction looks only for its own writer's mark"
	dropsUnfound slip = "a mark names those that its gateway learnt of after the transaction"
	unsettled    slip = "a cancel's outcome is given as soon as it is stored"
	hasty        slip = "a signature is given as soon as it is stored"
	unverified   slip = "an outcome is given as soon as its poll has ended"
	// The rest are the rule's limits.
	amnesia  slip = "a party forgets"
	twoCells slip = "two cells hear nothing of each other"
)

const writers = 3

// marks has a number for each writer, or zero.
type marks [writers]uint8

// The ends of a job, besides the ID that was signed.
const (
	neverSigned = 6 + iota
	withdrawn
)

type row struct {
	id, end                    uint8
	givenUp, closing, unproved bool
}

type database struct {
	row
	marks marks
}

type gateway struct {
	writer, tried, own uint8
	known              marks
	call
}

// call is zero between calls.
type call struct {
	begun, cancels bool
	seen, next     row
	asking         bool  // about seen.id
	polling        bool  // and has not chosen its parties
	unheard        uint8 // the parties of the poll
}

type state struct {
	copies                     [2]database
	gateways                   [2]gateway
	parties                    [6]marks
	found                      [writers][10]marks // by each mark
	copied, restarted, forgot  bool
	transactions, unheard, ids uint8
	signed, cancelled, given   uint8 // sets of IDs and of ends
}

type model struct {
	slip                   slip
	gateways, transactions int
}

// keep adds a mark to a set, and drops those that it implies.
func (s *state) keep(set *marks, writer int, number uint8) {
	for w, n := range set {
		if number == 0 || n != 0 && (w == writer && n >= number || s.found[w][n][writer] >= number) {
			return
		}
	}
	for w := range set {
		if set[w] <= s.found[writer][number][w] {
			set[w] = 0
		}
	}
	set[writer] = number
}

func (m model) steps(s state, visit func(state, string)) {
	if next := s; !s.restarted && s.gateways[0].tried > 0 {
		next.gateways[0], next.restarted = gateway{writer: 2}, true
		visit(next, "g0 restarts")
	}
	if next := s; m.slip == amnesia && !s.forgot {
		next.parties[0], next.forgot = marks{}, true
		visit(next, "party 0 forgets")
	}
	for i, g := range s.gateways[:m.gateways] {
		as := func(next state, step string) { visit(next, [...]string{"g0 ", "g1 "}[i]+step) }
		if g.asking {
			m.ask(s, i, as)
		}
		if g.polling || g.unheard != 0 {
			m.poll(s, i, as)
		} else if g.seen.end != 0 {
			m.verify(s, i, as)
		} else if !g.asking && int(s.transactions) < m.transactions {
			m.transact(s, i, as)
			if next := s; !s.copied { // which matters only just before a transaction
				next.copies[1], next.copied = s.copies[0], true
				m.transact(next, i, func(next state, step string) { as(next, "leaves a copy B, and "+step) })
			}
		}
	}
}

func (db *database) has(known marks) bool {
	return known[0] <= db.marks[0] && known[1] <= db.marks[1] && known[2] <= db.marks[2]
}

// verify gives the call's outcome if some copy has all the marks. It stores none. No copy loses any, so this also stands for finding them during the poll.
func (m model) verify(s state, i int, visit func(state, string)) {
	g := &s.gateways[i]
	if known := m.sought(g); m.slip == unverified || s.copies[0].has(known) || s.copied && s.copies[1].has(known) {
		s.given |= 1 << g.seen.end
	}
	g.call = call{}
	visit(s, "verifies")
}

func (m model) sought(g *gateway) (known marks) {
	if m.slip != unchecked {
		return g.known
	}
	known[g.writer] = g.own
	return known
}

func (m model) poll(s state, i int, visit func(state, string)) {
	quorums := []uint8{s.gateways[i].unheard}
	if s.gateways[i].polling {
		if quorums = []uint8{0b011, 0b101, 0b110}; m.slip == twoCells {
			quorums = []uint8{0b011, 0b011 << 3}
		}
	}
	for _, quorum := range quorums {
		next, p := s, bits.TrailingZeros8(quorum)
		g := &next.gateways[i]
		g.polling, g.unheard = false, quorum&(quorum-1)
		if m.slip == dropsUnfound {
			next.found[g.writer][g.own] = next.parties[p]
			next.found[g.writer][g.own][g.writer] = 0
		}
		next.keep(&next.parties[p], int(g.writer), g.own)
		for w, n := range next.parties[p] {
			next.keep(&g.known, w, n)
		}
		visit(next, [...]string{"polls 0", "polls 1", "polls 2", "polls 3", "polls 4"}[p])
	}
}

// ask mirrors job.Worker.
func (m model) ask(s state, i int, visit func(state, string)) {
	seen := s.gateways[i].seen
	id, signing := uint8(1)<<seen.id, !seen.givenUp && !seen.closing
	reply := func(step string, signed, cancelled uint8, write row) {
		next := s
		next.signed, next.cancelled = s.signed|signed, s.cancelled|cancelled
		next.gateways[i].asking, next.gateways[i].next = false, write
		visit(next, step)
	}
	noSignature := func(step string, unproved bool) {
		switch {
		case !seen.closing:
			reply(step, 0, id, row{id: 0xff, unproved: unproved})
		case unproved:
			reply(step, 0, id, row{id: seen.id, end: withdrawn})
		default:
			reply(step, 0, id, row{id: seen.id, end: neverSigned})
		}
	}
	switch {
	case s.signed&id != 0 || signing && s.cancelled&id == 0:
		reply("has the signature", id, 0, row{id: seen.id, end: seen.id})
	case !signing:
		noSignature("cancels the ID", seen.unproved)
	}
	if signing {
		reply("finds the ID in doubt", 0, 0, row{id: seen.id, givenUp: true, unproved: seen.unproved})
	} else {
		noSignature("cancels the ID, in doubt", true)
	}
}

func (m model) transact(s state, i int, visit func(state, string)) {
	calls := []call{s.gateways[i].call}
	if !calls[0].begun {
		calls = []call{{begun: true, next: row{id: 0xff}}, {begun: true, cancels: true, next: row{end: neverSigned}}}
	}
	for at, db := range s.copies {
		g := s.gateways[i]
		if g.known = m.sought(&g); at == 1 && (!s.copied || db == s.copies[0]) || !db.has(g.known) {
			continue
		}
		for _, c := range calls {
			next := s
			number := m.commit(&next, &next.copies[at], &next.gateways[i], c)
			if unheard := next; s.unheard < 1 || s.unheard < 2 && m.slip == storeCounts {
				unheard.unheard++
				visit(unheard, [...]string{"commits at A, unheard", "commits at B, unheard"}[at])
			}
			me := &next.gateways[i]
			me.own, next.found[me.writer][number] = number, g.known
			next.found[me.writer][number][me.writer] = 0
			next.keep(&me.known, int(me.writer), number)
			me.call = m.takeUp(&next, c, next.copies[at].row)
			visit(next, [...]string{"commits at A", "commits at B"}[at]+map[bool]string{true: " to cancel"}[c.cancels])
		}
	}
}

func (m model) commit(s *state, db *database, g *gateway, c call) (number uint8) {
	s.transactions++
	g.tried++
	if g.call, number = (call{}), g.tried; m.slip == storeCounts {
		number = db.marks[g.writer] + 1
	}
	db.marks[g.writer] = number
	if db.end == 0 && db.row == c.seen {
		if db.row = c.next; db.id == 0xff {
			s.ids++
			db.id = s.ids
		}
	}
	return number
}

// takeUp mirrors job.Worker and jobs.batch.
func (m model) takeUp(s *state, c call, stored row) call {
	c.seen, c.next = stored, stored
	switch {
	case stored.end >= neverSigned && m.slip == unsettled, stored.end != 0 && stored.end < neverSigned && m.slip == hasty:
		s.given |= 1 << stored.end
		return call{}
	case stored.end != 0:
		c.polling = true
	case c.cancels && !stored.closing:
		c.next = row{id: stored.id, closing: true, unproved: stored.unproved}
	default:
		c.asking = true
	}
	return c
}

// tidy makes one of the states that differ only in the parties' order, or in marks that nobody has.
func (m model) tidy(s *state) {
	found := s.found
	s.found = [writers][10]marks{}
	for _, g := range s.gateways {
		own := marks{}
		own[g.writer] = g.own
		for _, set := range [...]marks{own, g.known, s.parties[0], s.parties[1], s.parties[2], s.parties[3], s.parties[4]} {
			for w, n := range set {
				s.found[w][n] = found[w][n]
			}
		}
	}
	if s.gateways[0].unheard|s.gateways[1].unheard == 0 && m.slip != twoCells {
		slices.SortFunc(s.parties[:3], func(a, b marks) int { return slices.Compare(b[:], a[:]) })
	}
}

// search returns the shortest trace in which the job has two outcomes, if there is one, and all the outcomes that it met.
func (m model) search() (trace []string, states int, outcomes uint8) {
	type arrival struct {
		state
		from int
		step string
	}
	queue := []arrival{{state: state{gateways: [2]gateway{1: {writer: 1}}}}}
	met := map[state]bool{queue[0].state: true}
	for i := 0; i < len(queue); i++ {
		if outcomes |= queue[i].given; bits.OnesCount8(queue[i].given) > 1 {
			for ; i > 0; i = queue[i].from {
				trace = append(trace, queue[i].step)
			}
			slices.Reverse(trace)
			return trace, len(queue), outcomes
		}
		m.steps(queue[i].state, func(next state, step string) {
			if m.tidy(&next); !met[next] {
				met[next] = true
				queue = append(queue, arrival{next, i, step})
			}
		})
	}
	return nil, len(queue), outcomes
}

func TestTheModelGivesAJobOneOutcome(t *testing.T) {
	for _, m := range []model{{"", 2, 3 + *deeper}, {"", 1, 6 + *deeper}} {
		trace, states, outcomes := m.search()
		t.Logf("%d gateways, %d transactions: %d states", m.gateways, m.transactions, states)
		if trace != nil {
			t.Errorf("two outcomes: %s", strings.Join(trace, "; "))
		}
		if want := uint8(1<<1 | 1<<2 | 1<<neverSigned | 1<<withdrawn); m.transactions > 4 && outcomes&want != want {
			t.Errorf("the search met only the outcomes %b", outcomes)
		}
	}
}

func TestEachSlipGivesTheModelsJobTwoOutcomes(t *testing.T) {
	for _, slip := range []slip{storeCounts, unchecked, dropsUnfound, unsettled, hasty, unverified, amnesia, twoCells} {
		trace, states, _ := model{slip, 1, 7}.search()
		if t.Logf("%s, in %d states: %s", slip, states, strings.Join(trace, "; ")); trace == nil {
			t.Errorf("the job has one outcome though %s", slip)
		}
	}
}
