package jobs

import (
	"sync"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// A name is bound before the parties are asked to sign. So a client that they would refuse could spoil names for the
// others of its namespace, and for its own successor. A client therefore writes only if the parties have just let it
// use a key. Any key will do, since with that one it could bind any name. Each signature renews
// their word, so a busy gateway spends no question on it (journal/bugs/denied-client-binds-names.md).

// standingLife counts from when the parties were asked.
const standingLife = time.Second

// standing is the parties' latest word on a client.
type standing struct {
	mu      sync.Mutex
	allowed time.Time
	denied  time.Time
}

// note takes the parties' answer to something that was asked at a time.
func (s *standing) note(asked time.Time, no *service.Refusal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case no == nil && asked.After(s.allowed):
		s.allowed = asked
	case no != nil && no.Code == service.Denied && asked.After(s.denied):
		s.denied = asked
	}
}

func (s *standing) good() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.denied.After(s.allowed) && time.Since(s.allowed) < standingLife
}
