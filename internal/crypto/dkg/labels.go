package dkg

import (
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
)

// FinalLabels returns the label of each key, which is empty for an inherited key that gets none (rule 23).
func (t *Transcript) FinalLabels() []string {
	labels := slices.Clone(t.Labels)
	for _, i := range slices.Concat(t.Unlabelled, t.Taken) {
		labels[i] = ""
	}
	return labels
}

// MarkTaken has a handover's transcript say that the keys at some positions get no label. That changes its ID.
func (r *Roster) MarkTaken(t *Transcript, positions []int) {
	if len(positions) > 0 {
		t.Taken = positions
		r.encode(t)
	}
}

// PositionFields codes positions among so many keys.
func PositionFields(c *codec.Codec, positions *[]int, keys int) {
	codec.List(c, positions, keys, func(i *int, c *codec.Codec) {
		codec.Uint(c, i)
		c.Require(*i < keys)
	})
}

// LabelHash stands for a label that a successor holds back from new keys. A collision only holds back one more.
type LabelHash uint64

const (
	// MaxHeldBack is the most labels that one old party has held back by name.
	MaxHeldBack = 2 * MaxKeys
	// EveryLabel is what it says if it has more.
	EveryLabel LabelHash = 0
)

// HashLabel gives the same in every epoch, so that a successor can pass on what it holds back.
func HashLabel(group, label string) LabelHash {
	d := new(Roster).hash("label", codec.Append(nil, func(c *codec.Codec) { c.String(&group, len(group)) }), []byte(label))
	return LabelHash(binary.BigEndian.Uint64(d[:]))
}

// HeldBackFields codes a list of labels.
func HeldBackFields(c *codec.Codec, labels *[]LabelHash, limit int) {
	codec.List(c, labels, limit, func(h *LabelHash, c *codec.Codec) { c.Uint64((*uint64)(h)) })
}
