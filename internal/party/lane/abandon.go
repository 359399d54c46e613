package lane

import "keelway.example/oncesig/internal/protocol/wire"

// Abandon ends every spend under way with no share. They were vetted under a
// policy that is no longer in force, and peers now take this party for one that obeys the next.
func (ls *Lanes) Abandon() {
	for _, s := range ls.flying {
		if s.batch != nil {
			ls.abort(s, wire.FaultBusy)
		}
	}
}
