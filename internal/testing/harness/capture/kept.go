package capture

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Kept is a share that left its party in answer to a takeover (rule 13). Such
// an answer names an attempt and no nonce.
type Kept struct {
	From    Process
	Attempt Attempt
	Share   frost.Share
}

// Attempt is one try at signing a request.
type Attempt struct {
	Stamp  ident.PanelID
	Name   string
	Ballot ident.Ballot
	Number uint32
}

func (c *Capture) inquiry(from ident.Peer, to Process, m *wire.Inquiry) {
	if !slices.ContainsFunc(m.Questions, func(q wire.Question) bool { return q.Purpose == wire.Takeover || q.Purpose == wire.Cancel }) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inquiries[inquiryKey{from, to, m.Ticket}] = slices.Clone(m.Questions)
}

func (c *Capture) findings(from Process, to ident.Peer, m *wire.Findings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	questions := c.inquiries[inquiryKey{to, from, m.Ticket}]
	for i := range m.Findings {
		f := &m.Findings[i]
		if f.Kept.Share == (frost.Share{}) {
			continue
		}
		c.tally.Shares++
		k := Kept{From: from, Attempt: Attempt{Ballot: f.Kept.Ballot, Number: f.Kept.Number}, Share: f.Kept.Share}
		if int(f.Index) < len(questions) {
			k.Attempt.Stamp, k.Attempt.Name = questions[f.Index].Stamp, questions[f.Index].Name
		}
		c.kept[k] = true
	}
}

// Attribute implements [Source].
func (c *Capture) Attribute(kept []Kept) error {
	wanted := map[Attempt][]Kept{}
	for _, k := range kept {
		wanted[k.Attempt] = append(wanted[k.Attempt], k)
	}
	if len(wanted) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	type place struct {
		batch *batch
		item  int
	}
	places := map[Kept][]place{}
	for b := range c.window.all() {
		for i, item := range b.decode().Items {
			for _, k := range wanted[Attempt{item.Stamp, item.Name, item.Turn.Ballot(b.key.coordinator.Incarnation), item.Attempt}] {
				if slices.Contains(b.sentTo, k.From) {
					places[k] = append(places[k], place{b, i})
				}
			}
		}
	}
	// A dishonest coordinator may repeat an attempt in several batches. The
	// share then counts only if it was also captured with its nonce's name.
	for _, k := range kept {
		if at := places[k]; len(at) == 1 {
			c.attribute(at[0].batch, at[0].item, k)
		}
	}
	return c.blocks.err
}

// attribute files k as the share for item i of b.
func (c *Capture) attribute(b *batch, i int, k Kept) {
	for _, name := range b.blocks {
		r := &release{from: k.From, name: name, offset: b.offset, items: []int{i}, shares: []frost.Share{k.Share}}
		if name.Party == k.From.Party && c.file(r) {
			b.releases = append(b.releases, r)
		}
	}
}
