package succession

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxOffers bounds the transcripts of a handover that await a certificate. Unlike
// one that makes keys, such a transcript holds no label, and can be made again.
const maxOffers = 2 * carryQuota

var (
	errFirstEpoch = errors.New("its epoch has no predecessor")
	errRetired    = errors.New("its manifest says that the last epoch is retired")
	errPassedOver = errors.New("its operator has signed for a further successor that passes over this epoch")
	errAwaiting   = errors.New("it awaits the keys of the last epoch; run `oncesig succession run`")
)

// StallAfter is how long a new party waits for the next keys before it raises an alarm.
const StallAfter = 2 * time.Minute

// receiver is a new party's side of a handover (rules 22 to 24). Signing waits only for a sign that the handover
// has ended, so that a lost transcript costs no other key. Making and listing keys need every key that it brought.
type receiver struct {
	predecessor *dkg.Roster // the epoch whose keys this one takes; nil in the first
	closing     *store.Run  // the one that counts the most keys
	heldBack    map[dkg.LabelHash]bool
	ended       bool // it has a sign of the end, and has fetched what came before
	progressAt  time.Duration
}

func (p *Party) openReceiver() {
	p.receiver = receiver{heldBack: map[dkg.LabelHash]bool{}, progressAt: p.host.Now()}
	if old := p.Manifest.Source(); old != nil {
		p.predecessor = p.Roster(old)
	}
	for _, r := range p.Store.Closings() {
		p.note(r)
	}
	p.pruneOffers()
}

// Awaiting reports whether the party's epoch still waits for its predecessor's keys, and so may not sign.
func (p *Party) Awaiting() bool {
	if p.predecessor == nil || p.ended {
		return false
	}
	p.ended = !p.Unended() && (p.hasEstate() || p.Copier.Fetched())
	return !p.ended
}

// Unended reports whether the party is a successor's, and has no sign that the handover has ended. No key is made
// before the end, and no epoch retired. A retirement is no sign on a disk without keys, which has nothing to sign with.
func (p *Party) Unended() bool {
	return p.predecessor != nil && p.closing == nil && p.Store.Made() == 0 && (!p.Manifest.Retired || p.Store.Count() == 0)
}

// hasEstate reports whether the party has the closing, and as many inherited keys as that counts.
func (p *Party) hasEstate() bool {
	return p.closing != nil && p.Store.Count()-p.Store.Made() >= p.closing.Estate
}

// Lacking is an error while the last epoch may have a key that this party lacks. It can then tell neither which
// labels are free nor which keys there are. A retirement gives up the keys that were handed over and then lost.
func (p *Party) Lacking() error {
	switch {
	case p.predecessor == nil:
		return nil
	case p.Awaiting():
		return errAwaiting
	case p.hasEstate() || p.Manifest.Retired && (p.closing != nil || p.Store.Made() > 0):
		return nil
	case p.Manifest.Retired:
		return errors.New("it has lost the end of the handover, and maybe keys; restore the latest backup (docs/operate/backup.md#a-successors-backup)")
	case p.closing == nil:
		return errors.New("it has lost the end of the handover; run `oncesig succession run` again")
	}
	return fmt.Errorf("it has only %d of the %d keys that were handed over; run `oncesig succession run` again (docs/operate/backup.md#a-successors-backup)",
		p.Store.Count()-p.Store.Made(), p.closing.Estate)
}

// HeldBack reports whether a label may have a key in an earlier epoch that was not handed over (rule 23).
func (p *Party) HeldBack(group, label string) bool {
	return len(p.heldBack) > 0 && !p.Manifest.Retired && (p.heldBack[dkg.EveryLabel] || p.heldBack[dkg.HashLabel(group, label)])
}

// Tick raises the alarm for a handover that has stopped, as it does while any new party is away, or that must be repeated.
func (p *Party) Tick() {
	err := p.Lacking()
	switch {
	case err == nil || p.host.Now() <= p.progressAt+StallAfter:
	case p.Awaiting():
		p.Stalled(fmt.Sprintf("the handover has not ended, and this party has been given no key for %v, so none can be made; run `oncesig succession run` "+
			"with every new party up, or if one is lost for good, sign a further successor", (p.host.Now() - p.progressAt).Round(time.Minute)))
	default:
		p.Stalled("no key can be made or listed, since " + err.Error())
	}
}

// Installed records what a run that has just come has brought. What comes before the end
// needs no second cell, since every cell must have it before it makes a key.
func (p *Party) Installed(r *store.Run) {
	if r.Keys == 0 || len(r.Sources) > 0 && !p.ended {
		p.progressAt = p.host.Now()
		p.Store.Confirm(r)
	}
	p.note(r)
	p.pruneOffers()
}

