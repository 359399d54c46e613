package safety

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// In these tests the caller is as wrong as it can be, at every party at once.

const callerBlockSize = 2

var (
	twoOfThree = ident.Cluster{Threshold: 2, Parties: 3}
	somePoints = commit(new(mint).nonces(ident.Block{}, new(seal.Key)), 1)[0]
	someID     = ident.Key(encoded(somePoints.D))
	someKey    = keyOf(curve.Scalar{})
)

func encoded(p curve.Eighth) curve.Encoded {
	var out [1]curve.Encoded
	if err := curve.Encode(out[:], []curve.Eighth{p}); err != nil {
		panic(err)
	}
	return out[0]
}

func incarnate(p ident.Party, life byte) *Incarnation {
	return Clone(Config{Cluster: twoOfThree, Binding: frost.FROST3, Party: p, Secret: &seal.Key{}}, &seal.Key{1: byte(p), 2: life})
}

// seatAll opens a panel on some incarnations, and returns their seats.
func seatAll(kind ident.Kind, owner ident.Party, members ...*Incarnation) (seats []*Seat) {
	panel, requester := ident.Panel{Kind: kind, Owner: owner}, ident.Peer{Party: owner}
	for _, in := range members {
		panel.Seats = append(panel.Seats, ident.Seat{Party: in.self.Party, Incarnation: in.self.Incarnation, Number: in.seats.Open(requester, kind).number})
	}
	for _, in := range members {
		seats = append(seats, in.seats.Join(requester, panel))
	}
	return seats
}

// batchOf asks for one signature under party 1's block and the partner's.
func batchOf(own, partner ident.Block, offset uint32, message byte) *wire.Spend {
	m := &wire.Spend{
		Blocks: []ident.Block{own, partner}, Offset: offset, Commitments: []frost.Commitment{somePoints},
		Items: []wire.Item{{Subject: wire.Subject{Key: someID}, Message: []byte{message}}},
	}
	m.Fingerprint(frost.FROST3)
	return m
}

// prepared takes a batch as far as Release, or returns nil.
func prepared(in *Incarnation, lane *Seat, block *Block, m *wire.Spend) *Spend {
	return preparedWith(in, lane, block, m, someKey)
}

func preparedWith(in *Incarnation, lane *Seat, block *Block, m *wire.Spend, key Key) *Spend {
	s := in.Claim(lane, block, ident.Peer{}, m, func(int) Key { return key })
	if s != nil {
		_ = s.Examine() // Release says if it failed
		s.Admit([]int{0})
		job, done := Prepare(s)
		job()
		_ = done() // Release says if it failed
	}
	return s
}

// receiptOf is a member's receipt for the other, as that has verified it.
func receiptOf(s *Spend, other *Incarnation) (r *Receipt) {
	s.Receipts(0, func(_ ident.Peer, m *wire.Receipt) { r = other.Verify(s.in.self, m) })
	return r
}

func sharesOf(s *Spend, receipts ...*Receipt) (shares []frost.Share) {
	var places [ident.MaxParties]*Receipt
	copy(places[1:], receipts)
	if job, err := s.Release(&places); err == nil {
		all, _ := job() // none, if it failed
		for _, signed := range all {
			shares = append(shares, signed.Share)
		}
	}
	return shares
}

func withdraw(owner *Incarnation, kind wire.ClaimKind, panel ident.Panel, target ident.PanelID, c *Chunk, witnesses ...*Incarnation) *Withdrawal {
	w, m := owner.Withdraw(0, kind, &panel, target, []*Chunk{c})
	for _, in := range witnesses {
		w.Take(owner.Verify(in.self, in.Witness(owner.self, m)))
	}
	return w
}

func oneOf[T any](dice *rand.Rand, list []T) T { return list[dice.IntN(len(list))] }

