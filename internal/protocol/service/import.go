package service

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
)

const (
	// MaxLots is the most calls that one import takes.
	MaxLots = 2048
	// maxHolder is the length of an identifier in hex.
	maxHolder = 64
)

// UnfinishedLot is in the refusal of a dry run that meets what an earlier call has left.
const UnfinishedLot = "an earlier call for one of these labels or keys is unfinished, and a dry run leaves it so"

// Import turns a [CreateKeys] into one lot of an import: its labels get keys that outsiders have dealt (rule 35).
type Import struct {
	Epoch   ident.ClusterID // that the dealings are for
	Keys    []ident.Key     // for each label
	Holders []string
	Lots    []ident.Digest // of the whole import, which give the ID that policies allow

	// The client's tags do not cover the rest. The holders' signatures do that for their dealings.
	Dealings [][]byte
	DryRun   bool   // the parties check the lot, and are not asked to store it
	Beside   uint32 // the keys that the other lots would add, for which any cap must have room too
}

// Fields codes what the client approves.
func (x *Import) Fields(c *codec.Codec) {
	c.Fixed(x.Epoch[:])
	dkg.KeyFields(c, &x.Keys)
	codec.List(c, &x.Holders, dkg.MaxHolders, func(name *string, c *codec.Codec) {
		c.String(name, maxHolder)
		c.Require(ident.CheckName(*name) == nil)
	})
	codec.List(c, &x.Lots, MaxLots, func(d *ident.Digest, c *codec.Codec) { c.Fixed(d[:]) })
}

// LotFields codes a request that imports, with its dealings, as the API carries it.
func (r *CreateKeys) LotFields(c *codec.Codec) {
	if c.Reading() {
		r.Import = new(Import)
	}
	r.Fields(c)
	r.Import.Fields(c)
	dkg.DealingsFields(c, &r.Import.Dealings)
	c.Require(len(r.Import.Dealings) == len(r.Import.Holders))
}

// Lot is what the holders dealt, in a request that imports.
func (r CreateKeys) Lot() *dkg.Lot {
	return &dkg.Lot{Group: r.Group, Labels: r.Labels, Keys: r.Import.Keys, Holders: r.Import.Holders}
}

// Size is about the bytes that the import adds to its request.
func (x *Import) Size() int {
	size := (len(x.Keys) + len(x.Lots)) * len(ident.Digest{})
	for _, dealing := range x.Dealings {
		size += len(dealing)
	}
	return size
}
