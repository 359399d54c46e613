package party

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A coordinator may know of a freeze, a policy or a successor that every party has lost, or that only an earlier epoch has.
// So its link is served only once the party has all that it listed (rule 41). That mostly takes no time, or one round trip.

// What comes meanwhile waits, up to these bounds for each link. The rest is lost, as any message may be.
const maxDeferred, maxDeferredBytes = 64, 64 << 10

// unadmitted is a coordinator's link that is not served yet.
type unadmitted struct {
	ident.Peer
	deferred []wire.Message
	bytes    int
}

func (p *Party) unadmittedLink(peer ident.Peer) *unadmitted {
	if i := slices.IndexFunc(p.unadmitted, func(u *unadmitted) bool { return u.Peer == peer }); i >= 0 {
		return p.unadmitted[i]
	}
	return nil
}

func (p *Party) forgetUnadmitted(peer ident.Peer) {
	p.unadmitted = slices.DeleteFunc(p.unadmitted, func(u *unadmitted) bool { return u.Peer == peer })
}

// isRequest is false only for the messages that exchange facts, or say how a node is.
func isRequest(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Beat, *wire.StatusQuery, *wire.Listing, *wire.PolicyCopy, *wire.ManifestCopy, *wire.FreezeReply:
		return false
	case *wire.FreezeCall:
		return m.Step != wire.FreezeNames && m.Step != wire.FreezeCopy
	}
	return true
}

// Receive implements host.Machine.
func (p *Party) Receive(from ident.Peer, m wire.Message) {
	u := p.unadmittedLink(from)
	switch {
	case u == nil:
		p.receive(from, m)
	case !isRequest(m):
		p.receive(from, m)
		p.admit(u)
	case len(u.deferred) < maxDeferred && u.bytes < maxDeferredBytes:
		if u.bytes += len(wire.Append(nil, m)); u.bytes < maxDeferredBytes {
			u.deferred = append(u.deferred, m)
		}
	}
}

func (p *Party) admit(u *unadmitted) {
	if !p.policies.HasAllOf(u.Peer) || !p.freezes.Read(u.Peer) {
		return
	}
	p.forgetUnadmitted(u.Peer)
	for _, m := range u.deferred {
		p.receive(u.Peer, m)
	}
}
