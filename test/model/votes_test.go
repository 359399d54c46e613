// Package model checks the rule by which seats choose a name's signature (rule 39), apart from the code.
//
// It has one name under one stamp of seven seats. Any message may be lost, repeated or late, and a seat that dies is one that
// is never picked again. A reply is counted as it is sent, since a ballot may propose at any time.
package model

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	parties, threshold = 7, 4
	everyone           = set(1<<parties - 1)
	ballots            = 4
	stepsInWalk        = 50
)

// set is of parties, ballots or signatures.
type set uint64

func (s set) has(i int) bool { return s>>i&1 == 1 }
func (s set) size() int      { return bits.OnesCount64(uint64(s)) }

// slip is a mistake that a builder might make.
type slip string

const (
	none                slip = ""
	ignoresEarlier      slip = "earlier ballots' seats are ignored"
	fewEarlierSeats     slip = "one seat too few of an earlier ballot"
	fewVotes            slip = "one vote too few"
	remembersLast       slip = "a seat remembers only its last ballot"
	undeclaredVote      slip = "an undeclared seat's vote counts"
	votesBelowPromise   slip = "a seat votes below its promise"
	firstVoteWins       slip = "the first vote that is heard wins"
	proposesTwice       slip = "a hedge's signature is proposed too"
	voteIsNoPromise     slip = "a vote does not raise the promise"
	storesOnVoting      slip = "a seat stores what it votes for"
	disregardsProposed  slip = "a ballot that has proposed is disregarded"
	disregardedProposes slip = "a ballot that was disregarded proposes"
	disregardsOthers    slip = "another coordinator's ballot is disregarded"
	disregardsNothing   slip = "a coordinator never disregards its own ballots"
	cancelStopsVotes    slip = "a cancelled seat does not vote"
	cancelStopsNothing  slip = "a cancelled seat releases shares"
	voteIsProof         slip = "never_signed looks at votes, and not at shares"
	fourAreProof        slip = "never_signed takes the word of four seats"
	invalidVoteCounts   slip = "an invalid vote counts"
	fourPromisesAlways  slip = "a later ballot asks only its lane"
	oneVoteChooses      slip = "one vote chooses among four declared seats"
	skipsDeclared       slip = "a canvass leaves out a seat that an earlier ballot declared"
	forgetsProposed     slip = "seats forget a ballot that has proposed"
	forgottenProposes   slip = "a ballot that seats were told to forget proposes"
	forgetsNothing      slip = "seats never forget a ballot"
	closedSeatStores    slip = "a seat that has closed the name takes a result"
	sixAreClosed        slip = "outcome_unknown takes the word of six seats"
)

// world is what may go wrong, besides silence.
type world struct {
	cancels bool
	whole   bool // every ballot declares the whole stamp
	closes  bool // seats close the name, at any time
	clone   bool // party 0's memory is copied at some time; a canvass is then answered by five parties, and by every declared seat
	liars   int  // the first parties
}

// signature is a number from 1. Zero is none.
type signature int

const invalid signature = 63

type vote struct {
	ballot    int
	signature signature
}

type seat struct {
	promised            int
	met                 set // the ballots that it has promised
	vote                vote
	released, cancelled bool
	closed, holds       bool // a result
}

type promise struct {
	met  set
	vote vote
}

type ballot struct {
	owner       int
	declared    set
	cancels     bool
	disregarded bool

	heard    set
	promises [parties]promise
	order    []int       // in which they came
	signed   []signature // by its attempts
	proposed []signature // one at most, without a slip
	voters   [2]set
}

// walk is one history.
type walk struct {
	world
	slip slip
	dice *rand.Rand

	seats   [parties + 1]seat // the last is party 0's clone
	cloned  bool
	ballots []*ballot // by number, from 1
	made    signature // the latest that has all its shares
	stored  set
	denied  bool // a caller was told never_signed
	ended   bool // or outcome_unknown
}

func (w *walk) lies(party int) bool { return party < w.liars }

// seat is the process that a message to a party reaches.
func (w *walk) seat(party int) *seat {
	if party == 0 && w.cloned && w.dice.IntN(2) == 0 {
		return &w.seats[parties]
	}
	return &w.seats[party]
}

