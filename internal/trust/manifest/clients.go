package manifest

import "encoding/hex"

// ForClients is what a client in another language needs of a manifest, in hex.
type ForClients struct {
	ID           string        `json:"id"`
	Origin       string        `json:"origin"` // the first epoch's ID, to which credentials are bound
	Parties      []ApprovalKey `json:"parties"`
	Coordinators []ApprovalKey `json:"coordinators"`
}

// ApprovalKey is the X25519 key with which a node agrees on tag keys.
type ApprovalKey struct {
	Number   uint16 `json:"number"`
	Approval string `json:"approval"`
}

// ForClients extracts that from the manifest.
func (m *Manifest) ForClients() ForClients {
	keys := func(cards []Card) []ApprovalKey {
		list := make([]ApprovalKey, len(cards))
		for i := range cards {
			list[i] = ApprovalKey{cards[i].Number, hex.EncodeToString(cards[i].Approval.Bytes())}
		}
		return list
	}
	return ForClients{hex.EncodeToString(m.cluster.ID[:]), hex.EncodeToString(m.Origin().cluster.ID[:]), keys(m.Parties), keys(m.Coordinators)}
}
