package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Mark is a rare thing that a run may reach. Marks are read from messages, answers
// and logs, so the code under test needs no hooks.
type Mark string

// The marks.
const (
	Hedged             Mark = "request hedged"
	SignedInLaterRound Mark = "spend pre-empted other ballots"
	VoteReported       Mark = "promise reported a vote"
	ProposedWhole      Mark = "signature proposed to every seat"
	VoteRefused        Mark = "proposal refused"
	Narrowed           Mark = "ballot declared only its lane"
	DeclarationMet     Mark = "promise reported a declaration"
	PrepareMetResult   Mark = "ballot met a result"
	Outbid             Mark = "ballot met a higher one"
	InDoubtWithAll     Mark = "in doubt with every party heard"
	InDoubtForAbsence  Mark = "in doubt with a party unheard"
	SignedLate         Mark = "old ID signed at the end"
	JobMoved           Mark = "job ended under a new ID"
	StampClosed        Mark = "stamp closed with no result"
	ResultFromDisk     Mark = "result served without a seat"
	Conflicted         Mark = "changed message refused"
	Denied             Mark = "unapproved request denied"
	LookedUp           Mark = "lookup found a signature"
	CallMoved          Mark = "call sent to another coordinator"
	SignatureKept      Mark = "signature given again at the end"
	NeverSigned        Mark = "cancelled before it was signed"
	CancelledLate      Mark = "cancel found the signature"
	Drawn              Mark = "draw granted"
	DrawRefused        Mark = "draw refused"
	Moved              Mark = "reserve moved"
	MoveRefused        Mark = "move refused"
	ReserveBurned      Mark = "reserve burned"
	ReserveTrimmed     Mark = "reserve trimmed by a survey"
	OverlapRefused     Mark = "overlapping spend refused"
	ReceiptsFailed     Mark = "spend ended for want of receipts"
	JournalFailed      Mark = "spend ended by the journal"
	ReceiptMisrouted   Mark = "receipt misrouted"
	RollbackAlarm      Mark = "rollback alarm"
	ForkAlarm          Mark = "fork alarm"
	BadShareAlarm      Mark = "bad share alarm"
	KeyMade            Mark = "key made"
	KeyFetched         Mark = "key fetched from a peer"
	MemoryCloned       Mark = "memory cloned"
	ClonesSigned       Mark = "memory clone released shares"
	Split              Mark = "split in two"
	AllRestored        Mark = "all restored"
	AllForked          Mark = "all forked"
)

// Marks lists every mark.
var Marks = []Mark{
	Hedged, SignedInLaterRound, VoteReported, ProposedWhole, VoteRefused, Narrowed, DeclarationMet, PrepareMetResult, Outbid,
	StampClosed, ResultFromDisk,
	InDoubtWithAll, InDoubtForAbsence, SignedLate, JobMoved,
	Conflicted, Denied, LookedUp, CallMoved, SignatureKept, NeverSigned, CancelledLate,
	Drawn, DrawRefused, Moved, MoveRefused, ReserveBurned, ReserveTrimmed,
	OverlapRefused, ReceiptsFailed, JournalFailed, ReceiptMisrouted, RollbackAlarm, ForkAlarm, BadShareAlarm,
	KeyMade, KeyFetched, MemoryCloned, ClonesSigned, Split, AllRestored, AllForked,
}

// lookout watches the traffic for marks, and for the moments that faults wait for.
type lookout struct {
	marks       map[Mark]int
	triggers    []trigger
	spies       []func(from *process, to ident.Peer, m wire.Message)
	recoveredIn time.Duration

	batches   map[wire.Ticket]*wire.Spend // with serials and a count of items only
	claimed   map[serial]wire.Ticket
	inquiries map[wire.Ticket][]wire.Question
	spent     map[bid]wire.Ticket // the last spend under each ballot
	seats     map[seat]bool
}

type trigger struct {
	kind wire.Type
	fire func(from *process, to ident.Peer)
}

type serial struct {
	block  ident.Block
	offset uint32
}

type bid struct {
	coordinator *process
	turn        wire.Turn
}

type seat struct {
	holder ident.Peer
	panel  ident.PanelID
}

