package callers

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"keelway.example/oncesig/client"
)

// printBitcoin prints a key, and how wallets know it. With no path, the address is that of "tr".
func (p *keyPrinter) printBitcoin(w io.Writer, name string, key client.Key, stored client.KeyID, path string) error {
	network, err := client.ParseNetwork(name)
	if err != nil {
		return fmt.Errorf("--network: %w", err)
	}
	if key.Curve != client.Secp256k1 {
		return errors.New("--network is only for Bitcoin, and this cluster's keys are on Ed25519")
	}
	shown := struct {
		client.Key
		Path       string `json:"path"`
		Address    string `json:"address"`
		Descriptor string `json:"descriptor"`
		Xpub       string `json:"xpub"`
		Wallet     string `json:"wallet"`
	}{Key: key, Path: cmp.Or(path, "tr"), Xpub: network.Xpub(stored), Wallet: network.Wallet(stored)}
	if shown.Address, err = network.Address(stored, shown.Path); err == nil {
		shown.Descriptor, err = network.Descriptor(stored, shown.Path)
	}
	switch {
	case err != nil:
		return err
	case p.json:
		return json.NewEncoder(w).Encode(shown)
	}
	if err := p.print(w, key); err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "path\t%s\naddress\t%s\ndescriptor\t%s\nxpub\t%s\nwallet\t%s\n", shown.Path, shown.Address, shown.Descriptor, shown.Xpub, shown.Wallet)
	return err
}
