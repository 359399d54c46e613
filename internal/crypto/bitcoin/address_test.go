package bitcoin

import (
	"encoding/hex"
	"testing"
)

// The expected values are the BIPs' own examples. Package frost runs BIP 341's addresses.
func TestTheBIPsExamples(t *testing.T) {
	key := func(text string) [32]byte {
		b, _ := hex.DecodeString(text)
		return [32]byte(b)
	}
	for got, want := range map[string]string{
		Testnet.Address(key("000000c4a5cad46221b2a187905e5266362b99d5e91c6ce24d165dab93e86433")): "tb1pqqqqp399et2xygdj5xreqhjjvcmzhxw4aywxecjdzew6hylgvsesf3hn0c",
		Mainnet.Xpub(key("90539eede565f5d054f32cc0c220126889ed1e5d193baf15aef344fe59d4610c")):    "xpub661MyMwAqRbcFt6tk3uaczE1y6EvM1TqXvawXcYmFEWijEM4PDBnuCXwwVk5TFJk8Tw5WAdV3DhrGfbFA216sE9BsQQiSFTdudkETnKdg8k",
		Descriptor("raw(deadbeef)"): "raw(deadbeef)#89f8spxm",
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