func (p *Party) note(r *store.Run) {
	for _, label := range r.HeldBack {
		p.heldBack[label] = true
	}
	if r.Keys == 0 && (p.closing == nil || r.Estate >= p.closing.Estate) {
		p.closing = r
	}
}

// pruneOffers need not search the index, since it is called whenever a run comes.
func (p *Party) pruneOffers() {
	p.Store.PruneOffers(maxOffers, func(t *dkg.Transcript) bool { return p.superfluous(t, p.Store.ResidentHeir) })
}

// superfluous reports whether a handover's transcript repeats anything that the party
// has. A courier could otherwise fill the disks with sharings of the same keys.
func (p *Party) superfluous(t *dkg.Transcript, heir func(source ident.Digest) *store.Run) bool {
	if t.Closes() {
		return p.closing != nil && t.Estate.Keys <= p.closing.Estate
	}
	return slices.ContainsFunc(t.Sources, func(id ident.Digest) bool { return heir(id) != nil && !heir(id).Lost() })
}

// unstored is an error while the disk may lack any freeze or policy that the old parties rely on.
// The keys are checked one by one, and a successor inherits nothing else.
func (p *Party) unstored() error {
	if p.Unstored == nil {
		return nil
	}
	for _, gap := range p.Unstored() {
		if gap.Of == status.Freezes || gap.Of == status.Policies {
			return errors.New(gap.String())
		}
	}
	return nil
}

func (p *Party) held(m *wire.HeldQuery, reply replier) {
	answer := wire.HandoverReply{Ended: p.Lacking() == nil && p.closing.OnDisk()}
	if err := p.Store.Err(); err != nil {
		reply.run().Refuse(wire.KeyFailed, err)
		return
	}
	// It would let in a coordinator that only the courier's revision removes.
	if m.Revision > p.Manifest.Revision {
		reply.run().Refuse(wire.KeyLater, fmt.Errorf("it has revision %d of the successor's manifest; install revision %d there", p.Manifest.Revision, m.Revision))
		return
	}
	if err := p.unstored(); err != nil {
		reply.run().Refuse(wire.KeyLater, err)
		return
	}
	if answer.Whole = p.Copier.Whole(); !answer.Whole && p.Copier.Blank() == nil {
		answer.Detail = p.Copier.Unfilled().Error()
	}
	if answer.Ended {
		answer.Estate.Keys = p.closing.Estate
	}
	if own := p.Gate().Own(); m.Policy && own != nil {
		answer.Policy = own.Bytes()
	}
	p.Store.Look(store.Query{Sources: m.Sources}, reply.run().Having(func(v *store.View) {
		for _, source := range m.Sources {
			answer.Held = append(answer.Held, v.Heir(source).OnDisk())
		}
		reply(answer)
	}))
}

// inherit checks the old parties' dealings, and endorses their sum once that is on disk.
func (p *Party) inherit(m *wire.Inherit, reply replier) {
	switch {
	case p.predecessor == nil:
		reply.run().Refuse(wire.KeyFailed, errFirstEpoch)
		return
	case p.Manifest.Retired: // whoever still has the predecessor's secrets is a thief
		reply.run().Refuse(wire.KeyFailed, errRetired)
		return
	}
	var t *dkg.Transcript
	var keys []dkg.Key
	var err error
	p.host.Work(host.Background, func() {
		t, keys, err = p.Member.Inherit(p.predecessor, m.Serial, dkg.Handover{Dealers: m.Dealers, Unlabelled: m.Unlabelled}, m.Sources, m.Dealings)
	}, func() {
		if err == nil {
			p.Store.Look(store.Query{Names: store.NamesOf(t.Group, t.FinalLabels())}, reply.run().Having(func(v *store.View) {
				p.Member.MarkTaken(t, p.taken(v, t, keys))
				p.offer(&store.Lock{Transcript: t, Keys: keys}, reply.run())
			}))
			return
		}
		p.host.Log().Error("a handover failed", "err", err)
		var blame ident.Party
		if bad, ok := errors.AsType[*dkg.DealerError](err); ok {
			blame = bad.Dealer
		}
		create.Responder(func(r wire.RunReply) { reply(wire.HandoverReply{RunReply: r, Blame: blame}) }).Refuse(wire.KeyFailed, err)
	})
}

