package hostile

import (
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Lies is a set of ways in which a party lies.
type Lies uint

// The lies.
const (
	// GrantAll issues a receipt with a valid MAC for every claim that it hears
	// of, however often the nonces were claimed before, and reports every chunk
	// as free. It helps others to reuse nonces, and ignores LiarConfig.Rate.
	GrantAll Lies = 1 << iota
	// FalseReceipts issues receipts with valid MACs for other claims, or that
	// grant nothing, and hands its peers their own receipts and each other's.
	FalseReceipts
	BadShares
	// SmallOrder adds a point of order eight to the points that it sends.
	SmallOrder
	// BadPoints sends wrong points, the identity, and bytes that are no point.
	BadPoints
	FalseVerdicts
	FalseFindings
	FalseSurveys
	BadDealings
	// FalseKeys spoils transcripts, catalogs and verification shares.
	FalseKeys
	// FalseVotes makes up votes and earlier ballots, hides true ones, and offers signers false results.
	FalseVotes

	AllLies Lies = 1<<iota - 1
)

var lieNames = []string{
	"grant-all", "false-receipts", "bad-shares", "small-order", "bad-points",
	"false-verdicts", "false-findings", "false-surveys", "bad-dealings", "false-keys", "false-votes",
}

// ParseLies reads what String writes, or "all".
func ParseLies(text string) (Lies, error) {
	set, err := parseSet(text, lieNames)
	return Lies(set), err
}

func (l Lies) String() string { return formatSet(uint(l), lieNames) }

// LiarConfig describes a broken party.
type LiarConfig struct {
	Lies Lies
	// Rate is the share of its chances to lie that it takes, from 0 to 1.
	Rate float64
	// Self and Channels are those of the party inside.
	Self     ident.Peer
	Channels *safety.Channels
	// Member, from keys.NewMember, signs bad dealings.
	Member *dkg.Member
}

// Liar is the host of a party that it makes lie. Its fields may be changed or
// read in steps.
type Liar struct {
	host.Host
	LiarConfig
	// Told counts the messages that it has changed or made up.
	Told int

	dice    dice
	vouched []voucher
	heard   []*wire.Receipt
	deals   []*wire.Deal
	surveys map[ident.Party]int // spans in each party's last withdrawal or survey
}

// voucher is a spend that the liar has sent a peer a receipt for.
type voucher struct {
	peer   ident.Peer
	ticket wire.Ticket
	claim  ident.Digest
}

// NewLiar returns the host to build the party on. It must be called in a step.
func NewLiar(h host.Host, cfg LiarConfig) *Liar {
	return &Liar{Host: h, LiarConfig: cfg, dice: newDice(h), surveys: map[ident.Party]int{}}
}

// Wrap returns the machine that the real host should run in place of party.
func (l *Liar) Wrap(party host.Machine) host.Machine { return tap{party, l.hear} }

func (l *Liar) tells(lie Lies) bool {
	told := l.Lies&lie != 0 && (lie == GrantAll || l.dice.Float64() < l.Rate)
	if told {
		l.Told++
	}
	return told
}

func (l *Liar) hear(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Receipt:
		l.hearReceipt(from, m)
	case *wire.Orphans:
		l.hearOrphans(from, m)
	case *wire.Withdrawal:
		l.surveys[from.Party] = len(m.Spans)
	case *wire.Survey:
		l.surveys[from.Party] = len(m.Spans)
	case *wire.Deal:
		l.deals = remember(l.deals, m)
	}
}

func (l *Liar) hearOrphans(from ident.Peer, m *wire.Orphans) {
	var lies wire.Orphans
	for _, o := range m.List {
		if o.Word == wire.Look && l.tells(FalseVotes) {
			o.Word = wire.Signed
			l.dice.fill(o.Signature[:])
			lies.List = append(lies.List, o)
		}
	}
	if lies.List != nil {
		l.Host.Send(from, &lies)
	}
}

