package frost

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/secp"
)

func readJSON[T any](t *testing.T, name string) (v T) {
	t.Helper()
	if err := json.Unmarshal(published(t, name), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

// bitcoinPoint reads a compressed point. It gives the identity for zeros, and no point for what is invalid.
func (h hexBytes) bitcoinPoint() curve.Eighth {
	p, ok := secp.Lift(curve.Encoded(h[1:33]))
	switch {
	case bytes.Equal(h[:33], make([]byte, 33)):
		return identity
	case !ok || h[0]|1 != 3:
		return offCurve
	case h[0] == 3:
		secp.Negate(&p)
	}
	return p
}

func (h hexBytes) commitment() Commitment { return Commitment{h.bitcoinPoint(), h[33:].bitcoinPoint()} }

func TestBIP340Vectors(t *testing.T) {
	rows := must(csv.NewReader(bytes.NewReader(published(t, "bip340/test-vectors.csv"))).ReadAll())[1:]
	var all []Signed
	for _, row := range rows {
		column := func(i int) []byte { return must(hex.DecodeString(row[i])) }
		all = append(all, Signed{Key: [32]byte(column(2)), Message: column(4), Signature: Signature(column(5))})
	}
	together := BIP445.VerifyAll(all)
	for i, s := range all {
		key, _ := secp.Lift(s.Key)
		r, _ := secp.Lift(curve.Encoded(s.Signature[:32]))
		c := Candidate{Key: s.Key, KeyPoint: key, R: r, Z: Share(s.Signature[32:]), Message: s.Message}
		opposite := c // which vector 6 satisfies the equation with
		secp.Negate(&opposite.R)
		_, hinted := BIP445.Finish([]Candidate{c, opposite}, [32]byte{})
		want := rows[i][6] == "TRUE"
		if got := []bool{BIP445.Verify(s.Key, "", s.Message, s.Signature), together[i], hinted[0], hinted[1]}; !slices.Equal(got, []bool{want, want, want, false}) {
			t.Errorf("vector %d (%s): got %v", i, rows[i][7], got)
		}
	}
}

func TestBIP341Vectors(t *testing.T) {
	file := readJSON[struct {
		ScriptPubKey []struct {
			Given        struct{ InternalPubkey hexBytes }
			Intermediary struct{ MerkleRoot, TweakedPubkey hexBytes }
			Expected     struct {
				BIP350Address           string
				ScriptPathControlBlocks []hexBytes
			}
		}
		KeyPathSpending []struct {
			InputSpending []struct {
				Given        struct{ MerkleRoot hexBytes }
				Intermediary struct{ InternalPubkey, SigHash hexBytes }
				Expected     struct{ Witness []hexBytes }
			}
		}
	}](t, "bip341/wallet-test-vectors.json")
	path := func(root hexBytes) string { return strings.TrimSuffix(fmt.Sprintf("tr:%x", []byte(root)), ":") }
	for i, v := range file.ScriptPubKey {
		child := must(BIP445.ChildOf(curve.Encoded(v.Given.InternalPubkey), path(v.Intermediary.MerkleRoot)))
		checkBytes(t, "output key", child.Key[:], v.Intermediary.TweakedPubkey)
		if got := bitcoin.Mainnet.Address(child.Key); got != v.Expected.BIP350Address {
			t.Errorf("output %d has the address %s", i, got)
		}
		for _, block := range v.Expected.ScriptPathControlBlocks {
			if block[0]&1 != flag(child.Tweak.Negated) {
				t.Errorf("output %d has the wrong parity", i)
			}
		}
	}
	for i, v := range file.KeyPathSpending[0].InputSpending {
		if !BIP445.Verify([32]byte(v.Intermediary.InternalPubkey), path(v.Given.MerkleRoot), v.Intermediary.SigHash, Signature(v.Expected.Witness[0])) {
			t.Errorf("the signature of input %d is refused", i)
		}
	}
}

func TestBIP445NonceVectors(t *testing.T) {
	type vector struct {
		Indices  []int `json:"pubnonce_indices"`
		Expected hexBytes
		Error    struct {
			Signer int `json:"signer_index"`
		}
	}
	file := readJSON[struct {
		Pubnonces []hexBytes
		Valid     []vector `json:"valid_tests"`
		Invalid   []vector `json:"error_tests"`
	}](t, "bip445/nonce_agg_vectors.json")
	for _, v := range slices.Concat(file.Valid, file.Invalid) {
		var bySigner [][]Commitment
		for _, i := range v.Indices {
			bySigner = append(bySigner, []Commitment{file.Pubnonces[i].commitment()})
		}
		got, err := BIP445.Combine(bySigner)
		culprit, blamed := errors.AsType[*CulpritError](err)
		switch {
		case len(bySigner) < 2:
			wantError(t, err, ErrSigners)
		case v.Expected == nil:
			if !blamed || culprit.Index != v.Error.Signer {
				t.Errorf("%v: got %v", v.Indices, err)
			}
		case v.Expected.commitment().D == identity || v.Expected.commitment().E == identity:
			wantError(t, err, ErrIdentity) // where the BIP goes on, to find who is to blame
		case err != nil || got[0] != v.Expected.commitment():
			t.Errorf("%v: got %x, %v", v.Indices, got, err)
		}
	}
}

type sessionGroup struct {
	Key                                                hexBytes `json:"thresh_pk"`
	Pubshares, Pubnonces, Secshares, Secnonces, Tweaks []hexBytes

	Valid       []session `json:"valid_tests"`
	Errors      []session `json:"error_tests"`
	SignErrors  []session `json:"sign_error_tests"`
	VerifyFails []session `json:"verify_fail_tests"`
}

type session struct {
	Comment                       string
	IDs                           []int  `json:"ids"`
	Signer                        int    `json:"signer_id"`
	SignerIndex                   int    `json:"signer_index"`
	Pubnonces                     []int  `json:"pubnonce_indices"`
	Secshare                      int    `json:"secshare_index"`
	Secnonce                      int    `json:"secnonce_index"`
	Tweaks                        []int  `json:"tweak_indices"`
	XOnly                         []bool `json:"is_xonly"`
	Aggnonce, Msg, Expected, Psig hexBytes
	Psigs                         []hexBytes
}

func sessionGroups(t *testing.T, name string) []sessionGroup {
	return readJSON[struct {
		Groups []sessionGroup `json:"test_groups"`
	}](t, "bip445/"+name+"_vectors.json").Groups
}

// prepare takes the vector's own tweaks, as no path can. A lone signer passes too.
func (g *sessionGroup) prepare(v *session) (*Round, *Request, error) {
	context := &tweaked{point: g.Key.bitcoinPoint()}
	for k, i := range v.Tweaks {
		if v.XOnly[k] {
			context.makeEven()
		}
		if err := applyTweaks([]*tweaked{context}, [][32]byte{[32]byte(g.Tweaks[i])}); err != nil || context.point == identity {
			return nil, nil, ErrIdentity
		}
	}
	context.makeEven()
	req := Request{Key: encodeOn(bitcoinCurve, context.point), Tweak: context.Tweak, Message: v.Msg, Commitments: []Commitment{v.Aggnonce.commitment()}}
	var signers []identifier
	for _, id := range slices.Sorted(slices.Values(v.IDs)) {
		signers = append(signers, identifier(id+1))
	}
	round, err := BIP445.prepare(signers, []Request{req})
	return round, &req, err
}

// ourShare adds to one of the BIP's its signer's part of the tweaks.
func ourShare(round *Round, id int, theirs hexBytes) Share {
	z, canonical := (*Share)(theirs).scalar(bitcoinCurve)
	if !canonical {
		return Share(theirs)
	}
	part := round.tweak(0).Offset
	bitcoinCurve.Multiply(&part, &part, &round.lambdas[slices.Index(round.signers, identifier(id+1))])
	return bitcoinCurve.Bytes(bitcoinCurve.MultiplyAdd(&z, &part, &round.challenges[0], &z))
}

func (g *sessionGroup) verifies(round *Round, v *session, position int, share Share) bool {
	s := slices.Index(round.signers, identifier(v.IDs[position]+1))
	ok, _ := round.checkShare(s, new(g.Pubnonces[v.Pubnonces[position]].commitment()), new(g.Pubshares[v.IDs[position]].bitcoinPoint()), &share)
	return ok
}

func TestBIP445SigningVectors(t *testing.T) {
	matched, refused := 0, 0
	for _, g := range slices.Concat(sessionGroups(t, "sign_verify"), sessionGroups(t, "tweak")) {
		for _, v := range g.Valid {
			round, req, err := g.prepare(&v)
			if sums := req.Commitments[0]; sums.D == identity || sums.E == identity {
				wantError(t, err, ErrIdentity)
				continue
			}
			secret := g.Secnonces[v.Secnonce]
			nonce := Nonce{d: bitcoinCurve.Uniform((*[32]byte)(secret)), e: bitcoinCurve.Uniform((*[32]byte)(secret[32:])), live: true}
			share := round.sign(0, identifier(v.Signer+1), new(NewKeyShare([32]byte(g.Secshares[v.Secshare]))), &nonce)
			if matched++; share != ourShare(round, v.Signer, v.Expected) || !g.verifies(round, &v, slices.Index(v.IDs, v.Signer), share) {
				t.Errorf("%s: the share %x is wrong, or is blamed", v.Comment, share)
			}
		}
		for _, v := range g.VerifyFails {
			var points [][]curve.Eighth
			for _, i := range v.Pubnonces {
				points = append(points, appendPoints(nil, []Commitment{g.Pubnonces[i].commitment()}))
			}
			for _, sum := range appendPoints(nil, must(sumCommitments(bitcoinCurve, points))) {
				v.Aggnonce = bitcoinCurve.AppendPoint(v.Aggnonce, &sum, new(encodeOn(bitcoinCurve, sum)))
			}
			round, _, _ := g.prepare(&v)
			if refused++; g.verifies(round, &v, v.SignerIndex, Share(v.Psig)) {
				t.Errorf("%s: the share passes", v.Comment)
			}
		}
		// The other errors are of key material and nonces, which key generation and the pool check here.
		for _, v := range slices.Concat(g.Errors, g.SignErrors) {
			if len(v.Tweaks) == len(v.XOnly) && (len(v.Tweaks) > 0 || strings.HasPrefix(v.Comment, "Aggregate nonce is invalid")) {
				refused++
				if _, _, err := g.prepare(&v); err == nil {
					t.Errorf("%s: no error", v.Comment)
				}
			}
		}
	}
	t.Logf("%d shares match, and %d inputs are refused", matched, refused)
	if matched < 40 || refused < 20 {
		t.Error("the files have too few vectors")
	}
}

func TestBIP445AggregationVectors(t *testing.T) {
	matched := 0
	for _, g := range sessionGroups(t, "sig_agg") {
		for _, v := range slices.Concat(g.Valid, g.Errors) {
			if v.Expected == nil && !strings.Contains(v.Comment, "out of range") {
				continue
			}
			round, req, _ := g.prepare(&v)
			var shares []Share
			for i, psig := range v.Psigs {
				shares = append(shares, ourShare(round, v.IDs[i], psig))
			}
			var got []byte
			if z, ok := BIP445.Sum(shares); ok {
				key, _ := secp.Lift(req.Key)
				signatures, _ := BIP445.Finish([]Candidate{{Key: req.Key, KeyPoint: key, R: round.groupPoint[0], Z: z, Message: v.Msg}}, [32]byte{})
				got = signatures[0][:]
				matched++
			}
			checkBytes(t, v.Comment, got, v.Expected)
		}
	}
	if t.Log(matched, "signatures match"); matched < 20 {
		t.Error("the file has too few vectors")
	}
}

// Each of these satisfies the equation with a point that has the right x, and is no signature.
func TestFinishTakesNoOddPoint(t *testing.T) {
	c := bitcoinCurve
	scalarWith := func(odd bool, from uint32) (ec.Scalar, curve.Eighth) {
		for ; ; from++ {
			if p := baseMultOn(c, c.ScalarOf(from)); c.Odd(&p) == odd {
				return c.ScalarOf(from), p
			}
		}
	}
	for _, odd := range [][2]bool{{false, false}, {true, false}, {false, true}} {
		nonce, r := scalarWith(odd[0], 1)
		secret, key := scalarWith(odd[1], 100)
		var z ec.Scalar
		BIP445.challenge(nil, &z, new(encodeOn(c, r)), new(encodeOn(c, key)), nil)
		cand := Candidate{Key: encodeOn(c, key), KeyPoint: key, R: r, Z: c.Bytes(c.MultiplyAdd(&z, &z, &secret, &nonce))}
		_, valid := BIP445.Finish([]Candidate{cand}, [32]byte{})
		alone := BIP445.Verify(cand.Key, "", nil, join(new(encodeOn(c, r)), &cand.Z))
		if want := odd == [2]bool{}; valid[0] != want || alone != want {
			t.Errorf("with odd R and key %v: Finish gives %t, and Verify %t", odd, valid[0], alone)
		}
	}
}

// The identity's encoding is no x, so a signature that leads to it must not pass for that.
func TestNoSignatureHasTheIdentityForR(t *testing.T) {
	key := encodeOn(bitcoinCurve, baseMultOn(bitcoinCurve, bitcoinCurve.ScalarOf(1)))
	var z ec.Scalar
	BIP445.challenge(nil, &z, &curve.Encoded{1}, &key, nil)
	if BIP445.Verify(key, "", nil, join(&curve.Encoded{1}, new(Share(bitcoinCurve.Bytes(&z))))) {
		t.Error("it passes")
	}
}

func TestABadTaprootOrderSpoilsNoOther(t *testing.T) {
	x := newBatch(BIP445, lane, 4)
	orders := x.orders()
	x.underChild(orders, 3, "0/tr")
	orders[0].Path = "alice"
	orders[1].Key, orders[1].Path = curve.Encoded{}, "tr"
	var valid []bool
	for _, v := range BIP445.Forecast(lane, orders).Finish(x.replies(), [32]byte{}) {
		valid = append(valid, v.Valid)
	}
	if !slices.Equal(valid, []bool{false, false, true, true}) {
		t.Errorf("got %v", valid)
	}
}

func TestAChildNamesEveryKeyAboveIt(t *testing.T) {
	parent := newBatch(BIP445, lane, 1).keys[0].id
	rooted := "3/14/tr:" + strings.Repeat("0", 64)
	for path, above := range map[string][]string{
		"": {""}, "tr": {"", "tr"}, "3": {"", "3"}, "3/tr": {"", "3", "3/tr"}, "3/14/15": {"", "3", "3/14", "3/14/15"}, rooted: {"", "3", "3/14", rooted},
	} {
		if got := slices.Collect(BIP445.Above(path)); !slices.Equal(got, above) {
			t.Errorf("above %q are %q", path, got)
		}
		var via []curve.Encoded
		for _, shorter := range above[1:] {
			if shorter != path {
				via = append(via, must(BIP445.ChildOf(parent, shorter)).Key)
			}
		}
		if got := must(BIP445.ChildOf(parent, path)).Via; !slices.Equal(got, via) {
			t.Errorf("%q leads by way of %x", path, got)
		}
	}
	if got := slices.Collect(FROST3.Above("3/14/tr")); !slices.Equal(got, []string{"", "3/14/tr"}) {
		t.Errorf("above an Ed25519 child are %q", got)
	}
}
