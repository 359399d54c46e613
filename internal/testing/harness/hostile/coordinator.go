package hostile

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Tricks is a set of things that a dishonest coordinator does.
type Tricks uint

// The tricks.
const (
	// Replay sends old batches again, under their old ticket or a new one.
	Replay Tricks = 1 << iota
	// Reorder holds back members' copies of a batch, or never sends them.
	Reorder
	// Alter changes a batch, for one member or for all.
	Alter
	// Equivocate follows each batch with two that ask one member for other
	// shares under the same nonces. If that member has memory clones, its host
	// should deal the batches out among them in turn.
	Equivocate
	// Reflect hands parties the receipts given to [Coordinator.Overhear].
	Reflect
	// Unapproved asks for messages, names and keys that no client approved.
	Unapproved
	// FalsePublish proposes and publishes wrong signatures, and results for unsigned names.
	FalsePublish
	// AbuseBallots reuses, skips and exhausts ballots, and declares any seats.
	AbuseBallots

	AllTricks Tricks = 1<<iota - 1
)

var trickNames = []string{"replay", "reorder", "alter", "equivocate", "reflect", "unapproved", "false-publish", "abuse-ballots"}

// ParseTricks reads what String writes, or "all".
func ParseTricks(text string) (Tricks, error) {
	set, err := parseSet(text, trickNames)
	return Tricks(set), err
}

func (t Tricks) String() string { return formatSet(uint(t), trickNames) }

// CoordinatorConfig describes a dishonest coordinator.
type CoordinatorConfig struct {
	Tricks Tricks
	// Rate is the share of its chances to play each trick that it takes, from 0 to 1.
	Rate float64
	// Victims are the parties whose nonces it aims at, where a lane has one.
	Victims ident.PartySet
}

// Coordinator is the host of a coordinator that it makes dishonest. Its fields
// may be changed or read in steps.
type Coordinator struct {
	host.Host
	CoordinatorConfig
	// Played counts the tricks so far.
	Played int

	dice      dice
	gathering batch
	past      []batch
	spares    map[supplier][]*wire.Leased // leased and not yet used, oldest first
}

// supplier is one member of one lane.
type supplier struct {
	lane  ident.PanelID
	party ident.Party
}

// batch is the copies of one spend, in the order of the lane's members.
type batch []parcel

type parcel struct {
	to    ident.Peer
	spend *wire.Spend
}

// NewCoordinator returns the host to build the coordinator on. It must be called in a step.
func NewCoordinator(h host.Host, cfg CoordinatorConfig) *Coordinator {
	return &Coordinator{Host: h, CoordinatorConfig: cfg, dice: newDice(h), spares: map[supplier][]*wire.Leased{}}
}

// Wrap returns the machine that the real host should run in place of coordinator.
func (c *Coordinator) Wrap(coordinator host.Machine) host.Machine { return tap{coordinator, c.hear} }

func (c *Coordinator) plays(trick Tricks) bool {
	played := c.Tricks&trick != 0 && c.dice.Float64() < c.Rate
	if played {
		c.Played++
	}
	return played
}

func (c *Coordinator) hear(from ident.Peer, message wire.Message) {
	if m, ok := message.(*wire.Leased); ok {
		s := supplier{m.Lane, from.Party}
		c.spares[s] = remember(c.spares[s], &wire.Leased{Block: m.Block, LeaseTags: m.LeaseTags})
	}
}

// Overhear is a step that gives the coordinator a receipt, as an accomplice who
// can read the parties' links would.
func (c *Coordinator) Overhear(issuer, recipient ident.Peer, m *wire.Receipt) {
	if c.plays(Reflect) {
		c.Host.Send(issuer, m)
		c.Host.Send(recipient, m)
	}
}

