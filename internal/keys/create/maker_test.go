package create

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The maker has no member, so any arithmetic would panic.
func TestARunThatIsAbandonedWhileItsJobWaitsCostsNothing(t *testing.T) {
	from := ident.Peer{Coordinator: 1}
	for name, step := range map[string]func(*Maker, *session, Responder){
		"dealing": func(k *Maker, s *session, reply Responder) { k.makeDealing(s, wire.RunReply{}, reply) },
		"check": func(k *Maker, s *session, reply Responder) {
			s.dealing = []byte{1}
			k.Check(from, &wire.Check{Ticket: s.ticket, Dealings: make([][]byte, 7)}, reply)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := hosttest.New(1)
			k, s := New(h, Config{Self: ident.Peer{Party: 1}}), &session{coordinator: from, ticket: 1, run: dkg.Run{Labels: []string{"a"}}}
			if err := k.begin(s); err != nil {
				t.Fatal(err)
			}
			var got wire.RunReply
			step(k, s, func(r wire.RunReply) { got = r })
			k.Abandon(from, s.ticket)
			if h.Run(); got.Verdict != wire.KeyLater {
				t.Errorf("got %+v", got)
			}
		})
	}
}