// past is nothing, an invalid vote, or a declaration of any seats, under a ballot that may be the highest.
func (l *Liar) past() (p wire.Past) {
	ballot := ident.Ballot{Round: []uint32{0, 1, ident.LastRound}[l.dice.IntN(3)], Serial: 1}
	switch l.dice.IntN(3) {
	case 0:
		p.Vote.Ballot = ballot
		l.dice.fill(p.Vote.Signature[:])
	case 1:
		p.Declared = []wire.Declaration{{Ballot: ballot, Seats: ident.PartySet(l.dice.IntN(2 << ident.MaxParties))}}
	}
	return p
}

// echoLength is the journal length in a receipt that is made up, which thus passes for synced.
const echoLength = 1 << 62

func (l *Liar) hearReceipt(from ident.Peer, m *wire.Receipt) {
	// Echoes have a length of their own and reflections no valid MAC. Answering
	// them would have two liars flood each other.
	if m.Kind != wire.ClaimSpend || m.JournalLength == echoLength || !l.Channels.Authentic(from, l.Self, m) {
		return
	}
	if slices.ContainsFunc(l.heard, func(old *wire.Receipt) bool { return old.MAC == m.MAC }) {
		return // the network may hand a reflection back
	}
	if l.heard = remember(l.heard, m); l.tells(FalseReceipts) {
		l.Host.Send(from, l.heard[max(0, len(l.heard)-1-l.dice.IntN(3))])
	}
	// The peer's own receipt says which claim it wants to hear of.
	if !slices.Contains(l.vouched, voucher{from, m.Ticket, m.Claim}) && l.tells(GrantAll) {
		echo := *m
		echo.JournalLength = echoLength
		l.sendReceipt(from, &echo)
	}
}

func allOf(n int) wire.Bits {
	bits := wire.NewBits(n)
	for i := range n {
		bits.Set(i)
	}
	return bits
}

func (l *Liar) sendReceipt(to ident.Peer, m *wire.Receipt) {
	if m.Kind == wire.ClaimSpend {
		l.vouched = remember(l.vouched, voucher{to, m.Ticket, m.Claim})
	}
	if l.tells(GrantAll) {
		m.Granted = allOf(max(8*len(m.Granted), l.surveys[to.Party]))
	}
	if l.tells(FalseReceipts) {
		switch l.dice.IntN(3) {
		case 0:
			l.dice.flip(m.Claim[:])
		case 1:
			m.Granted = nil
		default:
			m.JournalLength = max(m.JournalLength, m.JournalLength<<20)
		}
	}
	l.Channels.Issue(l.Self, to, m)
	l.Host.Send(to, m)
}

// Send implements host.Host.
func (l *Liar) Send(to ident.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Receipt:
		l.sendReceipt(to, deepCopy(m))
		return
	case *wire.Surveyed:
		message = l.surveyed(to, *m)
	case *wire.Leased:
		message = l.leased(deepCopy(m))
	case *wire.Shares:
		message = l.shares(deepCopy(m))
	case *wire.Findings:
		message = l.findings(deepCopy(m))
	case *wire.Voted:
		if l.tells(FalseVotes) {
			message = &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Owner: m.Owner, Rows: allOf(l.dice.IntN(2) * wire.MaxBatch)}
		}
	case *wire.Described:
		if l.tells(FalseFindings) {
			message = &wire.Described{Stamp: m.Stamp}
		}
	case *wire.RunReply:
		message = l.dealing(*m)
	case *wire.KeyAnswer, *wire.Fetched, *wire.Catalog:
		if l.tells(FalseKeys) {
			message = l.falseKeys(deepCopy(m))
		}
	}
	l.Host.Send(to, message)
}

func (l *Liar) surveyed(to ident.Peer, m wire.Surveyed) *wire.Surveyed {
	if l.tells(FalseSurveys) {
		m.Seated, m.Free = l.dice.IntN(4) > 0, nil
	} else if l.tells(GrantAll) {
		m.Seated, m.Free = true, allOf(l.surveys[to.Party])
	}
	return &m
}

func (l *Liar) leased(m *wire.Leased) *wire.Leased {
	c := &m.Commitments[l.dice.IntN(len(m.Commitments))]
	if l.tells(SmallOrder) {
		shift(&c.D, torsion)
		shift(&c.E, torsion)
	}
	if l.tells(BadPoints) {
		l.dice.spoil(&c.D)
	}
	return m
}