func newLookout() lookout {
	return lookout{
		marks: map[Mark]int{}, batches: map[wire.Ticket]*wire.Spend{}, claimed: map[serial]wire.Ticket{},
		inquiries: map[wire.Ticket][]wire.Question{}, spent: map[bid]wire.Ticket{}, seats: map[seat]bool{},
	}
}

func (l *lookout) mark(m Mark) { l.marks[m]++ }

func (l *lookout) markIf(reached bool, m Mark) {
	if reached {
		l.mark(m)
	}
}

// when calls fire once, as the next message of a type is sent.
func (l *lookout) when(kind wire.Type, fire func(from *process, to ident.Peer)) {
	l.triggers = append(l.triggers, trigger{kind, fire})
}

// sighted takes each message as it is sent.
func (w *world) sighted(from *process, to ident.Peer, message wire.Message) {
	if i := slices.IndexFunc(w.triggers, func(t trigger) bool { return t.kind == message.Type() }); i >= 0 {
		fire := w.triggers[i].fire
		w.triggers = slices.Delete(w.triggers, i, i+1)
		fire(from, to)
	}
	for _, spy := range w.spies {
		spy(from, to, message)
	}
	if w.log != nil && w.logMessages && message.Type() != wire.TypeBeat {
		w.say("  %v > %.7s %s", from, to.String(), brief(message))
	}
	if from.liar != nil {
		return
	}
	switch m := message.(type) {
	case *wire.Spend:
		w.sightedSpend(from, m)
	case *wire.Shares:
		w.sightedShares(from, m)
	case *wire.Receipt:
		w.sightedReceipt(from, m)
	case *wire.Join:
		w.seats[seat{to, m.Panel.ID()}] = true
	case *wire.Inquiry:
		w.inquiries[m.Ticket] = m.Questions
	case *wire.Findings:
		w.sightedFindings(from, m)
	case *wire.Publish:
		w.markIf(from.honest() && m.Proposed, ProposedWhole)
	case *wire.Voted:
		w.markIf(m.Rows.Len() == 0, VoteRefused)
	case *wire.RunReply:
		w.noteKeepers(from, m)
	case *wire.Fetched:
		w.markIf(len(m.Records) > 0, KeyFetched)
	}
}

func (w *world) sightedSpend(from *process, m *wire.Spend) {
	if len(m.Blocks) > 0 {
		w.batches[m.Ticket] = &wire.Spend{Blocks: slices.Clone(m.Blocks), Offset: m.Offset}
	}
	for i := 0; i < len(m.Items) && from.honest(); i++ {
		it := &m.Items[i]
		last := w.spent[bid{from, it.Turn}]
		w.spent[bid{from, it.Turn}] = m.Ticket
		w.markIf(last != 0 && last != m.Ticket, Hedged)
		w.markIf(it.Turn.Round > wire.PoliteRound, SignedInLaterRound)
		w.markIf(it.Turn.Seats != 0, Narrowed)
	}
}

func (w *world) sightedShares(from *process, m *wire.Shares) {
	w.markIf(m.Fault == wire.FaultReceipts, ReceiptsFailed)
	for i := range m.Pasts {
		w.sightedPast(&m.Pasts[i].Past)
	}
	w.markIf(m.Fault == wire.FaultJournal, JournalFailed)
	w.markIf(from.copy != 0 && len(m.Shares) > 0, ClonesSigned)
	if b := w.batches[m.Ticket]; b != nil && m.Fault == wire.FaultNonces {
		w.markIf(slices.ContainsFunc(b.Blocks, func(block ident.Block) bool { return w.claimed[serial{block, b.Offset}] != 0 }), OverlapRefused)
	}
}

func (w *world) sightedReceipt(from *process, m *wire.Receipt) {
	granted, seated := m.Granted.Has(0), len(m.Granted) > 0
	switch m.Kind {
	case wire.ClaimDraw:
		w.markIf(granted, Drawn)
		w.markIf(seated && !granted, DrawRefused)
	case wire.ClaimMove:
		w.markIf(seated && !granted, MoveRefused)
	case wire.ClaimSpend:
		if b := w.batches[m.Ticket]; b != nil && from.honest() {
			for _, block := range b.Blocks {
				w.claimed[serial{block, b.Offset}] = m.Ticket
			}
		}
	}
}

