package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// ErrStranger means that the other end is not who the manifest says it must be.
var ErrStranger = errors.New("the other end is not in the manifest")

// Secret is a party's or a coordinator's secret.
type Secret interface {
	Identity() ed25519.PrivateKey
	Transport() ed25519.PrivateKey
}

// Credentials prove to peers who a process is.
type Credentials struct {
	identity    ed25519.PrivateKey
	certificate tls.Certificate
}

// NewCredentials wraps the transport key in a certificate. Peers look only at
// the key, so it has no names and no dates that a wrong clock could trip over.
func NewCredentials(s Secret) (*Credentials, error) {
	certificate, err := certify(s.Transport())
	if err != nil {
		return nil, err
	}
	return &Credentials{s.Identity(), certificate}, nil
}

func certify(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// TLS is the configuration for either end. It accepts only transport keys that m lists.
func (c *Credentials) TLS(m *manifest.Manifest) *tls.Config {
	return c.pinned(func(state tls.ConnectionState) bool {
		presented := func(card manifest.Card) bool { return holds(&card, state) }
		return slices.ContainsFunc(m.Parties, presented) || slices.ContainsFunc(m.Coordinators, presented)
	})
}

func (c *Credentials) pinned(known func(tls.ConnectionState) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // there is no chain: VerifyConnection pins the key
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if known(state) {
				return nil
			}
			return ErrStranger
		},
	}
}

// Session is a connection on which both hellos have passed. Frames follow.
type Session struct {
	Conn   *tls.Conn
	Hello  Hello // the other end's
	dialed bool
}

// Connect shakes hands as the dialing end. The caller bounds the time it may take.
func (c *Credentials) Connect(raw net.Conn, m *manifest.Manifest, self ident.Peer, class Class, to Target) (*Session, error) {
	conn := tls.Client(raw, c.TLS(m))
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	ours := newHello(m, self, class)
	if err := c.writeHello(conn, ours, dialerLabel); err != nil {
		return nil, err
	}
	theirs, err := readHello(conn, m, listenerLabel)
	if err != nil {
		return nil, err
	}
	if peer := theirs.Peer; peer.Party != to.Party || peer.Cell != to.Cell || theirs.Class != class {
		return nil, fmt.Errorf("party %d of cell %d answers there: %w", peer.Party, peer.Cell, ErrStranger)
	}
	return &Session{Conn: conn, Hello: theirs, dialed: true}, ours.agree(theirs)
}

// Accept shakes hands as the listening end, in the name that answer gives once
// it has seen the dialer's hello. The caller bounds the time it may take.
func (c *Credentials) Accept(raw net.Conn, m *manifest.Manifest, answer func(Hello) (ident.Peer, error)) (*Session, error) {
	conn := tls.Server(raw, c.TLS(m))
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	theirs, err := readHello(conn, m, dialerLabel)
	if err != nil {
		return nil, err
	}
	self, err := answer(theirs)
	if err != nil {
		return nil, err
	}
	// Answering even a hello that will be refused lets the dialer say what is wrong.
	ours := newHello(m, self, theirs.Class)
	if err := c.writeHello(conn, ours, listenerLabel); err != nil {
		return nil, err
	}
	return &Session{Conn: conn, Hello: theirs}, ours.agree(theirs)
}

// authenticate returns the card of peer, if m lists it and TLS proved its transport key.
// Its cell need not be listed: one that is being added or retired still has work to do.
func authenticate(m *manifest.Manifest, peer ident.Peer, state tls.ConnectionState) (*manifest.Card, error) {
	card := m.Coordinator(peer.Coordinator)
	if peer.IsParty() {
		card = m.Party(peer.Party)
	}
	if !holds(card, state) {
		return nil, fmt.Errorf("%v of cell %d: %w", peer, peer.Cell, ErrStranger)
	}
	return card, nil
}

func holds(card *manifest.Card, state tls.ConnectionState) bool {
	return card != nil && shows(card.Transport, state)
}

func shows(key ed25519.PublicKey, state tls.ConnectionState) bool {
	return len(state.PeerCertificates) > 0 && key.Equal(state.PeerCertificates[0].PublicKey)
}