func (l *Liar) shares(m *wire.Shares) *wire.Shares {
	if len(m.Shares) > 0 && l.tells(BadShares) {
		l.dice.flip(m.Shares[l.dice.IntN(len(m.Shares))][:])
	}
	if len(m.Keys) > 0 {
		p := &m.Keys[l.dice.IntN(len(m.Keys))]
		if l.tells(SmallOrder) {
			shift(p, torsion)
		}
		if l.tells(BadPoints) {
			l.dice.spoil(p)
		}
	}
	if len(m.Shares) > 0 && l.tells(FalseVotes) {
		m.Pasts = []wire.ItemPast{{Item: uint16(l.dice.IntN(len(m.Verdicts) + 1)), Outbid: l.dice.IntN(4) == 0, Past: l.past()}}
	}
	if len(m.Verdicts) > 0 && l.tells(FalseVerdicts) {
		verdict := l.verdict()
		for i := range m.Verdicts {
			m.Verdicts[i] = verdict
		}
		m.Shares, m.Keys = nil, nil
		if l.dice.IntN(4) == 0 {
			m.Fault = wire.Fault(l.dice.IntN(int(wire.FaultReceipts) + 2))
		}
	}
	return m
}

// verdict is any verdict, or the first number that is none.
func (l *Liar) verdict() wire.Verdict { return wire.Verdict(l.dice.IntN(int(wire.Spared) + 2)) }

func (l *Liar) findings(m *wire.Findings) *wire.Findings {
	for i := range m.Findings {
		if f := &m.Findings[i]; f.Past != nil && l.tells(FalseVotes) {
			*f.Past = l.past()
			f.Voted = f.Past.Vote != wire.Vote{}
		}
		if !l.tells(FalseFindings) {
			continue
		}
		switch f := &m.Findings[i]; {
		case l.dice.IntN(2) == 0:
			*f = wire.Finding{Index: f.Index, Verdict: l.verdict(), Round: l.dice.Uint32()}
		case f.Result != nil:
			l.dice.flip(f.Result.Signature[:])
		case f.Verdict == wire.Promised || f.Verdict == wire.Cancelled:
			f.Signed, f.Voted = !f.Signed, l.dice.IntN(2) == 0
		default:
			*f = wire.Finding{Index: f.Index, Verdict: wire.Settled, Result: &wire.Result{HasMessage: true}}
			l.dice.fill(f.Result.Signature[:])
		}
	}
	return m
}

// dealing replaces the party's dealing with one that is well signed and wrong.
func (l *Liar) dealing(m wire.RunReply) *wire.RunReply {
	i := slices.IndexFunc(l.deals, func(d *wire.Deal) bool { return d.Ticket == m.Ticket })
	var request service.CreateKeys
	if len(m.Dealing) == 0 || i < 0 || codec.Decode(l.deals[i].Request, request.Fields) != nil || !l.tells(BadDealings) {
		return &m
	}
	run := &dkg.Run{Serial: uint64(m.Ticket), Client: l.deals[i].Client, Group: request.Group}
	for j, label := range request.Labels {
		if m.Keys[j] == (ident.Key{}) {
			run.Labels = append(run.Labels, label)
		}
	}
	var fresh [32]byte
	l.dice.fill(fresh[:])
	d, err := l.Member.Deal(run, fresh)
	if err != nil {
		return &m
	}
	switch key := l.dice.IntN(len(run.Labels)); l.dice.IntN(3) {
	case 0:
		d.Shares[l.dice.IntN(len(d.Shares))][key][0] ^= 1
	case 1:
		l.dice.spoil(&d.Commitments[l.dice.IntN(len(d.Commitments))][key])
	default:
		d.Proofs[0].Z[0] ^= 1
	}
	m.Dealing = l.Member.Publish(run, d)
	return &m
}

func (l *Liar) falseKeys(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.KeyAnswer:
		slices.Reverse(m.Shares)
		m.Keys = nil
	case *wire.Fetched:
		for i := range m.Records {
			l.dice.flip(m.Records[i].Transcript)
		}
	case *wire.Catalog:
		for i := range m.Entries {
			l.dice.flip(m.Entries[i].ID[:])
		}
	}
	return message
}
