package witness

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxChannels bounds the cache of receipt keys, which can all be made again.
const maxChannels = 256

// Run is the secret half of an incarnation. It is never stored.
type Run struct {
	key      *ecdh.PrivateKey
	channels map[[2]ident.Peer]hash.Hash
	text     []byte
}

// NewRun makes an incarnation from fresh random bytes.
func NewRun(random [32]byte) *Run {
	key, err := ecdh.X25519().NewPrivateKey(random[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return &Run{key: key, channels: map[[2]ident.Peer]hash.Hash{}}
}

// Incarnation is the run's public name.
func (r *Run) Incarnation() ident.Incarnation { return ident.Incarnation(r.key.PublicKey().Bytes()) }

// Format prints the public name only.
func (r *Run) Format(f fmt.State, _ rune) { _, _ = fmt.Fprint(f, r.Incarnation()) }

// LogValue is the public name only.
func (r *Run) LogValue() slog.Value { return slog.StringValue(r.Incarnation().String()) }

// Issue authenticates a receipt from this run, which is issuer, to recipient.
func (r *Run) Issue(issuer, recipient ident.Peer, receipt *wire.Receipt) {
	receipt.MAC, _ = r.mac(issuer, recipient, recipient, *receipt)
}

// Authentic reports whether issuer made the receipt for this run, which is recipient.
func (r *Run) Authentic(issuer, recipient ident.Peer, receipt *wire.Receipt) bool {
	want, ok := r.mac(issuer, recipient, issuer, *receipt)
	return ok && hmac.Equal(want[:], receipt.MAC[:])
}

// Lease is one block of a lane in the hands of one coordinator.
type Lease struct {
	Lane   ident.PanelID
	Block  ident.Block
	Holder ident.Peer
}

func (l *Lease) fields(c *codec.Codec) {
	c.Fixed(l.Lane[:])
	wire.BlockFields(&l.Block, c)
	codec.Uint(c, &l.Holder.Coordinator)
	c.Fixed(l.Holder.Incarnation[:])
}

// Entitle is the word of this run, which is owner, to another member that it has granted the lease.
func (r *Run) Entitle(owner, member ident.Peer, lease Lease) ident.Tag {
	sum, _ := r.sum(owner, member, member, wire.TypeLeased, lease.fields)
	return ident.Tag(sum[:])
}

// Entitled reports whether owner made the tag for this run, which is member.
func (r *Run) Entitled(owner, member ident.Peer, lease Lease, tag ident.Tag) bool {
	want, ok := r.sum(owner, member, owner, wire.TypeLeased, lease.fields)
	return ok && hmac.Equal(want[:len(tag)], tag[:])
}

// mac covers every field of the receipt.
func (r *Run) mac(issuer, recipient, other ident.Peer, receipt wire.Receipt) (sum [32]byte, ok bool) {
	receipt.MAC = sum
	return r.sum(issuer, recipient, other, wire.TypeReceipt, receipt.Fields)
}

// sum authenticates fields of one type under a key for one direction between two
// incarnations, so that nothing can be turned back on its issuer.
func (r *Run) sum(issuer, recipient, other ident.Peer, kind wire.Type, fields func(*codec.Codec)) (sum [32]byte, ok bool) {
	channel := [2]ident.Peer{issuer, recipient}
	mac := r.channels[channel]
	if mac == nil {
		public, err := ecdh.X25519().NewPublicKey(other.Incarnation[:])
		if err != nil {
			return sum, false
		}
		shared, err := r.key.ECDH(public)
		if err != nil {
			return sum, false
		}
		key := (*seal.Key)(shared).Derive("receipt", peerBytes(issuer), peerBytes(recipient))
		if len(r.channels) == maxChannels {
			clear(r.channels)
		}
		mac = hmac.New(sha256.New, key[:])
		r.channels[channel] = mac
	}
	r.text = codec.Append(append(r.text[:0], byte(kind)), fields)
	mac.Reset()
	mac.Write(r.text)
	return [32]byte(mac.Sum(r.text[:0])), true
}

func peerBytes(p ident.Peer) []byte {
	return append([]byte{byte(p.Cell >> 8), byte(p.Cell), byte(p.Party)}, p.Incarnation[:]...)
}
