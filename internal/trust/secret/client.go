package secret

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Client is a client's secret: whoever holds it can approve requests (rule 16).
type Client struct {
	root
	approval func() *ecdh.PrivateKey
}

// NewClient makes a client's secret.
func NewClient(rand io.Reader) (*Client, error) {
	r, err := newRoot(rand)
	if err != nil {
		return nil, err
	}
	return newClient(r), nil
}

func newClient(r root) *Client { return &Client{root: r, approval: r.exchangeKey("client approval")} }

// Approval agrees on a tag key with each party and coordinator.
func (c *Client) Approval() *ecdh.PrivateKey { return c.approval() }

// Public is the secret's public half.
func (c *Client) Public() ClientKey { return ClientKey(c.Approval().PublicKey().Bytes()) }

// ID is how requests and audit records name the client.
func (c *Client) ID() ident.Client { return c.Public().ID() }

var clientFormat = secretFormat("client secret", "Whoever holds it can have messages signed with this client's keys.")

type clientFile struct {
	textfile.Header
	rootText
}

func (c *Client) encode() []byte {
	return clientFormat.Encode(&clientFile{rootText: c.text(clientFormat)})
}

// Save writes the secret to a new file that only its owner can read.
func (c *Client) Save(path string) error { return clientFormat.Create(path, c.encode()) }

// Visitor is the text of a new client's secret that no policy lists. It opens
// only what is open to all: a coordinator's stamp and status.
func Visitor(rand io.Reader) ([]byte, error) {
	c, err := NewClient(rand)
	if err != nil {
		return nil, err
	}
	return c.encode(), nil
}

// LoadClient reads a client's secret.
func LoadClient(path string) (*Client, error) { return textfile.Load(clientFormat, path, ParseClient) }

// ParseClient reads the text of a client's secret, such as a vault returns.
func ParseClient(text []byte) (*Client, error) {
	var file clientFile
	if err := clientFormat.Decode(text, &file); err != nil {
		return nil, err
	}
	r, err := file.open(clientFormat)
	if err != nil {
		return nil, err
	}
	return newClient(r), nil
}

// ClientKey is a client's X25519 public key.
type ClientKey [32]byte

// ID is the hash by which requests name the client.
func (k ClientKey) ID() ident.Client {
	sum := sha256.Sum256(append([]byte("oncesig client v1"), k[:]...))
	return ident.Client(sum[:len(ident.Client{})])
}

func (k ClientKey) String() string { return hex.EncodeToString(k[:]) }

var clientCardFormat = textfile.Format{
	Name: "client card", Public: true, Version: 1, MaxBytes: 16 << 10,
	Comment: "A client's public key. Send this to each operator, for `oncesig policy add-client`.",
}

type clientCardFile struct {
	textfile.Header
	ID  textfile.Hex `toml:"id"`
	Key textfile.Hex `toml:"key"`
}

func (k ClientKey) encode() []byte {
	return clientCardFormat.Encode(&clientCardFile{ID: textfile.Hex(k.ID().String()), Key: textfile.ToHex(k[:])})
}

// Save writes the key to a new file, the client's card.
func (k ClientKey) Save(path string) error { return clientCardFormat.Create(path, k.encode()) }

// LoadClientCard reads a client's card.
func LoadClientCard(path string) (ClientKey, error) {
	return textfile.Load(clientCardFormat, path, parseClientCard)
}

func parseClientCard(text []byte) (ClientKey, error) {
	var file clientCardFile
	if err := clientCardFormat.Decode(text, &file); err != nil {
		return ClientKey{}, err
	}
	var id ident.Client
	if err := file.ID.Into(id[:], "id"); err != nil {
		return ClientKey{}, err
	}
	key, err := manifest.ParseExchangeKey(file.Key, "key")
	if err != nil {
		return ClientKey{}, err
	}
	if ClientKey(key.Bytes()).ID() != id {
		return ClientKey{}, ErrClientCard
	}
	return ClientKey(key.Bytes()), nil
}