func (w *walk) some(n int) (s set) {
	for _, party := range w.dice.Perm(parties)[:n] {
		s |= 1 << party
	}
	return s
}

func (w *walk) begin(owner int, declared set, cancels bool) int {
	w.ballots = append(w.ballots, &ballot{owner: owner, declared: declared, cancels: cancels})
	return len(w.ballots) - 1
}

func (w *walk) promise(number, party int, s *seat) {
	b := w.ballots[number]
	s.cancelled = s.cancelled || b.cancels
	if b.heard.has(party) || s.closed || number < s.promised && !w.lies(party) {
		return
	}
	p := promise{s.met, s.vote}
	if w.lies(party) {
		p = promise{set(w.dice.IntN(1 << number)), vote{w.dice.IntN(number + 1), []signature{0, invalid, w.made}[w.dice.IntN(3)]}}
	}
	b.heard, b.promises[party], b.order = b.heard|1<<party, p, append(b.order, party)
	if w.slip == remembersLast {
		s.met = 0
	}
	s.promised, s.met = number, s.met|1<<number
}

// spend has a lane sign. Each member promises as it releases its share, and releases it even if it has promised a higher ballot.
func (w *walk) spend(number int, lane, reached set) {
	var released set
	for party := range parties {
		if s := w.seat(party); (lane & reached).has(party) && (!s.cancelled || w.lies(party) || w.slip == cancelStopsNothing) {
			s.released, released = true, released|1<<party
			w.promise(number, party, s)
		}
	}
	if b := w.ballots[number]; released == lane {
		w.made++
		b.signed = append(b.signed, w.made)
	}
}

// highest is the highest valid vote among some of a ballot's promises, and the ballots that those seats had met.
func (w *walk) highest(b *ballot, heeded set) (highest vote, met set) {
	for _, party := range b.order {
		p := b.promises[party]
		if !heeded.has(party) {
			continue
		}
		met |= p.met
		counts := p.vote.signature != 0 && (p.vote.signature != invalid || w.slip == invalidVoteCounts)
		if counts && p.vote.ballot > highest.ballot && (w.slip != firstVoteWins || highest.ballot == 0) {
			highest = p.vote
		}
	}
	return highest, met
}

func (w *walk) mayDisregard(by, earlier *ballot) bool {
	own := earlier.owner == by.owner || w.slip == disregardsOthers
	return own && w.slip != disregardsNothing && (earlier.proposed == nil || w.slip == disregardsProposed)
}

func (w *walk) uncanvassed(earlier *ballot, heard set) bool {
	return w.clone && w.slip != skipsDeclared && earlier.declared != everyone && earlier.declared&^heard != 0
}

// forget has a ballot's owner tell some seats that it will never propose.
func (w *walk) forget(number int, reached set) {
	b := w.ballots[number]
	if b.proposed != nil && w.slip != forgetsProposed || w.slip == forgetsNothing {
		return
	}
	b.disregarded = b.disregarded || w.slip != forgottenProposes
	for party := range parties {
		if reached.has(party) {
			w.seat(party).met &^= 1 << number
		}
	}
}

// close asks some seats to close the name. One that has a result gives that instead.
func (w *walk) close(reached set) {
	closed := 0
	for party := range parties {
		s := w.seat(party)
		if s.closed = s.closed || reached.has(party) && !s.holds; s.closed {
			s.cancelled, closed = true, closed+1
		}
	}
	w.ended = w.ended || closed == parties || w.slip == sixAreClosed && closed == parties-1
}

// publish brings what was chosen to a seat, however late.
func (w *walk) publish(s *seat) {
	s.holds = s.holds || w.stored != 0 && (!s.closed || w.slip == closedSeatStores)
}

