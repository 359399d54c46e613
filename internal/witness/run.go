package witness

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"

	"keelway.example/oncesig/internal/codec"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/seal"
	"keelway.example/oncesig/internal/wire"
)

// maxChannels bounds the cache of receipt keys, which can all be made again.
const maxChannels = 256

// Run is the secret half of an incarnation. It is never stored.
type Run struct {
	key      *ecdh.PrivateKey
	channels map[[2]ident.Peer]hash.Hash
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

// mac covers every field of the receipt under a key for one direction between
// two incarnations, so that no receipt can be turned back on its issuer.
func (r *Run) mac(issuer, recipient, other ident.Peer, receipt wire.Receipt) (sum [32]byte, ok bool) {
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
	receipt.MAC = sum
	mac.Reset()
	mac.Write(codec.Append(make([]byte, 0, 256), receipt.Fields))
	return [32]byte(mac.Sum(nil)), true
}

func peerBytes(p ident.Peer) []byte {
	return append([]byte{byte(p.Cell >> 8), byte(p.Cell), byte(p.Party)}, p.Incarnation[:]...)
}