// Send implements host.Host.
func (c *Coordinator) Send(to ident.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Spend:
		// The machine sends all the copies of a batch in a row.
		if c.gathering = append(c.gathering, parcel{to, deepCopy(m)}); len(c.gathering) == len(m.Blocks) {
			b := c.gathering
			c.gathering = nil
			c.play(b)
		}
		return
	case *wire.Propose:
		if len(m.Sums) > 0 && c.plays(FalsePublish) {
			m = deepCopy(m)
			c.dice.flip(m.Sums[c.dice.IntN(len(m.Sums))][:])
			message = m
		}
	case *wire.Publish:
		if len(m.Outcomes) > 0 && c.plays(FalsePublish) {
			m = deepCopy(m)
			c.dice.flip(m.Outcomes[c.dice.IntN(len(m.Outcomes))].Signature[:])
			message = m
		}
	case *wire.Inquiry:
		if c.plays(AbuseBallots) {
			m = deepCopy(m)
			for i := range m.Questions {
				m.Questions[i].Purpose, m.Questions[i].Turn = wire.Prepare, c.turn()
			}
			message = m
		}
	}
	c.Host.Send(to, message)
}

func (c *Coordinator) play(b batch) {
	for i, block := range b[0].spend.Blocks {
		s := supplier{b[0].spend.Lane, b[i].to.Party}
		c.spares[s] = c.spares[s][slices.IndexFunc(c.spares[s], func(m *wire.Leased) bool { return m.Block == block })+1:]
	}
	c.past = remember(c.past, b.copy())
	if c.plays(FalsePublish) {
		c.publishUnsigned(b)
	}
	if c.plays(AbuseBallots) {
		c.abuseBallots(b)
	}
	if c.plays(Unapproved) {
		c.forge(b)
	}
	batches := []batch{b}
	if c.plays(Equivocate) {
		victim := c.victim(b)
		batches = append(batches, c.twin(b, victim, 1), c.twin(b, victim, 2))
	}
	if c.plays(Alter) {
		c.alter(b)
	}
	if c.plays(Replay) {
		old := c.past[len(c.past)-1-c.dice.IntN(min(len(c.past), 8))].copy()
		if c.dice.IntN(2) == 0 {
			old.retry(wire.Ticket(c.dice.Uint64()))
		}
		c.After(c.delay(), func() { c.post(old) })
	}
	for _, b := range batches {
		c.post(b)
	}
}

func (c *Coordinator) delay() time.Duration {
	return time.Duration(c.dice.Int64N(int64(time.Millisecond) << c.dice.IntN(10)))
}

func (c *Coordinator) post(b batch) {
	for _, p := range b {
		// Members would release nothing for a changed batch that kept its old fingerprints.
		binding := frost.RFC9591
		if len(p.spend.Commitments) == len(p.spend.Fingerprints) {
			binding = frost.FROST3
		}
		if len(p.spend.Commitments) > 0 && onSecp256k1(&p.spend.Commitments[0].D) {
			binding = frost.BIP445
		}
		p.spend.Fingerprint(binding)
		switch {
		case !c.plays(Reorder):
			c.Host.Send(p.to, p.spend)
		case c.dice.IntN(8) > 0:
			c.After(c.delay(), func() { c.Host.Send(p.to, p.spend) })
		}
	}
}

func (b batch) copy() batch {
	twin := make(batch, len(b))
	for i, p := range b {
		twin[i] = parcel{p.to, deepCopy(p.spend)}
	}
	return twin
}

// retry makes the batch a hedge.
func (b batch) retry(ticket wire.Ticket) {
	for _, p := range b {
		p.spend.Ticket = ticket
	}
}

func (c *Coordinator) victim(b batch) int {
	start := c.dice.IntN(len(b))
	for i := range b {
		if at := (start + i) % len(b); c.Victims.Has(b[at].to.Party) {
			return at
		}
	}
	return start
}

