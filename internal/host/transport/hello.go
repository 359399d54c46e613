package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Reasons why a hello is refused.
var (
	ErrVersion   = errors.New("no wire version in common")
	ErrCluster   = errors.New("the other end belongs to another cluster")
	ErrCell      = errors.New("these two processes have no business with each other")
	ErrSignature = errors.New("the hello is not signed by the identity in the manifest")
)

// Each end signs under its own label, so a hello cannot be sent back to its maker.
const (
	dialerLabel   = "oncesig hello v1 dialer"
	listenerLabel = "oncesig hello v1 listener"
)

// Hello is the first frame each way. Its layout is the same in every wire
// version. The identity's signature follows it, and also covers a secret of the
// TLS session, so a hello certifies an incarnation on one connection only.
type Hello struct {
	Oldest, Newest uint16 // wire versions
	Cluster        ident.ClusterID
	Peer           ident.Peer
	Class          Class
}

func newHello(m *manifest.Manifest, self ident.Peer, class Class) Hello {
	return Hello{Oldest: wire.Version, Newest: wire.Version, Cluster: m.Cluster().ID, Peer: self, Class: class}
}

func (h *Hello) fields(c *codec.Codec) {
	codec.Uint(c, &h.Oldest)
	codec.Uint(c, &h.Newest)
	c.Fixed(h.Cluster[:])
	codec.Uint(c, &h.Peer.Cell)
	codec.Uint(c, &h.Peer.Party)
	codec.Uint(c, &h.Peer.Coordinator)
	c.Fixed(h.Peer.Incarnation[:])
	codec.Uint(c, &h.Class)
	c.Require(h.Class < classes)
	c.Require(h.Peer.IsParty() != (h.Peer.Coordinator != 0))
}

// agree checks that the makers of two hellos may talk.
func (h *Hello) agree(theirs Hello) error {
	us, them := h.Peer, theirs.Peer
	switch {
	case h.Cluster != theirs.Cluster:
		return ErrCluster
	case max(h.Oldest, theirs.Oldest) > min(h.Newest, theirs.Newest):
		return fmt.Errorf("%w: we speak %d to %d and %v speaks %d to %d", ErrVersion, h.Oldest, h.Newest, them, theirs.Oldest, theirs.Newest)
	case !related(us, them) || theirs.Class >= classesBetween(us, them):
		return fmt.Errorf("%w: %v of cell %d and %v of cell %d", ErrCell, us, us.Cell, them, them.Cell)
	}
	return nil
}

// signed is what the signature on an encoded hello covers.
func signed(conn *tls.Conn, label string, hello []byte) ([]byte, error) {
	state := conn.ConnectionState()
	binding, err := state.ExportKeyingMaterial(label, nil, 32)
	return append(append([]byte(label), binding...), hello...), err
}

func (c *Credentials) writeHello(conn *tls.Conn, h Hello, label string) error {
	body := codec.Append(nil, h.fields)
	message, err := signed(conn, label, body)
	if err != nil {
		return err
	}
	return WriteFrame(conn, append(body, ed25519.Sign(c.identity, message)...))
}

func readHello(conn *tls.Conn, m *manifest.Manifest, label string) (Hello, error) {
	frame, err := readFrame(conn, new([headerSize]byte), maxHello)
	if err != nil {
		return Hello{}, fmt.Errorf("no hello (the other end's manifest may not list this process): %w", err)
	}
	h, body, signature, err := parseHello(frame)
	if err != nil {
		return Hello{}, err
	}
	card, err := authenticate(m, h.Peer, conn.ConnectionState())
	if err != nil {
		return Hello{}, err
	}
	message, err := signed(conn, label, body)
	if err == nil && !ed25519.Verify(card.Identity, message, signature) {
		err = ErrSignature
	}
	return h, err
}

func parseHello(frame []byte) (h Hello, body, signature []byte, err error) {
	split := max(0, len(frame)-ed25519.SignatureSize)
	if err := codec.Decode(frame[:split], h.fields); err != nil {
		return h, nil, nil, fmt.Errorf("hello: %w", err)
	}
	return h, frame[:split], frame[split:], nil
}