func (w *world) sightedFindings(from *process, m *wire.Findings) {
	asked := w.inquiries[m.Ticket]
	for _, f := range m.Findings {
		if int(f.Index) >= len(asked) {
			continue
		}
		q := &asked[f.Index]
		w.markIf(q.Purpose == wire.Prepare && f.Verdict == wire.Held, Outbid)
		w.markIf(q.Purpose == wire.Prepare && f.Result != nil, PrepareMetResult)
		w.sightedPast(f.Past)
		w.markIf(f.Result != nil && !w.seats[seat{from.peer, q.Stamp}], ResultFromDisk)
	}
}

func (w *world) sightedPast(past *wire.Past) {
	w.markIf(past != nil && past.Vote.Ballot != ident.Ballot{}, VoteReported)
	w.markIf(past != nil && len(past.Declared) > 0, DeclarationMet)
}

func (w *world) answered(c *call) {
	if c.Refusal == nil {
		w.markIf(c.Op == service.Lookup, LookedUp)
		w.markIf(c.Op == service.Cancel, CancelledLate)
		return
	}
	w.markIf(c.Refusal.InDoubt && c.Refusal.Unheard == 0, InDoubtWithAll)
	w.markIf(c.Refusal.Unheard != 0, InDoubtForAbsence)
	w.markIf(c.Refusal.Code == service.OutcomeUnknown, StampClosed)
	w.markIf(c.Refusal.Code == service.Conflict, Conflicted)
	w.markIf(c.Refusal.Code == service.Denied, Denied)
	w.markIf(c.Refusal.Code == service.NeverSigned, NeverSigned)
}

// brief describes a message in a line.
func brief(message wire.Message) string {
	switch m := message.(type) {
	case *wire.Spend:
		text := fmt.Sprintf("Spend %04x lane %.4s offset %d", uint16(m.Ticket), m.Lane, m.Offset)
		for _, it := range m.Items {
			text += fmt.Sprintf(" [%s %v]", it.Name, it.Turn)
		}
		return text
	case *wire.Shares:
		return fmt.Sprintf("Shares %04x fault %d verdicts %v", uint16(m.Ticket), m.Fault, m.Verdicts)
	case *wire.Receipt:
		return fmt.Sprintf("Receipt %04x kind %d claim %.2x granted %b", uint16(m.Ticket), m.Kind, m.Claim[:2], m.Granted)
	case *wire.Leased:
		return fmt.Sprintf("Leased lane %.4s number %d block %.4s/%d", m.Lane, m.Number, m.Block.Birth, m.Block.Index)
	case *wire.Inquiry:
		return fmt.Sprintf("Inquiry %04x %s purpose %d %v", uint16(m.Ticket), m.Questions[0].Name, m.Questions[0].Purpose, m.Questions[0].Turn)
	}
	return fmt.Sprintf("%T %.160s", message, fmt.Sprintf("%+v", message))[len("*wire."):]
}

// logTap is a process's slog.Handler. Alarms and the reserve's news are read from it.
type logTap struct{ p *process }

func (logTap) Enabled(context.Context, slog.Level) bool { return true }
func (t logTap) WithAttrs([]slog.Attr) slog.Handler     { return t }
func (t logTap) WithGroup(string) slog.Handler          { return t }

func (t logTap) Handle(_ context.Context, r slog.Record) error {
	p, w := t.p, t.p.w
	if p.replaying || !p.honest() {
		return nil
	}
	attrs := attrsOf(r)
	w.say("%v logs %s %v", p, r.Message, attrs)
	switch r.Message {
	case "alarm":
		kind := status.AlarmKind(attrs["kind"].String())
		w.referee.Alarm(kind, ident.Party(attrs["about_party"].Int64()), attrs["detail"].String())
		w.markIf(kind == status.RolledBack, RollbackAlarm)
		w.markIf(kind == status.Forked, ForkAlarm)
		w.markIf(kind == status.BadShare, BadShareAlarm)
	case "reserve has a new panel":
		w.markIf(attrs["kept"].Int64() > 0, Moved)
		w.markIf(attrs["burned"].Int64() > 0, ReserveBurned)
	case "discarded part of the reserve":
		w.mark(ReserveTrimmed)
	}
	return nil
}

func attrsOf(r slog.Record) map[string]slog.Value {
	attrs := map[string]slog.Value{}
	r.Attrs(func(a slog.Attr) bool {
		attrs[a.Key] = a.Value
		return true
	})
	return attrs
}
