package approval_test

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

var (
	cluster = fixture.Seeded(1)
	id      = cluster.Manifest.Cluster().ID
	request = ident.RequestID{Name: "payment-2027-000001"}
)

func TestADigestCoversEveryField(t *testing.T) {
	var key ident.Key
	var hash ident.Digest
	digests := []ident.Digest{
		approval.Sign(id, request, ident.Key{1}, "", hash), approval.Sign(id, request, key, "", ident.Digest{1}),
		approval.Other(id, "create", nil), approval.Other(id, "creat", []byte("e")), approval.Other(id, "create", []byte{0}),
		approval.Other(id, "list", nil), approval.Other(ident.ClusterID{}, "create", nil),
		approval.Sign(ident.ClusterID{}, request, key, "", hash), approval.Lookup(ident.ClusterID{}, request),
	}
	long := strings.Repeat("x", ident.MaxName-1)
	for _, r := range []ident.RequestID{
		request, {Name: request.Name + "\x00"}, {Name: long + "a"}, {Name: long + "b"},
		{Name: request.Name, Stamp: ident.Stamp{Cell: 256}}, {Name: request.Name, Stamp: ident.Stamp{Panel: ident.PanelID{23: 1}}},
	} {
		digests = append(digests, approval.Sign(id, r, key, "", hash), approval.Lookup(id, r))
	}
	seen := map[ident.Digest]int{}
	for i, d := range digests {
		if earlier, ok := seen[d]; ok {
			t.Errorf("requests %d and %d have one digest", earlier, i)
		}
		seen[d] = i
	}
}

func accept(tb testing.TB, in ident.ClusterID, party int, client secret.ClientKey) *approval.Key {
	key, err := approval.Accept(in, cluster.Parties[party].Approval(), client)
	if err != nil {
		tb.Fatal(err)
	}
	return key
}

func TestATagConvincesOnePartyOfOneRequest(t *testing.T) {
	digest, tags, client := approval.Lookup(id, request), ident.Tags{}, cluster.Client.Public()
	approval.NewTagger(cluster.Client, cluster.Manifest).Tags(digest, &tags)
	for party := range cluster.Parties {
		key := accept(t, id, party, client)
		for i, tag := range tags {
			if key.Verify(digest, tag) != (i == party) {
				t.Errorf("party %d misjudged the tag for party %d", party+1, i+1)
			}
		}
		for i := range digest {
			other := digest
			if other[i] ^= 1; key.Verify(other, tags[party]) {
				t.Errorf("byte %d of the digest is not covered", i)
			}
		}
	}
	if accept(t, ident.ClusterID{}, 0, client).Verify(digest, tags[0]) {
		t.Error("a tag holds in another cluster")
	}
	if accept(t, id, 0, fixture.Seeded(2).Client.Public()).Verify(digest, tags[0]) {
		t.Error("a tag holds for another client")
	}
}

func TestATagIsTheCBCMACOfTheDigest(t *testing.T) {
	node, client := cluster.Manifest.Coordinator(1), cluster.Client.Public()
	shared, err := cluster.Coordinators[0].Approval().ECDH(cluster.Client.Approval().PublicKey())
	key := (*seal.Key)(&id).Derive("approval tag v1", shared, client[:], node.Approval.Bytes())
	block, err2 := aes.NewCipher(key[:])
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	digest := approval.Lookup(id, request)
	got := approval.NewTagger(cluster.Client, cluster.Manifest).KeyFor(node).Tag(digest)
	cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(digest[:], digest[:])
	if want := ident.Tag(digest[aes.BlockSize:]); got != want {
		t.Errorf("tag %x, want %x", got, want)
	}
}

func TestAClientKeyOfSmallOrderIsRefused(t *testing.T) {
	if _, err := approval.Accept(id, cluster.Parties[0].Approval(), secret.ClientKey{1}); !errors.Is(err, manifest.ErrWeakKey) {
		t.Error(err)
	}
}

func TestCheckingARequestAllocatesNothing(t *testing.T) {
	key, longest := accept(t, id, 0, cluster.Client.Public()), ident.RequestID{Name: strings.Repeat("x", ident.MaxName)}
	if n := testing.AllocsPerRun(1000, func() {
		key.Verify(approval.Sign(id, longest, ident.Key{}, "", approval.Lookup(id, longest)), ident.Tag{})
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkDigest(b *testing.B) {
	for b.Loop() {
		approval.Sign(id, request, ident.Key{}, "", ident.Digest{})
	}
}

func BenchmarkTag(b *testing.B) {
	key := accept(b, id, 0, cluster.Client.Public())
	for b.Loop() {
		key.Tag(ident.Digest{})
	}
}
