package party

import (
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
)

// warden applies the party's own policy to requests (rule 16).
type warden struct{ p *Party }

func (w warden) id(s *wire.Subject) ident.RequestID {
	return ident.RequestID{Stamp: ident.Stamp{Cell: w.p.self.Cell, Panel: s.Stamp}, Name: s.Name}
}

func (w warden) Statement(dst []byte, s *wire.Subject, messageHash ident.Digest) []byte {
	return approval.AppendSign(dst, w.p.cluster.ID, w.id(s), s.Key, s.Path, messageHash)
}

func (w warden) Approved(client ident.Client, digest ident.Digest, tag ident.Tag) bool {
	return w.p.policies.gate.Load().Approved(client, digest, tag)
}

func (w warden) ApprovedLookup(s *wire.Subject, tag ident.Tag) bool {
	return w.Approved(s.Client, approval.Lookup(w.p.cluster.ID, w.id(s)), tag)
}

func (w warden) MayUse(client ident.Client, key ident.Key, path string) (wire.Verdict, bool) {
	verdict, ok := w.judge(client, key, w.p.keys.Find(key))
	if gate := w.p.policies.gate.Load(); ok && path != "" && gate.DisablesAny() {
		child, err := service.SigningKey(key, path)
		return wire.Denied, err == nil && !gate.Disables(child)
	}
	return verdict, ok
}

func (w warden) Share(key ident.Key) *keys.Share { return w.p.keys.Find(key) }

func (w warden) judge(client ident.Client, key ident.Key, share *keys.Share) (wire.Verdict, bool) {
	if share != nil {
		return wire.Denied, w.p.policies.gate.Load().MayUse(client, key, w.p.keys.Group(share))
	}
	certain := w.p.keys.Certain()
	w.p.keys.Missed()
	if certain {
		return wire.UnknownKey, false
	}
	return wire.Unsure, false
}

func (w warden) Vet(s *wire.Subject, share *keys.Share, signer ident.Key, digest ident.Digest, tag ident.Tag) (wire.Verdict, bool) {
	if !w.Approved(s.Client, digest, tag) {
		return wire.Denied, false
	}
	if share == nil && w.p.keys.Find(s.Key) != nil { // it has only just come
		return wire.Unsure, false
	}
	if verdict, ok := w.judge(s.Client, s.Key, share); !ok || s.Path == "" {
		return verdict, ok
	}
	return wire.Denied, !w.p.policies.gate.Load().Disables(signer)
}

// Serving withholds this party's receipt from a member whose policy is older
// than one it has shown before, so that an old policy signs nothing.
func (w warden) Serving(lane *ident.Panel) bool {
	for i := range lane.Seats {
		peer := lane.Peer(i)
		if peer != w.p.self && (w.p.stale(peer) || w.p.quarantined(peer)) {
			return false
		}
	}
	return w.p.unready() == ""
}
