package rows

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/frost"
)

const (
	hexKey  = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"
	solana  = "4zvwRjXUKGfvwnParsHAS3HuSVzV5cA4McphgmoCtajS"
	stellar = "GA5WUJ54Z23KILLCUOUNAKTPBVZWKMQVO4O6EQ5GHLAERIMLLHNCSKYH"
)

// @solana/web3.js, @stellar/stellar-base, @near-js/crypto, @aptos-labs/ts-sdk and @mysten/sui spelt these, in that order.
var addresses = []string{
	solana, stellar, "ed25519:" + solana,
	"0x08e845d10bbb594fcffceb36d934a188bb84d9cdf7362e4e2522265b185127cb", "0x7a1378aafadef8ce743b72e8b248295c8f61c102c94040161146ea4d51a182b6",
}

func TestAnAddressOnAnyChainIsOfItsKeyAlone(t *testing.T) {
	key, _ := ident.ParseKey(hexKey)
	taproot := bitcoin.Regtest.Address(key)
	for binding, texts := range map[frost.Binding][]string{
		frost.FROST3: append([]string{hexKey}, addresses...), frost.BIP445: {taproot, strings.ToUpper(bitcoin.Mainnet.Address(key))},
	} {
		for _, text := range texts {
			if a, err := ParseAddress(binding, text+"\n"); err != nil || !a.isOf(key) || a.isOf(ident.Key{1}) {
				t.Errorf("%s gave %v and %v", text, a, err)
			}
			if _, err := ParseAddress(binding, text[:len(text)-2]); err == nil {
				t.Errorf("%s was taken without its end", text)
			}
		}
	}
	for _, text := range []string{"", "alice.near", taproot, stellar[:55] + "A", "0" + solana[1:], "1" + solana, solana + solana} {
		if _, err := ParseAddress(frost.FROST3, text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
	for _, text := range []string{solana, strings.Replace(taproot, "1p8", "1p9", 1)} {
		if _, err := ParseAddress(frost.BIP445, text); err == nil {
			t.Errorf("%q was taken for Bitcoin's", text)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	for _, text := range append(addresses, bitcoin.Mainnet.Address([32]byte{1})) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, binding := range []frost.Binding{frost.FROST3, frost.BIP445} {
			if a, err := ParseAddress(binding, text); (a == nil) == (err == nil) {
				t.Errorf("%q gave %v and %v", text, a, err)
			}
		}
	})
}
