package frost

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func (h hexBytes) point() curve.Eighth { return must(curve.Decode(curve.Encoded(h))) }

type vectorFile struct {
	Inputs struct {
		Key     string   `json:"group_public_key"`
		ZFKey   string   `json:"verifying_key_key"`
		Message hexBytes `json:"message"`
		Shares  []struct {
			Identifier identifier `json:"identifier"`
			Share      hexBytes   `json:"participant_share"`
		} `json:"participant_shares"`
	} `json:"inputs"`
	RoundOne struct {
		Outputs []struct {
			Identifier identifier `json:"identifier"`
			Hiding     hexBytes   `json:"hiding_nonce"`
			Binding    hexBytes   `json:"binding_nonce"`
			D          hexBytes   `json:"hiding_nonce_commitment"`
			E          hexBytes   `json:"binding_nonce_commitment"`
			Factor     hexBytes   `json:"binding_factor"`
		} `json:"outputs"`
	} `json:"round_one_outputs"`
	RoundTwo struct {
		Outputs []struct {
			Share hexBytes `json:"sig_share"`
		} `json:"outputs"`
	} `json:"round_two_outputs"`
	Final struct {
		Signature hexBytes `json:"sig"`
	} `json:"final_output"`
}

func checkBytes(t *testing.T, what string, got, want []byte) {
	t.Helper()
	if !bytes.Equal(got, want) {
		t.Errorf("%s = %x, want %x", what, got, want)
	}
}

// published reads a file of vectors.
func published(t *testing.T, name string) []byte {
	t.Helper()
	dir := os.Getenv("ONCESIG_VECTORS")
	if dir == "" {
		t.Skip("ONCESIG_VECTORS does not name the directory of published vectors")
	}
	return must(os.ReadFile(filepath.Join(dir, name)))
}

func TestPublishedVectors(t *testing.T) {
	for _, name := range []string{
		"rfc9591/frost-ed25519-sha512.json",
		"zf-frost-ed25519/vectors.json",
		"zf-frost-ed25519/vectors-big-identifier.json",
	} {
		t.Run(name, func(t *testing.T) {
			var v vectorFile
			if err := json.Unmarshal(published(t, name), &v); err != nil {
				t.Fatal(err)
			}
			checkVector(t, &v)
		})
	}
}

func checkVector(t *testing.T, v *vectorFile) {
	t.Helper()
	key := hexBytes(must(hex.DecodeString(cmp.Or(v.Inputs.Key, v.Inputs.ZFKey))))
	req := Request{Key: curve.Encoded(key), Message: v.Inputs.Message}
	secrets := map[identifier]hexBytes{}
	for _, share := range v.Inputs.Shares {
		secrets[share.Identifier] = share.Share
	}
	var signers []identifier
	for _, one := range v.RoundOne.Outputs {
		signers = append(signers, one.Identifier)
		req.Commitments = append(req.Commitments, Commitment{one.D.point(), one.E.point()})
	}
	round := must(RFC9591.prepare(signers, []Request{req}))
	shares := make([]Share, len(signers))
	for s, one := range v.RoundOne.Outputs {
		nonce := Nonce{d: ec.Scalar(curve.WideScalar(widen(one.Hiding))), e: ec.Scalar(curve.WideScalar(widen(one.Binding))), live: true}
		d, e := encode(baseMultOn(ec.Ed25519, nonce.d)), encode(baseMultOn(ec.Ed25519, nonce.e))
		checkBytes(t, "D", d[:], one.D)
		checkBytes(t, "E", e[:], one.E)
		checkBytes(t, "binding factor", round.factor(0, s).Edwards().Bytes(), one.Factor)
		shares[s] = round.sign(0, one.Identifier, &KeyShare{s: [32]byte(secrets[one.Identifier])}, &nonce)
		checkBytes(t, "share", shares[s][:], v.RoundTwo.Outputs[s].Share)
	}
	sig := finishOne(round, &req, shares)
	checkBytes(t, "signature", sig[:], v.Final.Signature)
}

// finishOne returns a round's first signature, or zeros if it is invalid.
func finishOne(round *Round, req *Request, shares []Share) Signature {
	z, _ := FROST3.Sum(shares)
	_, r := round.GroupCommitment(0)
	sigs, _ := FROST3.Finish([]Candidate{{Key: req.Key, KeyPoint: must(curve.Decode(req.Key)), R: r, Z: z, Message: req.Message}}, [32]byte{})
	return sigs[0]
}

// TestFROST3Vector keeps the specification's vector true. It also pins the
// derivation of nonces, on which sealed reserves depend.
func TestFROST3Vector(t *testing.T) {
	var text strings.Builder
	line := func(name string, value []byte) { fmt.Fprintf(&text, "%-9s %x\n", name, value) }
	point := func(name string, p curve.Eighth) { line(name, new(encode(p))[:]) }
	x := newBatch(FROST3, []uint8{1, 3, 4, 7}, 1)
	req := &x.reqs[0]
	req.Message = []byte("test")
	req.MessageHash = sha256.Sum256(req.Message)
	line("A", req.Key[:])
	line("m", req.Message)
	for s, id := range x.signers {
		seed := Seed(bytes.Repeat([]byte{id}, len(Seed{})))
		x.nonces[s] = FROST3.NewNonces(&seed, []byte("serial"))
		x.nonces[s].Commit(x.bySigner[s])
		nonce := x.nonces[s].Pair(0)
		line(fmt.Sprint("s_", id), x.keys[0].shares[id].s[:])
		line(fmt.Sprint("d_", id), nonce.d.Edwards().Bytes())
		line(fmt.Sprint("e_", id), nonce.e.Edwards().Bytes())
	}
	req.Commitments = must(FROST3.Combine(x.bySigner))
	round := must(FROST3.Prepare(x.signers, x.reqs))
	point("D", req.Commitments[0].D)
	point("E", req.Commitments[0].E)
	line("b", round.factor(0, 0).Edwards().Bytes())
	line("R", round.group[0][:])
	line("c", round.challenges[0].Edwards().Bytes())
	shares := x.shares(round, 0)
	for s, id := range x.signers {
		line(fmt.Sprint("z_", id), shares[s][:])
	}
	line("z", new(finishOne(round, req, shares))[32:])
	if doc := must(os.ReadFile("../../../docs/design/frost3.md")); !bytes.Contains(doc, []byte(text.String())) {
		t.Errorf("docs/design/frost3.md does not hold this vector:\n%s", &text)
	}
}

func widen(scalar []byte) *[64]byte {
	var wide [64]byte
	copy(wide[:], scalar)
	return &wide
}
