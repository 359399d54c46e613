package bitcoin

import (
	"math/big"
	"strings"
)

// OutputOf undoes [Network.Address], for any network and in either case.
func OutputOf(address string) (output [32]byte, valid bool) {
	const keySymbols = 52
	address = strings.ToLower(address)
	for _, n := range []Network{Mainnet, Testnet, Regtest} {
		data, found := strings.CutPrefix(address, n.prefix+"1p")
		if !found || len(data) < keySymbols {
			continue
		}
		key := new(big.Int)
		for _, c := range data[:keySymbols] {
			key.Add(key.Lsh(key, 5), big.NewInt(int64(max(strings.IndexRune(base32, c), 0))))
		}
		key.Rsh(key, 5*keySymbols-256).FillBytes(output[:])
		return output, n.Address(output) == address
	}
	return output, false
}
