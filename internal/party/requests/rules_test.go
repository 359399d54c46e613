package requests

import (
	"crypto/ed25519"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// seated is party 1's book, with a seat in one stamp of parties 1 to 5.
type seated struct {
	*Book
	t     *testing.T
	clock *hosttest.Host
	stamp ident.PanelID
	lane  *safety.Seat
}

func panelOf(kind ident.Kind, parties ...ident.Party) ident.Panel {
	panel := ident.Panel{Kind: kind}
	for _, p := range parties {
		panel.Seats = append(panel.Seats, ident.Seat{Party: p, Number: 1})
	}
	return panel
}

func laneOf(parties ...ident.Party) *safety.Seat { return seatIn(panelOf(ident.KindLane, parties...)) }

func seatIn(lane ident.Panel) *safety.Seat {
	seats := safety.NewSeats(ident.Peer{Party: 1}, ident.Cluster{Threshold: 4, Parties: 7})
	seats.Open(ident.Peer{}, ident.KindLane)
	return seats.Join(ident.Peer{}, lane)
}

func sit(t *testing.T) *seated {
	h, opener := hosttest.New(1), ident.Peer{Coordinator: 1}
	seats := safety.NewSeats(ident.Peer{Party: 1}, ident.Cluster{Threshold: 4, Parties: 7})
	store := results.Open(h, memdisk.New(h.Time), seal.NewBox(&seal.Key{}, 1, 0), 1<<30, time.Hour)
	book := NewBook(h, seats, store, &seal.Key{}, Limits{Life: time.Minute, Memory: 1 << 30})
	seats.Open(opener, ident.KindStamp)
	seat := seats.Join(opener, panelOf(ident.KindStamp, 1, 2, 3, 4, 5))
	book.Begin(seat)
	return &seated{Book: book, t: t, clock: h, stamp: seat.ID(), lane: laneOf(1, 2, 3, 4)}
}

func (s *seated) bid(round, attempt uint32) *Bid {
	p := s.PrintOf(doorman{}, wire.Subject{Name: "job"}, ident.Digest{})
	return &Bid{Stamp: s.stamp, Name: p.Name(), Digest: p.Digest, Ballot: ident.Ballot{Round: round, Serial: 1}, Attempt: attempt}
}

func (s *seated) admits(bid *Bid) bool {
	_, _, ok := s.Admit(bid, s.lane)
	return ok
}

func (s *seated) release(bid *Bid) wire.Kept {
	s.t.Helper()
	admission, verdict, ok := s.Admit(bid, s.lane)
	if !ok {
		s.t.Fatalf("attempt %d of round %d got verdict %d", bid.Attempt, bid.Ballot.Round, verdict)
	}
	kept := wire.Kept{Attempt: wire.Attempt{Ballot: bid.Ballot, Number: bid.Attempt, Members: 0b11110}, Share: frost.Share{byte(bid.Attempt)}}
	admission.Keep(kept, []byte("message"))
	return kept
}

// doorman approves the zero tag, and lets the zero client use every key.
type doorman struct{}

func (doorman) Statement(dst []byte, _ *wire.Subject, hash ident.Digest) []byte {
	return append(dst, hash[:]...)
}

func (doorman) Approved(_ ident.Client, _ ident.Digest, tag ident.Tag) bool {
	return tag == ident.Tag{}
}

func (doorman) ApprovedLookup(_ *wire.Subject, tag ident.Tag) bool { return tag == ident.Tag{} }

func (doorman) MayUse(client ident.Client, _ ident.Key, _ string) (wire.Verdict, bool) {
	return wire.Denied, client == ident.Client{}
}

func (s *seated) subject() wire.Subject { return wire.Subject{Stamp: s.stamp, Name: "job"} }

func (s *seated) publish(signature byte, tag ident.Tag) {
	s.Settle(1, []wire.Outcome{{Subject: s.subject(), Signature: frost.Signature{signature}, Tag: tag}}, doorman{})
	s.clock.Advance(time.Second)
}

func (s *seated) ask(q wire.Question) (finding wire.Finding) {
	s.Answer(ident.Peer{Coordinator: 1}, []wire.Question{q}, doorman{}, func(all []wire.Finding) { finding = all[0] })
	s.clock.Advance(time.Second)
	return finding
}

func TestANameKeepsItsFirstMessage(t *testing.T) {
	s := sit(t)
	other := s.bid(0, 2)
	other.Digest[0]++
	if !s.admits(s.bid(0, 1)) || s.admits(other) || s.Seize(other).Verdict != wire.Conflict {
		t.Error("the name was not bound by the first request alone")
	}
}

func TestAReleaseShutsOutOtherBallotsAndOlderAttempts(t *testing.T) {
	s := sit(t)
	s.release(s.bid(1, 2))
	for what, bid := range map[string]*Bid{
		"a lower ballot": s.bid(0, 3), "a higher ballot": s.bid(2, 3), "the same attempt": s.bid(1, 2), "an earlier attempt": s.bid(1, 1),
	} {
		if s.admits(bid) {
			t.Errorf("%s was admitted", what)
		}
	}
	if hedge := s.release(s.bid(1, 3)); s.Seize(s.bid(2, 0)).Kept != hedge {
		t.Error("the later share did not replace the one kept")
	}
}

func TestALaneMustSitWhollyInTheStamp(t *testing.T) {
	s := sit(t)
	s.release(s.bid(0, 1))
	restarted := panelOf(ident.KindLane, 1, 2, 3, 4)
	restarted.Seats[3].Incarnation[0]++
	for _, s.lane = range []*safety.Seat{laneOf(1, 2, 3, 6), seatIn(restarted)} {
		if s.admits(s.bid(0, 2)) {
			t.Errorf("admitted on %v", s.lane.Panel().Seats)
		}
	}
}

func TestATakeoverFencesLowerBallots(t *testing.T) {
	s := sit(t)
	kept := s.release(s.bid(1, 1))
	if f := s.Seize(s.bid(3, 0)); f.Verdict != wire.Seized || f.Kept != kept {
		t.Fatalf("the takeover found %+v", f)
	}
	if s.admits(s.bid(1, 2)) {
		t.Error("the old holder may still sign")
	}
	if f := s.Seize(s.bid(2, 0)); f.Verdict != wire.Held {
		t.Errorf("a lower takeover got verdict %d", f.Verdict)
	}
	s.release(s.bid(3, 1))
}

func TestAResultEndsAllBidding(t *testing.T) {
	s := sit(t)
	s.release(s.bid(0, 1))
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	first := wire.Outcome{Subject: s.subject(), Signature: frost.Signature(ed25519.Sign(key, []byte("message")))}
	first.Key = ident.Key(key[ed25519.SeedSize:])
	second := first
	second.Signature = frost.Signature{2}
	for _, o := range []wire.Outcome{first, second} {
		s.Settle(1, []wire.Outcome{o}, doorman{})
		s.clock.Advance(time.Second)
	}
	if s.admits(s.bid(0, 2)) || s.admits(s.bid(1, 1)) {
		t.Error("a settled name was admitted")
	}
	f := s.ask(wire.Question{Subject: s.subject(), Purpose: wire.Takeover, Turn: wire.Turn{Round: 9}})
	if f.Verdict != wire.Settled || f.Kept != (wire.Kept{}) || f.Result == nil || f.Result.Signature != first.Signature {
		t.Errorf("a takeover found %+v", f)
	}
}

func TestAStampClosesWholeAndForGood(t *testing.T) {
	for why, press := range map[string]func(*seated){
		"age":    func(s *seated) { s.clock.Advance(2 * time.Minute) },
		"memory": func(s *seated) { s.limits.Memory = 1 },
	} {
		s := sit(t)
		s.release(s.bid(0, 1))
		s.publish(1, ident.Tag{})
		unsettled := s.bid(0, 1)
		unsettled.Name = s.PrintOf(doorman{}, wire.Subject{Name: "another job"}, ident.Digest{}).Name()
		s.release(unsettled)
		press(s)
		s.Expire()
		if s.admits(unsettled) || s.Seize(unsettled).Verdict != wire.Closed {
			t.Errorf("%s: the stamp is still open", why)
		}
		if f := s.ask(wire.Question{Subject: s.subject()}); f.Result == nil {
			t.Errorf("%s: the stored result is gone", why)
		}
	}
}

func TestNothingUnapprovedTouchesAName(t *testing.T) {
	s := sit(t)
	stranger := s.subject()
	stranger.Client[0]++
	for _, q := range []wire.Question{{Subject: s.subject(), Tag: ident.Tag{1}}, {Subject: stranger}} {
		if q.Purpose, q.Turn.Round = wire.Takeover, 9; s.ask(q).Verdict != wire.Denied {
			t.Errorf("the takeover %+v was not denied", q)
		}
	}
	s.publish(1, ident.Tag{1})
	s.release(s.bid(0, 1))
	s.publish(1, ident.Tag{})
	for _, q := range []wire.Question{{Subject: s.subject(), Tag: ident.Tag{1}}, {Subject: stranger}} {
		if q.Purpose = wire.Lookup; s.ask(q).Result != nil {
			t.Errorf("the lookup %+v saw the result", q)
		}
	}
}

// Entries are reused, and a bid keeps its own between the two times that it is admitted.
func TestASettledNamesBidDoesNotReachTheNextUserOfItsEntry(t *testing.T) {
	s := sit(t)
	late := s.bid(0, 2)
	if s.release(s.bid(0, 1)); !s.admits(late) {
		t.Fatal("a hedge was refused")
	}
	s.publish(1, ident.Tag{})
	next := s.bid(0, 1)
	if next.Name[0]++; !s.admits(next) || next.admittedAs != late.admittedAs {
		t.Fatal("the entry was not reused")
	}
	if _, verdict, ok := s.Admit(late, s.lane); ok || verdict != wire.Settled {
		t.Errorf("a bid for a settled name got verdict %d", verdict)
	}
}
