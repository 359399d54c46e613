package dkg

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
)

type vectorParty struct {
	Constant    string            `json:"signing_key"`
	Coefficient string            `json:"coefficient"`
	Commitments []string          `json:"vss_commitments"`
	Proof       string            `json:"proof_of_knowledge"`
	Received    map[string]string `json:"signing_shares"`
	Public      string            `json:"verifying_share"`
	Share       string            `json:"signing_share"`
}

func hexScalar(s string) ec.Scalar {
	return ec.Scalar(*must(new(curve.Scalar).SetCanonicalBytes(must(hex.DecodeString(s)))))
}

func hexPoint(s string) curve.Eighth {
	return must(curve.Decode(curve.Encoded(must(hex.DecodeString(s)))))
}

func pointHex(p curve.Eighth) string {
	out := make([]curve.Encoded, 1)
	if err := curve.Encode(out, []curve.Eighth{p}); err != nil {
		panic(err)
	}
	return hex.EncodeToString(out[0][:])
}

// The vector has no share encryption and no transcript, so its shares stand in
// for ciphertexts with a pad of zero. All else goes through the real code.
func TestZcashFoundationVector(t *testing.T) {
	dir := os.Getenv("ONCESIG_VECTORS")
	if dir == "" {
		t.Skip("ONCESIG_VECTORS does not name the directory of published vectors")
	}
	var file struct {
		Inputs struct {
			Key   string      `json:"verifying_key"`
			One   vectorParty `json:"1"`
			Two   vectorParty `json:"2"`
			Three vectorParty `json:"3"`
		}
	}
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "zf-frost-ed25519", "vectors_dkg.json"))), &file); err != nil {
		t.Fatal(err)
	}
	parties := []vectorParty{file.Inputs.One, file.Inputs.Two, file.Inputs.Three}
	var dealings []*Dealing
	for i, v := range parties {
		dealer := ident.Party(i + 1)
		d := &Dealing{Proofs: []Proof{{R: hexPoint(v.Proof[:64]), Z: [32]byte(must(hex.DecodeString(v.Proof[64:])))}}}
		d.Commitments = [][]curve.Eighth{{hexPoint(v.Commitments[0])}, {hexPoint(v.Commitments[1])}}
		if err := verifyProofs(ec.Ed25519, nil, dealer, d.Commitments[0], d.Proofs, [32]byte{}); err != nil {
			t.Errorf("proof of party %d: %v", dealer, err)
		}
		if verifyProofs(ec.Ed25519, nil, dealer+1, d.Commitments[0], d.Proofs, [32]byte{}) == nil {
			t.Errorf("proof of party %d passes as another's", dealer)
		}
		for j, recipient := range parties {
			share := evaluate(ec.Ed25519, [][]ec.Scalar{{hexScalar(v.Constant)}, {hexScalar(v.Coefficient)}}, ident.Party(j+1))
			if want := recipient.Received[fmt.Sprint(dealer)]; i != j && hex.EncodeToString(share[0].Edwards().Bytes()) != want {
				t.Errorf("share from %d to %d is wrong", dealer, j+1)
			}
			d.Shares = append(d.Shares, ciphertexts(ec.Ed25519, share))
		}
		dealings = append(dealings, d)
	}
	var sum Transcript
	if err := sum.sum(ec.Ed25519, nil, dealings); err != nil {
		t.Fatal(err)
	}
	if got := pointHex(sum.Commitments[0][0]); got != file.Inputs.Key {
		t.Errorf("key: got %s", got)
	}
	for i, v := range parties {
		if hex.EncodeToString(sum.Shares[i][0][:]) != v.Share || pointHex(must(sum.VerificationShares(0))[i]) != v.Public {
			t.Errorf("share or verification share of party %d is wrong", i+1)
		}
		m := new(Roster).Member(ident.Party(i+1), nil, nil, seal.Key{})
		if err := m.checkShares([]ec.Scalar{hexScalar(v.Share)}, sum.Commitments, ident.Digest{}); err != nil {
			t.Errorf("party %d: %v", i+1, err)
		}
	}
}
