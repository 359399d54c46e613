package party

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/policy"
)

// authorizer applies the party's own policy to requests (rule 16).
type authorizer struct{ p *Party }

func (a authorizer) id(s *wire.Subject) ident.RequestID {
	return ident.RequestID{Stamp: ident.Stamp{Cell: a.p.self.Cell, Panel: s.Stamp}, Name: s.Name}
}

func (a authorizer) Statement(dst []byte, s *wire.Subject, messageHash ident.Digest) []byte {
	return approval.AppendSign(dst, a.p.cluster.ID, a.id(s), s.Key, s.Path, messageHash)
}

func (a authorizer) Approved(client ident.Client, digest ident.Digest, tag ident.Tag) bool {
	return a.p.policies.gate.Load().Approved(client, digest, tag)
}

func (a authorizer) ApprovedLookup(s *wire.Subject, tag ident.Tag) bool {
	return a.Approved(s.Client, approval.Lookup(a.p.cluster.ID, a.id(s)), tag)
}

func (a authorizer) MayUse(client ident.Client, key ident.Key, path string) (wire.Verdict, bool) {
	share, gate, child := a.p.keys.Find(key), a.p.policies.gate.Load(), key
	if share == nil {
		return a.missing(), false
	}
	if path != "" && gate.DisablesAny() {
		var err error
		if child, err = service.SigningKey(key, path); err != nil {
			return wire.Denied, false
		}
	}
	cause := gate.MayRead(client, key, child, a.p.keys.Group(share))
	return verdictOf(cause), cause == policy.Allowed
}

func (a authorizer) Share(key ident.Key) *keys.Share { return a.p.keys.Find(key) }

func (a authorizer) missing() wire.Verdict {
	certain := a.p.keys.Certain()
	a.p.keys.Missed()
	if certain {
		return wire.UnknownKey
	}
	return wire.Unsure
}

func (a authorizer) Vet(s *wire.Subject, share *keys.Share, signer ident.Key, digest ident.Digest, tag ident.Tag) (wire.Verdict, bool) {
	gate := a.p.policies.gate.Load()
	switch {
	case !gate.Approved(s.Client, digest, tag):
		return a.p.policies.Explain(gate.Untagged(s.Client), s.Client, s.Key, a.id(s)), false
	case share == nil && a.p.keys.Find(s.Key) != nil: // it has only just come
		return wire.Unsure, false
	case share == nil:
		return a.missing(), false
	}
	if cause := gate.MaySign(s.Client, s.Key, signer, a.p.keys.Group(share), digest, nil); cause != policy.Allowed {
		return a.p.policies.Explain(cause, s.Client, s.Key, a.id(s)), false
	}
	return wire.Denied, true
}

// Serving withholds this party's receipt from a member whose policy is older
// than one it has shown before, so that an old policy signs nothing.
func (a authorizer) Serving(lane *ident.Panel) bool {
	for i := range lane.Seats {
		peer := lane.Peer(i)
		if peer != a.p.self && (a.p.stale(peer) || a.p.quarantined(peer)) {
			return false
		}
	}
	return a.p.notSigning() == ""
}
