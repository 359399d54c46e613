// Package ident names the things that processes talk about: parties,
// incarnations, panels, nonces, keys, clients and requests.
package ident

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"iter"
	"math/bits"
	"strings"
)

// MaxParties is the largest n that a cluster may have.
const MaxParties = 9

// Party is a signer's number, from 1 to n. It is also its FROST identifier.
type Party uint8

// Cell numbers one group of n party processes.
type Cell uint16

// ClusterID is the hash of what a manifest can never change.
type ClusterID [32]byte

// Cluster is the shape of a t-of-n cluster, with n/2 < t < n <= MaxParties.
type Cluster struct {
	ID        ClusterID
	Threshold int
	Parties   int
}

// Everyone is the set of all n parties.
func (c Cluster) Everyone() PartySet { return PartySet(1)<<(c.Parties+1) - 2 }

// DrawQuorum is the number of seats that must grant a draw or a move (rule 5):
// any two such sets among n-1 seats share t, of which one is honest.
func (c Cluster) DrawQuorum() int { return (c.Parties + c.Threshold) / 2 }

// PartySet is a set of parties.
type PartySet uint16

// Has reports whether p is in the set.
func (s PartySet) Has(p Party) bool { return s>>p&1 == 1 }

// With returns the set with p added.
func (s PartySet) With(p Party) PartySet { return s | 1<<p }

// Without returns the set with p removed.
func (s PartySet) Without(p Party) PartySet { return s &^ (1 << p) }

// Len is the number of parties in the set.
func (s PartySet) Len() int { return bits.OnesCount16(uint16(s)) }

// Covers reports whether every party of o is in s.
func (s PartySet) Covers(o PartySet) bool { return s&o == o }

// All yields the parties in rising order.
func (s PartySet) All() iter.Seq[Party] {
	return func(yield func(Party) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(Party(bits.TrailingZeros16(uint16(rest)))) {
				return
			}
		}
	}
}

func (s PartySet) String() string {
	var names []string
	for p := range s.All() {
		names = append(names, fmt.Sprint(p))
	}
	return "{" + strings.Join(names, ",") + "}"
}

// Incarnation is one run of a process: the X25519 public key it made at start.
type Incarnation [32]byte

// String is a prefix long enough for people to tell runs apart.
func (i Incarnation) String() string { return hex.EncodeToString(i[:8]) }

// Peer is an authenticated process. Exactly one of Party and Coordinator is
// not zero. A coordinator's Cell is that of the party at the link's other end.
type Peer struct {
	Cell        Cell
	Party       Party
	Coordinator uint16
	Incarnation Incarnation
}

// IsParty reports whether the process is a party.
func (p Peer) IsParty() bool { return p.Party != 0 }

// Identity is the peer without its incarnation: what outlives a restart.
func (p Peer) Identity() Peer {
	p.Incarnation = Incarnation{}
	return p
}

// Compare orders peers.
func (p Peer) Compare(o Peer) int {
	return cmp.Or(cmp.Compare(p.Cell, o.Cell), cmp.Compare(p.Party, o.Party),
		cmp.Compare(p.Coordinator, o.Coordinator), bytes.Compare(p.Incarnation[:], o.Incarnation[:]))
}

func (p Peer) String() string {
	if p.IsParty() {
		return fmt.Sprintf("p%d/%s", p.Party, p.Incarnation)
	}
	return fmt.Sprintf("c%d/%s", p.Coordinator, p.Incarnation)
}

// Key is a signing key's ID, which is its Ed25519 public key.
type Key [32]byte

// ParseKey reads a key ID in hex.
func ParseKey(s string) (Key, error) {
	var k Key
	b, err := hex.DecodeString(strings.TrimSpace(s))
	if err != nil || len(b) != len(k) {
		return k, fmt.Errorf("a key ID is %d hex digits", 2*len(k))
	}
	return Key(b), nil
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Client identifies a client: a hash of its public key.
type Client [16]byte

func (c Client) String() string { return hex.EncodeToString(c[:]) }

// Start is all that a party stores of a signature's client, and by which it refuses one when it is nearly full.
func (c Client) Start() [3]byte { return [3]byte(c[:]) }

// Digest is a SHA-256 hash.
type Digest [32]byte

// Tag is a client's approval of one request for one party (rule 16).
type Tag [16]byte

// Tags holds the tag for party p at index p-1.
type Tags [MaxParties]Tag
