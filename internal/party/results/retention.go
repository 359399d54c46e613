package results

import "time"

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
	written := f.Lately()
	signatures, messages = s.retention, s.retention
	forSignatures, forDetails := s.limit-min(s.limit/detailsShare, s.detailBytes()), s.limit
	if written.Signatures > 0 {
		full := f.Lasts(now, forSignatures, written.Signatures, MaxRetention)
		signatures = min(signatures, full)
		forDetails -= int64(float64(forSignatures) * float64(signatures) / float64(max(full, 1)))
	}
	if written.Details > 0 {
		messages = f.Lasts(now, forDetails-min(s.bytes[largeKind], forDetails/2), written.Details, MaxRetention)
	}
	return signatures, min(messages, signatures)
}

// Crowded reports whether signatures take a quarter of the room, and so a short
// Forecast is more than a burst on an empty disk.
func (s *Store) Crowded() bool { return s.signatureBytes() >= s.limit/4 }

// due is when p's newest result should expire. The store keeps a part of an earlier run for a
// grain longer, to be safe, but knows that it was written for no more than a part's life.
func (s *Store) due(p *part) time.Duration {
	begun := time.Duration(p.number) * time.Millisecond
	if !s.inherited(p) || p.source != 0 {
		return p.expires
	}
	return min(p.expires, min(begun+partLife+tickInterval, s.openedAt)+s.retention)
}

func (s *Store) inherited(p *part) bool { return time.Duration(p.number)*time.Millisecond < s.openedAt }