// Party 1 is forked and its memory cloned. The caller hands any chunk to any
// panel, any block to any lane, and any receipt to any spend.
func TestNoCallerCanReuseANonce(t *testing.T) {
	type lane struct {
		in, partner *Incarnation
		seats       []*Seat
	}
	var signed, drawn, moved int
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 0))
		first, clone, fork, witnesses := incarnate(1, 0), incarnate(1, 0), incarnate(1, 1), []*Incarnation{incarnate(2, 0), incarnate(3, 0)}
		var lanes []lane
		var panels []ident.Panel
		var chunks []Chunk
		var blocks []*Block
		for _, partner := range witnesses {
			seats := seatAll(ident.KindLane, 0, first, partner)
			clone.seats.Open(ident.Peer{}, ident.KindLane)
			twin := []*Seat{clone.seats.Join(ident.Peer{}, seats[0].Panel()), seats[1]}
			lanes = append(lanes, lane{first, partner, seats}, lane{clone, partner, twin}, lane{fork, partner, seatAll(ident.KindLane, 0, fork, partner)})
			panels = append(panels, seatAll(ident.KindReserve, 1, witnesses...)[0].Panel())
		}
		for _, l := range lanes[:2] {
			blocks, chunks = append(blocks, l.in.NewBlock(l.seats[0], callerBlockSize)), append(chunks, Chunk{})
			l.in.NewChunk(&chunks[len(chunks)-1], panels[dice.IntN(len(panels))].ID(), dice.Uint64N(2), 1, callerBlockSize)
		}
		shares := map[frost.Commitment]frost.Share{}
		receipts := []*Receipt{nil, {}}
		for range 60 {
			l, c := oneOf(dice, lanes), oneOf(dice, chunks)
			switch dice.IntN(6) {
			case 0:
				target := oneOf(dice, panels)
				var ok bool
				if c.Custody, ok = withdraw(l.in, wire.ClaimMove, oneOf(dice, panels), target.ID(), &c, witnesses...).Moved(0); ok {
					chunks, moved = append(chunks, c), moved+1
				}
			case 1, 2:
				got := withdraw(l.in, wire.ClaimDraw, oneOf(dice, panels), l.seats[0].id, &c, witnesses[dice.IntN(4)/3:]...).Drawn(0)
				blocks, drawn = append(blocks, got...), drawn+len(got)
			default:
				block, other, offset := oneOf(dice, blocks), l.partner.NewBlock(l.seats[1], callerBlockSize), dice.Uint32N(callerBlockSize)
				m := batchOf(block.id, other.id, offset, byte(dice.Uint32()))
				s := prepared(l.in, l.seats[0], block, m)
				if s == nil {
					continue
				}
				receipt := oneOf(dice, receipts)
				if witnessed := prepared(l.partner, l.seats[1], other, m); witnessed != nil {
					receipt = receiptOf(witnessed, l.in)
					receipts = append(receipts, receipt)
				}
				for _, share := range sharesOf(s, receipt) {
					nonce := block.Commit()[offset]
					if earlier, used := shares[nonce]; used && earlier != share {
						t.Fatalf("seed %d: two shares under one nonce", seed)
					}
					shares[nonce], signed = share, signed+1
				}
			}
		}
	}
	if min(signed, drawn, moved) < 50 {
		t.Errorf("only %d shares, %d draws and %d moves", signed, drawn, moved)
	}
}

func TestReleaseTrustsItsCallerWithNothing(t *testing.T) {
	type scene struct {
		in         *Incarnation
		lane       *Seat
		block      *Block
		spend      *Spend
		receipt    *Receipt
		ownReceipt *Receipt
	}
	for mistake, commit := range map[string]func(*scene){
		"":                      func(*scene) {},
		"no receipt":            func(s *scene) { s.receipt = nil },
		"a made-up receipt":     func(s *scene) { s.receipt = new(Receipt) },
		"its own receipt":       func(s *scene) { s.receipt = s.ownReceipt },
		"a second release":      func(s *scene) { sharesOf(s.spend, s.receipt) },
		"an erased block":       func(s *scene) { s.block.Erase() },
		"a lane that has ended": func(s *scene) { s.in.seats.Drop(s.lane) },
	} {
		in, partner := incarnate(1, 0), incarnate(2, 0)
		seats := seatAll(ident.KindLane, 0, in, partner)
		block, other := in.NewBlock(seats[0], callerBlockSize), partner.NewBlock(seats[1], callerBlockSize)
		m := batchOf(block.id, other.id, 0, 1)
		if prepared(in, seats[0], in.NewBlock(seats[0], callerBlockSize), m) != nil || prepared(in, seats[1], block, m) != nil {
			t.Fatal("a batch was claimed with another block, or on another's seat")
		}
		s := &scene{in: in, lane: seats[0], block: block, spend: prepared(in, seats[0], block, m)}
		s.receipt, s.ownReceipt = receiptOf(prepared(partner, seats[1], other, m), in), receiptOf(s.spend, partner)
		if commit(s); (len(sharesOf(s.spend, s.receipt)) == 1) != (mistake == "") {
			t.Errorf("with %q, the wrong number of shares came", mistake)
		}
	}
}

