package freeze

import "keelway.example/oncesig/internal/base/codec"

// Seen is the marks that a bearer sent with its freeze, in the order of the targets.
type Seen []SeenMark

// SeenMark is a mark that may have been left out.
type SeenMark struct {
	Mark  Mark
	Given bool
}

// Fields codes the marks.
func (seen *Seen) Fields(c *codec.Codec) {
	codec.List(c, (*[]SeenMark)(seen), MaxItems, func(s *SeenMark, c *codec.Codec) {
		c.Fixed(s.Mark[:])
		c.Bool(&s.Given)
	})
}

// Outdated finds a target that has been frozen and thawed since its mark was seen. The freeze is then a late copy.
func (seen Seen) Outdated(now States) (target int, found bool) {
	for i := range min(len(seen), len(now)) {
		if seen[i].Given && now[i].Thawed && now[i].Mark.Outdates(seen[i].Mark) {
			return i, true
		}
	}
	return 0, false
}
