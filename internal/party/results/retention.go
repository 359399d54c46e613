package results

import "time"

// Forecast is for how long the room would hold signatures and messages, but large ones, if the store went on
// filling as it has in the last minute. Messages that have gone early count too.
func (s *Store) Forecast() (signatures, messages time.Duration) {
	f, now := &s.filling, s.age()
	written := f.Lately()
	signatures, messages = s.retention, max(s.retention-max(s.detailsCut-now, 0), 0)
	forSignatures, forDetails := Free(s.Limit(), 0), s.Limit()
	if written.Signatures > 0 {
		full := f.Lasts(now, forSignatures, written.Signatures, MaxRetention)
		signatures = min(signatures, full)
		forDetails -= int64(float64(forSignatures) * float64(signatures) / float64(max(full, 1)))
	}
	if written.Details > 0 {
		messages = min(messages, f.Lasts(now, forDetails-min(s.bytes[largeKind], forDetails/2), written.Details, MaxRetention))
	}
	return signatures, min(messages, signatures)
}

// Crowded reports whether a quarter of the room is kept, and so a short
// Forecast is more than a burst on an empty disk.
func (s *Store) Crowded() bool { return s.Kept() >= s.limit/4 }

// EndsWithin reports whether, at that rate, the free room and what expires would not last some time.
func (s *Store) EndsWithin(d time.Duration) bool {
	d = min(d, s.retention)
	room := s.Free()
	for _, p := range s.allParts() {
		if p.expires <= s.age()+d && (p.source == 0 || p.vouched) {
			room += p.signatureBytes()
		}
	}
	return s.filling.Lasts(s.age(), room, s.filling.Lately().Signatures, MaxRetention) < d
}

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