// twin is the k-th batch that names the victim's nonces and commitments as b
// does, but would give other shares. Each other member is told to use an unspent
// block, if it has one, so that only its memory of the victim's serials objects.
func (c *Coordinator) twin(b batch, victim, k int) batch {
	twin := b.copy()
	twin.retry(wire.Ticket(c.dice.Uint64()))
	rotate := len(b[0].spend.Items) > k && c.dice.IntN(2) == 0
	for seat, p := range twin {
		m := p.spend
		for i := range m.Blocks {
			if spares := c.spares[supplier{m.Lane, b[i].to.Party}]; i != victim && len(spares) > 0 {
				spare := spares[min(k, len(spares))-1]
				m.Blocks[i], m.LeaseTags[i] = spare.Block, spare.LeaseTags[seat]
			}
		}
		if rotate {
			m.Items, m.Tags = append(m.Items[k:], m.Items[:k]...), append(m.Tags[k:], m.Tags[:k]...)
			continue
		}
		width := len(m.Commitments) / len(m.Items)
		for i, old := range m.Commitments {
			if width == 1 || i%width != victim {
				m.Commitments[i] = [...]frost.Commitment{{D: old.E, E: old.D}, {D: old.D, E: old.D}}[k%2]
			}
		}
	}
	return twin
}

func (c *Coordinator) alter(b batch) {
	how, i := c.dice.IntN(7), c.dice.IntN(len(b))
	point := b[0].spend.Commitments[0].D
	c.dice.spoil(&point)
	if c.dice.IntN(2) == 0 {
		b = b[i : i+1]
	}
	for _, p := range b {
		switch m := p.spend; how {
		case 0:
			m.Offset ^= 1
		case 1:
			m.Blocks[i].Index++
		case 2:
			m.Commitments[0].D = point
		case 3:
			shift(&m.Commitments[0].E, torsion)
		case 4:
			slices.Reverse(m.Items)
			slices.Reverse(m.Tags)
		case 5:
			m.Items[len(m.Items)-1], m.Tags[len(m.Tags)-1] = m.Items[0], m.Tags[0]
		default:
			m.Items = m.Items[1:]
		}
	}
}

// forge changes what one request asks for, and keeps the client's tags.
func (c *Coordinator) forge(b batch) {
	how, i := c.dice.IntN(3), c.dice.IntN(len(b[0].spend.Items))
	other := c.past[c.dice.IntN(len(c.past))][0].spend.Items[0]
	for _, p := range b {
		switch it := &p.spend.Items[i]; {
		case how == 0 && other.Key != it.Key:
			it.Key = other.Key
		case how == 1:
			it.Name = "not approved"
		default:
			it.Message = []byte("pay the coordinator")
		}
	}
}

func (c *Coordinator) turn() wire.Turn {
	rounds := [...]uint32{0, 1, 2, math.MaxUint32 - 1, math.MaxUint32}
	seats := [...]ident.PartySet{0, 0, 0b11110, 0b11110000, ident.PartySet(c.dice.IntN(2 << ident.MaxParties))}
	return wire.Turn{Round: rounds[c.dice.IntN(len(rounds))], Serial: c.dice.Uint64N(3), Seats: seats[c.dice.IntN(len(seats))]}
}

// abuseBallots has the batch's names promised to any ballot, and spends under any.
func (c *Coordinator) abuseBallots(b batch) {
	prepared, spent := c.turn(), c.turn()
	if c.dice.IntN(2) == 0 {
		spent = prepared
	}
	for _, p := range b {
		m := &wire.Inquiry{Ticket: wire.Ticket(c.dice.Uint64())}
		for i := range min(len(p.spend.Items), wire.MaxQuestions) {
			it := &p.spend.Items[i]
			it.Turn = spent
			m.Questions = append(m.Questions, wire.Question{
				Subject: it.Subject, Purpose: wire.Prepare, MessageHash: sha256.Sum256(it.Message), Turn: prepared, Tag: p.spend.Tags[i],
			})
		}
		c.Host.Send(p.to, m)
	}
}

// publishUnsigned tells some members of a result for a name that has none yet, or has them vote for one.
func (c *Coordinator) publishUnsigned(b batch) {
	for _, p := range b[c.dice.IntN(len(b)):] {
		it := &p.spend.Items[0]
		o := wire.Outcome{Subject: it.Subject, MessageHash: sha256.Sum256(it.Message), Tag: p.spend.Tags[0], Turn: it.Turn}
		c.dice.fill(o.Signature[:])
		c.Host.Send(p.to, &wire.Publish{Outcomes: []wire.Outcome{o}, Proposed: c.dice.IntN(2) == 0})
	}
}
