package secret

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Coordinator is a coordinator's secret. It proves who is asking, and can
// approve nothing.
type Coordinator struct {
	Number uint16
	root
	identity, transport func() ed25519.PrivateKey
	approval            func() *ecdh.PrivateKey
}

// NewCoordinator makes a coordinator's secret.
func NewCoordinator(rand io.Reader, number uint16) (*Coordinator, error) {
	if number == 0 {
		return nil, errors.New("a coordinator's number is 1 to 65535, not 0")
	}
	r, err := newRoot(rand)
	if err != nil {
		return nil, err
	}
	return newCoordinator(r, number), nil
}

func newCoordinator(r root, number uint16) *Coordinator {
	return &Coordinator{
		Number: number, root: r, identity: r.signingKey("coordinator identity"),
		transport: r.signingKey("coordinator transport"), approval: r.exchangeKey("coordinator approval"),
	}
}

// Identity signs the coordinator's incarnations.
func (c *Coordinator) Identity() ed25519.PrivateKey { return c.identity() }

// Transport is the coordinator's TLS key towards parties.
func (c *Coordinator) Transport() ed25519.PrivateKey { return c.transport() }

// Approval agrees on keys by which clients prove themselves to the coordinator.
func (c *Coordinator) Approval() *ecdh.PrivateKey { return c.approval() }

// Card is the secret's public half.
func (c *Coordinator) Card() *manifest.Card {
	return &manifest.Card{
		Number: c.Number, Identity: public(c.Identity()), Transport: public(c.Transport()), Approval: c.Approval().PublicKey(),
	}
}

// Check returns nil if m holds this coordinator's card and has its signatures.
func (c *Coordinator) Check(m *manifest.Manifest) error {
	if err := holds(m.Coordinator(c.Number), c.Card().Fingerprint(), "coordinator", int(c.Number)); err != nil {
		return err
	}
	return m.Complete()
}

var coordinatorFormat = secretFormat("coordinator secret", "If it is lost, make another and revise the manifest.")

type coordinatorFile struct {
	textfile.Header
	Coordinator uint16 `toml:"coordinator"`
	rootText
}

func (c *Coordinator) encode() []byte {
	return coordinatorFormat.Encode(&coordinatorFile{
		Coordinator: c.Number, rootText: c.text(coordinatorFormat, binary.BigEndian.AppendUint16(nil, c.Number)),
	})
}

// Save writes the secret to a new file that only its owner can read.
func (c *Coordinator) Save(path string) error { return coordinatorFormat.Create(path, c.encode()) }

// LoadCoordinator reads a coordinator's secret.
func LoadCoordinator(path string) (*Coordinator, error) {
	return textfile.Load(coordinatorFormat, path, parseCoordinator)
}

func parseCoordinator(text []byte) (*Coordinator, error) {
	var file coordinatorFile
	if err := coordinatorFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	r, err := file.open(coordinatorFormat, binary.BigEndian.AppendUint16(nil, file.Coordinator))
	if err != nil {
		return nil, err
	}
	return newCoordinator(r, file.Coordinator), nil
}
