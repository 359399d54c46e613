package client

import (
	"errors"
	"fmt"
	"strings"

	"keelway.example/oncesig/internal/crypto/bitcoin"
)

// Network is a Bitcoin network. Its methods are for keys on [Secp256k1], and call nobody.
type Network struct{ inner bitcoin.Network }

// The networks. Testnet serves for signet too.
var (
	Mainnet = Network{bitcoin.Mainnet}
	Testnet = Network{bitcoin.Testnet}
	Regtest = Network{bitcoin.Regtest}
)

// ParseNetwork reads "mainnet", "testnet" or "regtest".
func ParseNetwork(name string) (Network, error) {
	inner, err := bitcoin.ParseNetwork(name)
	return Network{inner}, err
}

func (n Network) String() string { return n.inner.Name }

// Address is that of the Taproot output at a stored key's path, which ends in "tr" or "tr:ROOT".
func (n Network) Address(key KeyID, path string) (string, error) {
	output, err := n.output(key, path)
	if err != nil {
		return "", err
	}
	return n.inner.Address(output), nil
}

func (n Network) output(key KeyID, path string) (KeyID, error) {
	switch output, err := Secp256k1.Derive(key, path); {
	case err != nil:
		return KeyID{}, err
	case n == Network{}:
		return KeyID{}, invalid("network", errors.New("none is given"))
	case bitcoin.Indexes(path) == path:
		return KeyID{}, invalid("path", errors.New(`only a path that ends in "tr" or "tr:ROOT" has an address`))
	default:
		return output, nil
	}
}

// Descriptor describes the output that [Network.Address] names, for a wallet to watch.
// It cannot show a Merkle root's scripts, so for such a path it has only the output's key.
func (n Network) Descriptor(key KeyID, path string) (string, error) {
	output, err := n.output(key, path)
	if err != nil {
		return "", err
	}
	if !strings.HasSuffix(path, "tr") {
		return bitcoin.Descriptor(fmt.Sprintf("rawtr(%v)", output)), nil
	}
	return bitcoin.Descriptor(fmt.Sprintf("tr(%s)", strings.TrimSuffix(n.Xpub(key)+"/"+path, "/tr"))), nil
}

// Xpub is a stored key's extended public key. Wallets derive from it what paths of indexes give here.
func (n Network) Xpub(key KeyID) string { return n.inner.Xpub(key) }

// Wallet is the descriptor of all a stored key's outputs at the paths 0/N/tr.
func (n Network) Wallet(key KeyID) string { return bitcoin.Descriptor("tr(" + n.Xpub(key) + "/0/*)") }