// A share under a wiped nonce would give the key share away.
func TestErasingABlockLeavesAReleaseUnderWayAlone(t *testing.T) {
	var shares [2][]Signed
	for i := range shares {
		in, partner := incarnate(1, 0), incarnate(2, 0)
		seats := seatAll(ident.KindLane, 0, in, partner)
		block, other := in.NewBlock(seats[0], callerBlockSize), partner.NewBlock(seats[1], callerBlockSize)
		m := batchOf(block.id, other.id, 0, 1)
		job, err := prepared(in, seats[0], block, m).Release(&[ident.MaxParties]*Receipt{1: receiptOf(prepared(partner, seats[1], other, m), in)})
		if err != nil {
			t.Fatal(err)
		}
		if i == 1 {
			block.Erase()
		}
		if shares[i], err = job(); err != nil {
			t.Fatal(err)
		}
	}
	if len(shares[0]) != 1 || !slices.Equal(shares[0], shares[1]) {
		t.Error("the share changed")
	}
}

func TestAWithdrawalFreesChunksOnlyAsItSaid(t *testing.T) {
	owner, witnesses := incarnate(1, 0), []*Incarnation{incarnate(2, 0), incarnate(3, 0)}
	panel := seatAll(ident.KindReserve, 1, witnesses...)[0].Panel()
	for index, kind := range []wire.ClaimKind{wire.ClaimDraw, wire.ClaimMove} {
		var c Chunk
		owner.NewChunk(&c, panel.ID(), uint64(index), 1, callerBlockSize)
		w := withdraw(owner, kind, panel, ident.PanelID{1}, &c, witnesses...)
		if _, moved := w.Moved(0); moved != (kind == wire.ClaimMove) || (w.Drawn(0) != nil) != (kind == wire.ClaimDraw) {
			t.Errorf("a claim of kind %d freed its chunk in the wrong way", kind)
		}
	}
}

func TestAChunkEndsBeforeItsSerialsDo(t *testing.T) {
	in, c := incarnate(1, 0), new(Chunk)
	if !in.NewChunk(c, ident.PanelID{}, math.MaxUint32-2, 2, 1) || in.NewChunk(c, ident.PanelID{}, math.MaxUint32, 2, 1) ||
		in.NewChunk(c, ident.PanelID{}, 0, MaxChunkBlocks+1, 1) || in.NewChunk(c, ident.PanelID{}, 0, 1, ident.MaxBlockSize+1) {
		t.Error("a chunk has nonces outside the span that is claimed for it")
	}
}

func TestALaneEndsBeforeItsSerialsDo(t *testing.T) {
	in := incarnate(1, 0)
	lane := seatAll(ident.KindLane, 0, in, incarnate(2, 0))[0]
	if in.NewBlock(lane, 1); lane.Full() {
		t.Error("a new lane is full")
	}
	lane.born = math.MaxUint32 - 1<<20
	if !lane.Full() {
		t.Error("a lane goes on with few serials left")
	}
	lane.born = math.MaxUint32
	if last, next := in.NewBlock(lane, 1), in.NewBlock(lane, 1); next.id.Index < last.id.Index || !lane.Full() {
		t.Error("the serials began again")
	}
}

func TestASeatSharesItsPanelWithNobody(t *testing.T) {
	seat := seatAll(ident.KindLane, 0, incarnate(1, 0), incarnate(2, 0))[0]
	slices.Reverse(seat.Panel().Seats)
	if panel := seat.Panel(); panel.ID() != seat.ID() {
		t.Error("the panel changed")
	}
}

func TestEveryStartIsANewIncarnation(t *testing.T) {
	cfg := Config{Secret: &seal.Key{}}
	if first, second := Start(cfg), Start(cfg); first.Self() == second.Self() {
		t.Error("two starts have one name")
	}
}

func TestANonceDependsOnItsSecretSerialAndRandomBytes(t *testing.T) {
	seen := map[frost.Commitment]bool{}
	for i, c := range []struct {
		mint
		fresh seal.Key
		id    ident.Block
	}{
		{}, {mint: mint{secret: seal.Key{1}}}, {fresh: seal.Key{1}}, {mint: mint{cell: 1}},
		{id: ident.Block{Party: 1}}, {id: ident.Block{Birth: ident.PanelID{1}}}, {id: ident.Block{Index: 1}},
	} {
		if seen[commit(c.nonces(c.id, &c.fresh), 1)[0]] = true; len(seen) != i+1 {
			t.Fatalf("case %d repeats a nonce", i)
		}
	}
}
