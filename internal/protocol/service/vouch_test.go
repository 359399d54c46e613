package service_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var update = flag.Bool("update", false, "rewrite the test vector")

// The bytes are put together as docs/reference/api.md#checking-a-key-in-another-language says, with none of the product's encoders.
func TestAVoucherSignsWhatTheManualSays(t *testing.T) {
	checkVector(t, "../../../api/voucher-vector.json", "vouch for keys", nil)
	checkVector(t, "../../../api/voucher-challenge-vector.json", "vouch for keys now", bytes.Repeat([]byte{3}, 32))
}

func checkVector(t *testing.T, vectorFile, purpose string, challenge []byte) {
	c := fixture.Seeded(1)
	id := c.Manifest.Cluster().ID
	request := service.VouchKeys{Challenge: challenge, Keys: []service.KeyInfo{
		{ID: ident.Key(bytes.Repeat([]byte{1}, 32)), Group: "default", Label: "trésor"},
		{ID: ident.Key(bytes.Repeat([]byte{2}, 32)), Group: "customers", Label: strings.Repeat("x", 128), Disabled: true},
	}}
	var keys, vouchers []map[string]any
	body := binary.AppendUvarint(slices.Clone(challenge), uint64(len(request.Keys)))
	for _, key := range request.Keys {
		body = append(body, key.ID[:]...)
		body = append(binary.AppendUvarint(body, uint64(len(key.Group))), key.Group...)
		body = append(binary.AppendUvarint(body, uint64(len(key.Label))), key.Label...)
		keys = append(keys, map[string]any{"id": key.ID.String(), "group": key.Group, "label": key.Label, "disabled": key.Disabled})
	}
	body = binary.AppendUvarint(body, 1)
	bodyHash := sha256.Sum256(body)
	digest := sha256.Sum256(slices.Concat([]byte("oncesig1 misc"), id[:], bodyHash[:], []byte(purpose)))
	signed := append([]byte("oncesig voucher v1"), digest[:]...)

	for _, party := range c.Parties[:c.Manifest.Threshold] {
		v, identity := service.NewVoucher(party.Number, party.Identity(), request.Digest(id)), c.Manifest.Party(party.Number).Identity
		if !ed25519.Verify(identity, signed, v.Signature[:]) {
			t.Fatalf("party %d signs other bytes", party.Number)
		}
		vouchers = append(vouchers, map[string]any{"party": party.Number, "identity": hex.EncodeToString(identity), "signature": hex.EncodeToString(v.Signature[:])})
	}
	vector := map[string]any{
		"id": hex.EncodeToString(id[:]), "keys": keys, "body": hex.EncodeToString(body), "digest": hex.EncodeToString(digest[:]),
		"signed": hex.EncodeToString(signed), "vouchers": vouchers,
	}
	if challenge != nil {
		vector["challenge"] = hex.EncodeToString(challenge)
	}
	got, err := json.MarshalIndent(vector, "", "  ")
	if got = append(got, '\n'); err == nil && *update {
		err = os.WriteFile(vectorFile, got, 0o644)
	}
	if want, _ := os.ReadFile(vectorFile); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is not what the parties sign (%v)", vectorFile, err)
	}
}