// propose applies the rule to some of a ballot's promises.
func (w *walk) propose(number int, heeded set) {
	b, promises, ofEarlier := w.ballots[number], threshold, threshold
	heeded &= b.heard
	if w.clone && number > 1 && w.slip != fourPromisesAlways {
		promises++
	}
	if w.slip == fewEarlierSeats {
		ofEarlier--
	}
	if w.slip == proposesTwice && len(b.proposed) == 1 && len(b.signed) > 1 {
		b.proposed = append(b.proposed, b.signed[len(b.signed)-1])
	}
	if b.proposed != nil || heeded.size() < promises || b.disregarded && w.slip != disregardedProposes {
		return
	}
	highest, met := w.highest(b, heeded)
	for e := highest.ballot + 1; e < number && w.slip != ignoresEarlier; e++ {
		if earlier := w.ballots[e]; met.has(e) && ((heeded&earlier.declared).size() < ofEarlier || w.uncanvassed(earlier, heeded)) {
			if !w.mayDisregard(b, earlier) {
				return
			}
			earlier.disregarded = earlier.disregarded || earlier.owner == b.owner
		}
	}
	if highest.signature != 0 {
		b.proposed = []signature{highest.signature}
	} else if b.signed != nil {
		b.proposed = b.signed[:1:1]
	}
}

func (w *walk) vote(number, which, party int) {
	b, s := w.ballots[number], w.seat(party)
	if s.closed || number < s.promised && w.slip != votesBelowPromise && !w.lies(party) || s.cancelled && w.slip == cancelStopsVotes {
		return
	}
	if s.vote = (vote{number, b.proposed[which]}); w.slip != voteIsNoPromise {
		s.promised = max(s.promised, number)
	}
	if b.declared.has(party) || w.slip == undeclaredVote {
		b.voters[which] |= 1 << party
	}
	need := b.declared.size() - threshold + 1
	if w.slip == fewVotes {
		need--
	}
	if w.slip != oneVoteChooses {
		need = max(need, 2)
	}
	if b.voters[which].size() >= need || w.slip == storesOnVoting {
		w.stored |= 1 << b.proposed[which]
	}
}

// deny asks some seats, once they are cancelled, whether the name was ever signed.
func (w *walk) deny(asked set) {
	for party := range parties {
		s := w.seat(party)
		if asked.has(party) && !w.lies(party) && (!s.cancelled || s.vote.signature != 0 || s.released && w.slip != voteIsProof) {
			return
		}
	}
	w.denied = w.denied || asked == everyone || w.slip == fourAreProof && asked.size() >= threshold
}

// step has one ballot, mostly the latest, reach some seats.
func (w *walk) step() {
	latest := len(w.ballots) - 1
	number := latest
	if w.dice.IntN(2) == 0 {
		number = 1 + w.dice.IntN(latest)
	}
	b, reached := w.ballots[number], w.some(1+w.dice.IntN(parties))
	switch move := w.dice.IntN(9); {
	case move == 1 && !w.clone && !w.closes:
		w.forget(number, []set{everyone, reached}[w.dice.IntN(2)])
	case move == 1 && w.closes:
		w.close(reached)
		w.publish(w.seat(w.dice.IntN(parties)))
	case move == 0 && latest < ballots:
		w.beginAny()
	case move < 3 && w.clone && !w.cloned:
		w.seats[parties], w.cloned = w.seats[0], true
	case move < 4 && b.cancels, move == 2:
		for party := range parties {
			if reached.has(party) {
				w.promise(number, party, w.seat(party))
			}
		}
	case move < 5 && !b.cancels:
		w.spend(number, w.some(threshold), []set{everyone, everyone, reached}[w.dice.IntN(3)])
	case move == 4:
		w.deny(reached)
	default:
		w.propose(number, []set{everyone, reached}[w.dice.IntN(2)])
		which := w.dice.IntN(max(len(b.proposed), 1))
		reached = w.some([]int{0, 1, threshold, threshold}[w.dice.IntN(4)])
		for party := range parties {
			if b.proposed != nil && reached.has(party) {
				w.vote(number, which, party)
			}
		}
	}
}

func (w *walk) beginAny() {
	if last := len(w.ballots) - 1; last > 0 && w.dice.IntN(4) == 0 {
		w.forget(last, everyone)
	}
	declared := everyone
	if !w.whole && w.dice.IntN(2) == 0 {
		declared = w.some(threshold + w.dice.IntN(2))
	}
	w.begin(w.dice.IntN(2), declared, w.cancels && w.dice.IntN(3) == 0)
}

