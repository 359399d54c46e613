package client_test

import (
	"strings"
	"testing"

	"keelway.example/oncesig/client"
)

func TestADescriptorNamesTheOutputAtItsPath(t *testing.T) {
	key, root := client.KeyID{31: 1}, "0/tr:"+strings.Repeat("5a", 32)
	xpub := client.Mainnet.Xpub(key)
	output, err := client.Secp256k1.Derive(key, root)
	want(t, err, nil)
	for path, text := range map[string]string{"tr": "tr(" + xpub + ")#", "0/5/tr": "tr(" + xpub + "/0/5)#", root: "rawtr(" + output.String() + ")#"} {
		if got, err := client.Mainnet.Descriptor(key, path); err != nil || !strings.HasPrefix(got, text) {
			t.Errorf("%s: got %q, %v", path, got, err)
		}
	}
}

func TestOnlyAnOutputHasAnAddress(t *testing.T) {
	key := client.KeyID{31: 1}
	for _, path := range []string{"", "0/5", "m/0/tr", "alice"} {
		want(t, second(client.Mainnet.Address(key, path)), client.ErrInvalid)
	}
	want(t, second(client.Mainnet.Address(client.KeyID{}, "tr")), client.ErrInvalid)
	want(t, second(client.Network{}.Address(key, "tr")), client.ErrInvalid)
}
