package freezes

import "keelway.example/oncesig/internal/base/ident"

// The parties of a new cell all lack the freezes, so none learns from its peers that it is behind. Each therefore takes
// keys, and the end of a handover, only after the freezes of the party that sent them. That order outlasts a crash of either.

// maxHeld is for each source. Keys that are dropped are asked for again.
const maxHeld = 16

// held is what waits for a source's log to be read to its end.
type held struct {
	asked   []func() // came before the last page was asked for
	unasked []func()
}

func (h *held) len() int { return len(h.asked) + len(h.unasked) }

func (h *held) ask() {
	h.asked = append(h.asked, h.unasked...)
	h.unasked = nil
}

func (h *held) release() {
	asked := h.asked
	h.asked = nil
	for _, then := range asked {
		then()
	}
}

// Head is where the party's log ends.
func (k *Keeper) Head() ident.Edition { return k.log.head }

// Behind reports whether the party's log lacks those of t-1 peers that it is still linked to.
func (k *Keeper) Behind() bool {
	heard := ident.PartySet(0).With(k.cfg.Self.Party)
	for _, s := range k.sources {
		if s.level && s.Cell == k.cfg.Self.Cell {
			heard = heard.With(s.Party)
		}
	}
	return heard.Len() < k.cfg.Cluster.Threshold || len(k.unwritten) > 0
}

// After calls then once the party has synced another's log as far as head. It does not if the link is lost, or too much waits.
func (k *Keeper) After(from ident.Peer, head ident.Edition, then func()) {
	if head.Version == 0 || head == *k.cursor(from) && len(k.unwritten) == 0 {
		then()
		return
	}
	k.await(k.follow(from), then)
}

// await is After, for all that a source has when it is next asked.
func (k *Keeper) await(s *source, then func()) { k.awaitAmong(maxHeld, s, then) }

func (k *Keeper) awaitAmong(most int, s *source, then func()) {
	if s.held.len() < most {
		s.held.unasked = append(s.held.unasked, then)
		k.fetch(s)
	}
}
