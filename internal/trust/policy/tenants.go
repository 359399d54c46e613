package policy

import (
	"cmp"
	"math"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
)

// DefaultMaxFreezes is how many keys and paths a group may have had frozen, unless its owner's entry says otherwise.
// Each stays in every party's memory and on its disk, and an owner has any number of paths to freeze.
const DefaultMaxFreezes = 100_000

// MaxLimit is the highest that a client's limits may be.
const MaxLimit = math.MaxInt32

// Tenancy is what a client may do beside signing and making keys, and how much.
type Tenancy struct {
	Read []string // groups whose keys and signatures it may look up
	Own  []string // groups whose keys it may freeze and thaw (rule 36)
	// MaxKeys, unless zero, is how many keys there may be in all the groups where it makes them.
	// That is not a count of its own, which a new secret or a succession would reset.
	MaxKeys    int
	MaxFreezes int // for each group that it owns; zero means DefaultMaxFreezes
}

func (t *Tenancy) noTenancy() bool {
	return len(t.Read) == 0 && len(t.Own) == 0 && t.MaxKeys == 0 && t.MaxFreezes == 0
}

func (t *Tenancy) tenancyFields(c *codec.Codec, name func(*string, *codec.Codec)) {
	codec.List(c, &t.Read, MaxBytes, name)
	codec.List(c, &t.Own, MaxBytes, name)
	codec.Uint(c, &t.MaxKeys)
	codec.Uint(c, &t.MaxFreezes)
}

// FreezeLimit is how many keys and paths each of the client's groups may have had frozen.
func (t *Tenancy) FreezeLimit() int { return cmp.Or(t.MaxFreezes, DefaultMaxFreezes) }

func (c *Client) reads(group string) bool { return c.Uses(group) || c != nil && covers(c.Read, group) }

func (c *Client) owns(group string) bool { return c != nil && covers(c.Own, group) }

// Owns reports whether the client may freeze and thaw the group's keys.
func (g *Gate) Owns(client ident.Client, group string) bool {
	return g.grants(client, func(c *Client) bool { return c.owns(group) })
}

// MayLookUp is [Gate.MayRead] for a request that changes nothing, which a client that only reads may make too.
func (g *Gate) MayLookUp(client ident.Client, key, child ident.Key, group string, via ...curve.Encoded) Cause {
	st := *g.standing(client, group)
	st.against = st.againstReading
	_, cause := g.judge(&st, key, child, via)
	return cause
}