// taken returns the positions of inherited keys whose labels have, or may be about to have, other keys (rule 23).
func (p *Party) taken(v *store.View, t *dkg.Transcript, keys []dkg.Key) (positions []int) {
	for i, label := range t.FinalLabels() {
		s := v.Named(t.Group, label)
		if s != nil && s.Key() != keys[i].ID || p.Store.LockOn(store.Name{Group: t.Group, Label: label}) != nil {
			positions = append(positions, i)
		}
	}
	return positions
}

func (p *Party) offer(l *store.Lock, reply create.Responder) {
	query := store.Query{Runs: []ident.Digest{l.Transcript.ID}, Sources: l.Transcript.Sources}
	p.Store.Look(query, reply.Having(func(v *store.View) { p.lock(v, l, reply) }))
}

func (p *Party) lock(v *store.View, l *store.Lock, reply create.Responder) {
	t := l.Transcript
	switch {
	case v.Run(t.ID) != nil:
		clear(l.Keys)
		p.Store.WhenSaved(v.Run(t.ID), func(err error) {
			if err != nil {
				reply.Refuse(wire.KeyFailed, err)
				return
			}
			reply(wire.RunReply{ID: t.ID, Endorsement: p.Member.Endorse(dkg.Stored, t.ID)})
		})
		return
	case !t.Closes() && p.superfluous(t, v.Heir):
		clear(l.Keys)
		reply.Refuse(wire.KeyLater, errors.New("it has some of those keys already"))
		return
	case p.Store.LockOf(t.ID) == nil:
		p.pruneOffers()
		p.Store.AddLock(l)
	}
	create.Endorse(p.Store, p.Member, p.Store.LockOf(t.ID), reply)
}

// close endorses the end of the handover, if the party has inherited just the keys
// that t old parties say they left. It holds back the labels that any of those names.
func (p *Party) close(m *wire.Close, reply create.Responder) {
	if p.predecessor == nil {
		reply.Refuse(wire.KeyFailed, errFirstEpoch)
		return
	}
	if p.Store.Marked(store.PassedOver) {
		reply.Refuse(wire.KeyDenied, errPassedOver)
		return
	}
	if err := p.unstored(); err != nil {
		reply.Refuse(wire.KeyLater, err)
		return
	}
	if p.hasEstate() {
		p.recount(reply)
		return
	}
	var heldBack []dkg.LabelHash
	witnesses := 0
	p.host.Work(host.Background, func() {
		for i, left := range m.Left {
			var labels []dkg.LabelHash
			if i < len(m.HeldBack) {
				labels = m.HeldBack[i]
			}
			if p.predecessor.Endorsed(dkg.Left, p.Member.Closing(m.Estate, labels...).ID, ident.Party(i+1), left) {
				witnesses, heldBack = witnesses+1, append(heldBack, labels...)
			}
		}
	}, func() {
		if witnesses < p.predecessor.Cluster.Threshold {
			reply.Refuse(wire.KeyFailed, fmt.Errorf("only %d old parties say that those are all the keys", witnesses))
			return
		}
		if p.closing != nil && m.Estate.Keys < p.closing.Estate {
			reply.Refuse(wire.KeyFailed, fmt.Errorf("the last epoch once left %d keys, and now has only %d; restore its backup to an old party, "+
				"or give the rest up by retiring it", p.closing.Estate, m.Estate.Keys))
			return
		}
		p.sumUp(p.Member.Roster, reply, func(own dkg.Estate) {
			if own != m.Estate || !p.Store.Saved() {
				reply.Refuse(wire.KeyLater, fmt.Errorf("it has inherited %d keys, which are not yet the %d that were left", own.Keys, m.Estate.Keys))
				return
			}
			p.offer(&store.Lock{Transcript: p.Member.Closing(m.Estate, heldBack...)}, reply)
		})
	})
}

// recount endorses another end of the handover, which also counts the keys that came after the first.
// It needs no word from the old parties, since each of those keys has its own certificate.
func (p *Party) recount(reply create.Responder) {
	p.sumUp(p.Member.Roster, reply, func(own dkg.Estate) {
		if !p.Store.Saved() {
			reply.Refuse(wire.KeyLater, errors.New("it is still storing keys"))
			return
		}
		heldBack := slices.Sorted(maps.Keys(p.heldBack))
		p.offer(&store.Lock{Transcript: p.Member.Closing(own, heldBack...)}, reply)
	})
}

// Ending passes done the certificate of the handover's end, or nil until that is on disk (rule 24).
func (p *Party) Ending(done func([]byte)) {
	if p.Awaiting() || !p.closing.OnDisk() {
		done(nil)
		return
	}
	p.Store.Read([]*store.Run{p.closing}, func(records []*dkg.Record) {
		if records[0] == nil {
			done(nil)
			return
		}
		done(codec.Append(nil, records[0].Fields))
	})
}
