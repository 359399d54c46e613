package wire

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/secp"
)

// fewestPacked is the points from which packing saves enough bytes to pay for the receiver's inversion.
const fewestPacked = 16

// unpackable is added to the count of a long list of secp256k1's points, since only edwards25519's can be packed.
const unpackable = 1 << 20

// pointList codes up to limit elements of so many points each. Invalid points may
// arrive as other invalid points, and spoil their neighbours.
func pointList[T any](c *codec.Codec, list *[]T, limit, each int, point func(i int) *curve.Eighth) {
	count := len(*list)
	if count >= fewestPacked/each && secp.Validate([]curve.Eighth{*point(0)}) == nil {
		count += unpackable
	}
	codec.Uint(c, &count)
	n := count % unpackable
	packed := count == n && n >= fewestPacked/each
	c.Require(n <= limit && (count == n || count == n+unpackable && n >= fewestPacked/each))
	switch {
	case !c.Reading() && packed:
		c.Write(func(dst []byte) []byte { return curve.Pack(dst, each*n, point) })
	case !c.Reading():
		for i := range each * n {
			c.Fixed(point(i)[:])
		}
	case packed:
		if b := c.Take(curve.PackedSize(each * n)); len(b) > 0 {
			*list = make([]T, n)
			clear(*list) // as in codec.List
			curve.Unpack(b, each*n, point)
		}
	default:
		if b := c.Take(each * n * len(curve.Eighth{})); len(b) > 0 {
			*list = make([]T, n)
			for i := range each * n {
				*point(i) = curve.Eighth(b[i*len(curve.Eighth{}):])
			}
		}
	}
}

func commitmentList(c *codec.Codec, list *[]frost.Commitment, limit int) {
	pointList(c, list, limit, 2, func(i int) *curve.Eighth {
		if i%2 == 0 {
			return &(*list)[i/2].D
		}
		return &(*list)[i/2].E
	})
}

// subjects codes the subjects of one message, each by what sets it apart from the
// earlier ones. A client's names and keys are compared only with its own, so that
// a message's length tells one client nothing of another's.
type subjects struct {
	earlier []*Subject
	// The last of the earlier to have a client or key, by a hash of it, counting from 1.
	clients [64]uint16
	keys    [1024]uint16
}

// The flags of a subject.
const (
	sameClient = 1 << iota // as the subject just before
	sameStamp              // as that client's last
	knownKey
	hasPath
	allFlags = 1<<iota - 1
)

func slot(table []uint16, id []byte) *uint16 {
	return &table[int(binary.LittleEndian.Uint16(id))%len(table)]
}

// back codes one of the earlier subjects, or none, by how far back it lies.
func (ss *subjects) back(c *codec.Codec, place uint16) *Subject {
	distance := 0
	if place != 0 {
		distance = len(ss.earlier) + 1 - int(place)
	}
	codec.Uint(c, &distance)
	if c.Require(distance <= len(ss.earlier)); distance == 0 || distance > len(ss.earlier) {
		return nil
	}
	return ss.earlier[len(ss.earlier)-distance]
}

// describe finds the earlier subjects that s can be written after.
func (ss *subjects) describe(s *Subject) (flags uint8, client, key uint16) {
	next := uint16(len(ss.earlier) + 1)
	clientSlot, keySlot := slot(ss.clients[:], s.Client[:]), slot(ss.keys[:], s.Key[:])
	if at := *clientSlot; at != 0 && ss.earlier[at-1].Client == s.Client {
		if client = at; at == next-1 {
			flags |= sameClient
		}
		if ss.earlier[at-1].Stamp == s.Stamp {
			flags |= sameStamp
		}
	}
	if at := *keySlot; at != 0 && ss.earlier[at-1].Key == s.Key && ss.earlier[at-1].Client == s.Client {
		flags, key = flags|knownKey, at
	}
	if s.Path != "" {
		flags |= hasPath
	}
	*clientSlot, *keySlot = next, next
	return flags, client, key
}

func (ss *subjects) fields(s *Subject, c *codec.Codec) {
	var flags uint8
	var client, key uint16
	if !c.Reading() {
		flags, client, key = ss.describe(s)
	}
	codec.Uint(c, &flags)
	c.Require(flags <= allFlags)

	var like *Subject // the client's last
	if flags&sameClient != 0 && len(ss.earlier) > 0 {
		like = ss.earlier[len(ss.earlier)-1]
	} else if like = ss.back(c, client); like == nil {
		c.Fixed(s.Client[:])
		like = &Subject{Client: s.Client}
	}
	if flags&sameStamp == 0 {
		c.Fixed(s.Stamp[:])
	} else if c.Reading() {
		s.Stamp = like.Stamp
	}
	if c.Reading() {
		s.Client = like.Client
	}
	nameFields(&s.Name, like.Name, c)
	if flags&knownKey == 0 {
		c.Fixed(s.Key[:])
	} else if owner := ss.back(c, key); c.Reading() {
		if c.Require(owner != nil); owner != nil {
			s.Key = owner.Key
		}
	}
	if flags&hasPath != 0 {
		c.String(&s.Path, frost.MaxPath)
	}
	ss.earlier = append(ss.earlier, s)
}

// commonStart counts the bytes that two names begin with alike.
func commonStart(a, b string) (n int) {
	end := min(len(a), len(b))
	for n+8 <= end && a[n:n+8] == b[n:n+8] {
		n += 8
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

// nameFields codes a name as the start of another, and the rest.
func nameFields(name *string, other string, c *codec.Codec) {
	shared := commonStart(*name, other)
	codec.Uint(c, &shared)
	if !c.Reading() {
		rest := (*name)[shared:]
		c.String(&rest, ident.MaxName)
		return
	}
	var rest []byte
	c.Require(shared <= len(other))
	if c.Bytes(&rest, ident.MaxName-shared); shared <= len(other) {
		*name = other[:shared] + string(rest)
	}
}

// subjectList codes up to limit elements that each begin with a subject.
func subjectList[T any](c *codec.Codec, list *[]T, limit int, subject func(*T) *Subject, rest func(*T, *codec.Codec)) {
	var ss subjects
	codec.List(c, list, limit, func(element *T, c *codec.Codec) {
		if ss.earlier == nil {
			ss.earlier = make([]*Subject, 0, len(*list))
		}
		ss.fields(subject(element), c)
		rest(element, c)
	})
}
