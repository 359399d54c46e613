package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// An inquiry is one question from an operator to a party, on the party's own port, so that it needs
// no coordinator. After inquiryMark comes TLS, in which the operator shows its admin key. It sends
// one frame, and gets some and then an empty one.
const (
	inquiryMark      = 'Q' // neither TLS nor a pipe begins so
	maxInquiryFrames = 1 + manifest.MaxFiles
)

// Answerer gives the frames that answer the question of one party's operator. None may be empty.
type Answerer func(operator ident.Party, question []byte) [][]byte

// Answer names what answers operators. It precedes Serve, and without it they are turned away.
func (n *Network) Answer(answer Answerer) { n.answer = answer }

func (n *Network) serveInquiry(s *socket) error {
	if _, err := io.ReadFull(s, make([]byte, 1)); err != nil {
		return err
	}
	m := n.manifest.Load()
	var operator ident.Party
	conn := tls.Server(s, n.credentials.pinned(func(state tls.ConnectionState) bool {
		operator = ident.Party(1 + slices.IndexFunc(m.Parties, func(card manifest.Card) bool { return shows(card.Admin, state) }))
		return n.answer != nil && operator != 0
	}))
	question, err := readFrame(conn, new([headerSize]byte), maxHello)
	if err != nil {
		return err
	}
	for _, frame := range append(n.answer(operator, question), nil) {
		if err := WriteFrame(conn, frame); err != nil {
			return err
		}
	}
	return nil
}

// Inquire puts a question to one party of m, as the operator who has that admin key.
func Inquire(ctx context.Context, m *manifest.Manifest, admin ed25519.PrivateKey, to Target, question []byte) (answer [][]byte, _ error) {
	certificate, err := certify(admin)
	if err != nil {
		return nil, err
	}
	tcp, err := ConnectTCP(ctx, to.Address)
	if err != nil {
		return nil, err
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	operator := &Credentials{certificate: certificate}
	conn := tls.Client(tcp, operator.pinned(func(state tls.ConnectionState) bool { return holds(m.Party(to.Party), state) }))
	if _, err := tcp.Write([]byte{inquiryMark}); err != nil {
		return nil, err
	}
	if err := WriteFrame(conn, question); err != nil {
		return nil, err
	}
	for range maxInquiryFrames + 1 {
		frame, err := ReadFrame(conn)
		if err != nil || len(frame) == 0 {
			return answer, err
		}
		answer = append(answer, frame)
	}
	return nil, errors.New("the answer does not end")
}