// broken names the promise that the walk has broken, if any. A liar can have a second signature chosen.
func (w *walk) broken() string {
	switch {
	case w.stored.has(int(invalid)):
		return "an invalid signature is stored"
	case w.stored.size() > 1 && w.liars == 0:
		return "two signatures are stored"
	case w.denied && w.made != 0:
		return "a name that was never signed has a signature"
	case w.ended && slices.ContainsFunc(w.seats[:], func(s seat) bool { return s.holds }):
		return "a name that has ended has a result"
	}
	return ""
}

// finish has one more ballot run alone, with four honest seats up. It must get a signature chosen, unless
// a ballot that proposed has declared a seat that is down, or the name is cancelled and they have no vote.
func (w *walk) finish() string {
	up := w.some(threshold)
	for up&(1<<w.liars-1) != 0 {
		up = w.some(threshold)
	}
	cancelled, voted := false, false
	for party := range parties {
		s := &w.seats[party]
		cancelled, voted = cancelled || up.has(party) && s.cancelled, voted || up.has(party) && s.vote.signature != 0
	}
	for e, earlier := range w.ballots[1:] {
		if (earlier.declared&up).size() < threshold && earlier.proposed != nil {
			return ""
		}
		if earlier.owner != 0 {
			w.forget(e+1, up)
		}
	}
	number := w.begin(0, everyone, false)
	w.spend(number, up, up)
	for party := range parties {
		if up.has(party) || w.lies(party) {
			w.promise(number, party, w.seat(party))
		}
	}
	w.propose(number, up)
	b := w.ballots[number]
	for party := range parties {
		if b.proposed != nil && up.has(party) {
			w.vote(number, 0, party)
		}
	}
	if b.voters[0] != up && (voted || !cancelled) {
		return "four honest seats choose nothing"
	}
	return w.broken()
}

// tally shows that walks get somewhere.
type tally struct{ walks, contested, denied, ended int }

// search returns the first promise that some walk breaks.
func search(in world, with slip, walks int) (broken string, seen tally) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range walks {
		w := &walk{world: in, slip: with, dice: dice, ballots: []*ballot{nil}}
		w.beginAny()
		for range stepsInWalk {
			w.step()
		}
		if seen.walks++; w.stored != 0 && w.made > 1 {
			seen.contested++
		}
		if w.denied {
			seen.denied++
		}
		if w.ended && w.stored != 0 {
			seen.ended++
		}
		if broken = w.broken(); broken == "" && !in.clone && !in.closes {
			broken = w.finish()
		}
		if broken != "" {
			break
		}
	}
	return broken, seen
}

const walks = 40_000

var (
	honest      = world{}
	cancels     = world{cancels: true}
	closes      = world{closes: true}
	clone       = world{cancels: true, clone: true, whole: true}
	narrowClone = world{clone: true}
	liars       = world{cancels: true, liars: parties - threshold}
)

func TestSeatsChooseOneSignature(t *testing.T) {
	for _, in := range []world{honest, cancels, closes, clone, narrowClone, liars} {
		broken, seen := search(in, none, walks)
		if broken != "" || !in.closes && seen.contested < walks/10 || in.cancels && seen.denied < walks/100 || in.closes && seen.ended < walks/100 {
			t.Errorf("in %+v: %q, after %+v", in, broken, seen)
		}
	}
}

func TestEachSlipBreaksAPromise(t *testing.T) {
	for with, in := range map[slip]world{
		ignoresEarlier: honest, fewEarlierSeats: honest, fewVotes: honest, remembersLast: honest, undeclaredVote: honest,
		votesBelowPromise: honest, firstVoteWins: honest, proposesTwice: honest, voteIsNoPromise: honest, storesOnVoting: honest,
		disregardsProposed: honest, disregardedProposes: honest, disregardsOthers: honest, disregardsNothing: honest,
		cancelStopsVotes: cancels, cancelStopsNothing: cancels, voteIsProof: cancels,
		fourAreProof: liars, invalidVoteCounts: liars, fourPromisesAlways: clone, oneVoteChooses: narrowClone, skipsDeclared: narrowClone,
		forgetsProposed: honest, forgottenProposes: honest, forgetsNothing: honest, closedSeatStores: closes, sixAreClosed: closes,
	} {
		if broken, seen := search(in, with, walks); broken == "" {
			t.Errorf("no walk fails if %s", with)
		} else {
			t.Logf("if %s, %s in walk %d", with, broken, seen.walks)
		}
	}
}
