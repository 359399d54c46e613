package handover

import (
	"cmp"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/wire"
)

// batch is old transcripts of one group, which become one new transcript.
type batch struct {
	keys    int
	sources []ident.Digest
	// After a clash the dealers may differ on which keys keep their labels. They are then
	// asked to follow one of them, and each round settles the labels on which one is sure.
	rounds     int
	unlabelled []int
}

// finishRuns certifies the runs that every old party has stored, so that their keys are handed over
// too, and then starts the next pass. It reports whether there were any. Each is tried only once.
func (p *pass) finishRuns(old []ident.Peer, replies []*wire.HandoverReply) bool {
	if len(old) < p.old.Parties || slices.Contains(replies, nil) {
		return false
	}
	waiting := 0
	for _, run := range replies[0].Uncertified {
		m, endorsed := wire.Certify{ID: run.ID, Stored: make([]dkg.Endorsement, len(old))}, 0
		for i, r := range replies {
			if j := slices.IndexFunc(r.Uncertified, func(o wire.StoredRun) bool { return o.ID == run.ID }); j >= 0 {
				m.Stored[old[i].Party-1], endorsed = r.Uncertified[j].Stored, endorsed+1
			}
		}
		if endorsed < len(old) || p.finished[run.ID] {
			continue
		}
		p.finished[run.ID], waiting = true, waiting+1
		p.ask(old, func(t wire.Ticket, _ ident.Peer) wire.Message {
			m.Ticket = t
			return &m
		}, func([]*wire.HandoverReply) {
			if waiting--; waiting == 0 {
				p.begin()
			}
		})
	}
	return waiting > 0
}

// handAll hands over the batches that have been listed so far.
func (p *pass) handAll(then func()) {
	p.then = then
	p.handed = true
	p.sources = 0
	clear(p.filling)
	p.pump()
}

// pump keeps runs going until all are done. If one has failed, it then starts the next pass.
func (p *pass) pump() {
	perRun := dkg.MaxKeys * (p.old.Threshold*dkg.BytesPerKey(p.next.Cluster) + dkg.BytesPerKey(p.old.Cluster))
	for p.trouble == "" && len(p.batches) > 0 && p.running < min(runsAtOnce, bytesAtOnce/perRun) {
		b := p.batches[0]
		p.batches, p.running = p.batches[1:], p.running+1
		p.hand(b, func(trouble string) {
			p.running, p.trouble = p.running-1, cmp.Or(p.trouble, trouble)
			if trouble == "" {
				p.listed += b.keys
				p.progress.Handed = min(p.listed, p.progress.Keys)
				p.progress.Trouble = ""
			}
			p.pump()
		})
	}
	switch {
	case p.running > 0:
	case p.trouble != "":
		p.again(p.trouble)
	default:
		p.then()
	}
}

// hand takes one batch from the dealers to the new parties' disks.
func (p *pass) hand(b *batch, done func(trouble string)) {
	serial := host.Uint64(p.host)
	var dealers ident.PartySet
	for _, peer := range p.dealers {
		dealers = dealers.With(peer.Party)
	}
	p.askAll(p.dealers, func(t wire.Ticket, to ident.Peer) wire.Message {
		return &wire.Bequeath{
			Ticket: t, Successor: p.text, Serial: serial, Dealers: dealers, Sources: b.sources, Enclose: to == p.lister,
			Follow: b.rounds > 0, Unlabelled: b.unlabelled,
		}
	}, done, func(replies []*wire.HandoverReply) {
		listed := replies[slices.Index(p.dealers, p.lister)]
		if i := differing(replies, listed.Unlabelled); i >= 0 {
			if b.rounds <= p.old.Threshold {
				b.unlabelled = replies[differing(replies, b.unlabelled)].Unlabelled
				b.rounds++
				p.hand(b, done)
				return
			}
			// Either may be lying, so both go to the back of the line.
			p.faults[p.lister.Party]++
			p.faults[p.dealers[i].Party]++
			done(fmt.Sprintf("old parties %d and %d give a label to different keys, and %d must agree; start every old party (docs/runbook.md#label_clash)",
				p.lister.Party, p.dealers[i].Party, p.old.Threshold))
			return
		}
		m := wire.Inherit{Serial: serial, Dealers: dealers, Sources: listed.Sources, Unlabelled: listed.Unlabelled}
		for _, r := range replies {
			m.Dealings = append(m.Dealings, r.Dealing)
		}
		p.confirm(func(t wire.Ticket) wire.Message {
			m.Ticket = t
			return &m
		}, done, func() { done("") })
	})
}

// differing returns the first dealer that takes the labels from other keys than those, or -1.
func differing(replies []*wire.HandoverReply, unlabelled []int) int {
	return slices.IndexFunc(replies, func(r *wire.HandoverReply) bool { return !slices.Equal(r.Unlabelled, unlabelled) })
}

// confirm has every new party store a transcript, and then its certificate.
func (p *pass) confirm(store func(wire.Ticket) wire.Message, fail func(string), done func()) {
	p.askAll(p.receivers, func(t wire.Ticket, _ ident.Peer) wire.Message { return store(t) }, fail, func(replies []*wire.HandoverReply) {
		m := wire.Certify{ID: replies[0].ID}
		for _, r := range replies {
			m.Stored = append(m.Stored, r.Endorsement)
		}
		p.askAll(p.receivers, func(t wire.Ticket, _ ident.Peer) wire.Message {
			m.Ticket = t
			return &m
		}, fail, func([]*wire.HandoverReply) { done() })
	})
}

// askAll needs every peer to do as asked. An old party that does not, or whom a
// new one blames, goes to the back of the line.
func (p *pass) askAll(peers []ident.Peer, compose ask.Composer, fail func(string), done func([]*wire.HandoverReply)) {
	p.ask(peers, compose, func(replies []*wire.HandoverReply) {
		age, trouble := "new", ""
		if peers[0].Cell == p.old.cell {
			age = "old"
		}
		for i, r := range replies {
			why := refusal(age, peers[i], r)
			switch trouble = cmp.Or(trouble, why); {
			case why != "" && age == "old":
				p.faults[peers[i].Party]++
			case why != "" && r != nil && p.old.Everyone().Has(r.Blame):
				p.faults[r.Blame]++
			}
		}
		if trouble == "" {
			done(replies)
			return
		}
		// The list or the transcripts may be what was wrong.
		p.faults[p.lister.Party]++
		fail(trouble)
	})
}
