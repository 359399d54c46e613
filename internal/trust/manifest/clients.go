package manifest

import (
	"encoding/hex"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// ForClients is what a client in another language needs of a manifest, in hex.
type ForClients struct {
	ID           string        `json:"id"`
	Origin       string        `json:"origin"` // the first epoch's ID, to which credentials are bound
	Parties      []ApprovalKey `json:"parties"`
	Coordinators []ApprovalKey `json:"coordinators"`
	// A request ID whose cell is below FirstCell is tagged for the Predecessor, or for one of its own.
	FirstCell   ident.Cell  `json:"first_cell,omitempty"`
	Predecessor *ForClients `json:"predecessor,omitempty"`
	// Done means that the epoch will never sign: it is retired, or was passed over. A job's approval has no part for it.
	Done bool `json:"done,omitempty"`
}

// ApprovalKey is the X25519 key with which a node agrees on tag keys.
type ApprovalKey struct {
	Number   uint16 `json:"number"`
	Approval string `json:"approval"`
}

// ForClients extracts that from the manifest.
func (m *Manifest) ForClients() ForClients { return m.forClients(m.Signing()) }

func (m *Manifest) forClients(signing []*Manifest) ForClients {
	keys := func(cards []Card) []ApprovalKey {
		list := make([]ApprovalKey, len(cards))
		for i := range cards {
			list[i] = ApprovalKey{cards[i].Number, hex.EncodeToString(cards[i].Approval.Bytes())}
		}
		return list
	}
	epoch := ForClients{
		ID: hex.EncodeToString(m.cluster.ID[:]), Origin: hex.EncodeToString(m.Origin().cluster.ID[:]),
		Parties: keys(m.Parties), Coordinators: keys(m.Coordinators), Done: !slices.Contains(signing, m),
	}
	if m.Predecessor != nil {
		epoch.FirstCell, epoch.Predecessor = m.FirstCell, new(m.Predecessor.forClients(signing))
	}
	return epoch
}
