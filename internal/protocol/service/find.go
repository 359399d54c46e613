package service

import (
	"cmp"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
)

// MaxFinds is the most labels in one FindKeys: those of a whole batch of requests.
const MaxFinds = 1024

// MaxReadable is lower, since a party may have to derive a child for each.
const MaxReadable = 128

// FindKeys asks for the keys with up to MaxFinds labels, and then for up to MaxReadable by their IDs.
type FindKeys struct {
	Names []FindKey
	// Readable are denied unless the client may read the signatures of that key and path, and say whether it may sign too.
	Readable []GetKey
	// AsUser has the whole request denied unless the client may use some group. Otherwise any right will do.
	AsUser bool
}

// Len is how many keys it asks for.
func (r FindKeys) Len() int { return len(r.Names) + len(r.Readable) }

// Finding is the answer for one of those keys.
type Finding struct {
	Key     KeyInfo
	Refusal *Refusal
	// Unsignable is for a readable key that is frozen (rule 36), or of whose freezes too few parties are sure.
	Unsignable *Refusal
	// Supervised is for a readable key for which any party says that a policy names an approver (rule 28).
	Supervised bool
}

// ToSign is the refusal for a request to sign with a readable key, or nil. It leaves an approver out,
// so it is for a signature that has been made.
func (f Finding) ToSign() *Refusal { return cmp.Or(f.Refusal, f.Unsignable) }

// Fields codes the request.
func (r *FindKeys) Fields(c *codec.Codec) {
	codec.List(c, &r.Names, MaxFinds, (*FindKey).Fields)
	codec.List(c, &r.Readable, MaxReadable, (*GetKey).Fields)
	c.Bool(&r.AsUser)
}

// Digest is what the client tags.
func (r FindKeys) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "find keys", codec.Append(nil, r.Fields))
}

// Check refuses a request that is too long, or has a group or label that no key could have.
func (r FindKeys) Check() *Refusal {
	if len(r.Names) > MaxFinds {
		return invalid("labels: one call takes at most %d, and this one has %d", MaxFinds, len(r.Names))
	}
	for _, name := range r.Names {
		if refusal := name.Check(); refusal != nil {
			return refusal
		}
	}
	return nil
}
