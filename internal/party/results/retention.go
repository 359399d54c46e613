package results

import "time"

// The rate of filling is taken over a minute, and a start does not shorten that to under ten seconds.
const minFillWindow, fillWindow = 10 * time.Second, time.Minute

// fill is how much had been written by some age, whether or not it is still there.
type fill struct {
	at                  time.Duration
	signatures, details int64
}

// filling measures how fast the store fills.
type filling struct {
	now  fill
	past []fill // the first is from before the window, or from the start
}

func (f *filling) note(age time.Duration) {
	f.now.at = age
	f.past = append(f.past, f.now)
	for len(f.past) > 1 && age-f.past[1].at >= fillWindow {
		f.past = f.past[1:]
	}
}

// lasts is how long it takes to write so many bytes, when so many others took the window.
func (f *filling) lasts(age time.Duration, room, written int64) time.Duration {
	window := min(max(age-f.past[0].at, minFillWindow), fillWindow)
	return time.Duration(min(float64(window)*float64(room)/float64(max(written, 1)), float64(MaxRetention)))
}

// Retention is how far back the store has every signature, and every message
// but large ones. Each is the configured time unless room ran short.
func (s *Store) Retention() (signatures, messages time.Duration) {
	now := s.age()
	signatures = s.retention - max(s.signaturesCut-now, 0)
	return max(signatures, 0), max(min(signatures, s.retention-max(s.detailsCut-now, 0)), 0)
}

// Forecast is how long a signature and a message that are stored now will last, if the store
// goes on filling as it has in the last minute.
func (s *Store) Forecast() (signatures, messages time.Duration) {
	f, now := &s.filling, s.age()
	written := fill{signatures: f.now.signatures - f.past[0].signatures, details: f.now.details - f.past[0].details}
	signatures, messages = s.retention, s.retention
	forSignatures, forDetails := s.limit-min(s.limit/detailsShare, s.detailBytes()), s.limit
	if written.signatures > 0 {
		full := f.lasts(now, forSignatures, written.signatures)
		signatures = min(signatures, full)
		forDetails -= int64(float64(forSignatures) * float64(signatures) / float64(max(full, 1)))
	}
	if written.details > 0 {
		messages = f.lasts(now, forDetails-min(s.bytes[largeKind], forDetails/2), written.details)
	}
	return signatures, min(messages, signatures)
}

// Crowded reports whether signatures take a quarter of the room, and so a short
// Forecast is more than a burst on an empty disk.
func (s *Store) Crowded() bool { return s.bytes[logKind]+s.bytes[indexKind] >= s.limit/4 }

// due is when p's newest result should expire. The store keeps a part of an earlier run for a
// grain longer, to be safe, but knows that it was written for no more than a part's life.
func (s *Store) due(p *part) time.Duration {
	begun := time.Duration(p.number) * time.Millisecond
	if !s.inherited(p) {
		return p.expires
	}
	return min(p.expires, min(begun+partLife+tickInterval, s.openedAt)+s.retention)
}

func (s *Store) inherited(p *part) bool { return time.Duration(p.number)*time.Millisecond < s.openedAt }
