package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestNoAddressIsDerivedFromACharacterOfALaterUnicode(t *testing.T) {
	key := keyOf(apitest.NewCluster(t))
	want(t, second(client.Ed25519.Derive(key, "Zoe\u0308")), nil)
	want(t, second(client.Ed25519.Derive(key, "\U00011382\U000113c9")), client.ErrInvalid)
}

// One Bitcoin key in 16 is an Ed25519 key too, so an ID can give no other by itself.
func TestNoChildIsDerivedWithoutACurve(t *testing.T) {
	id := reflect.TypeFor[client.KeyID]()
	for method := range id.Methods() {
		if method.Type.NumOut() > 0 && method.Type.Out(0) == id {
			t.Errorf("KeyID.%s must guess the curve", method.Name)
		}
	}
}

var update = flag.Bool("update", false, "rewrite "+derivedPath)

const derivedPath = "../packages/derived.jsonl"

// Each line is a curve, a parent, a path, and the child or else the field that is refused.
func TestThePackagesVectorsOfDerivedKeys(t *testing.T) {
	const (
		edwards = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
		bitcoin = "f9308a019258c31049344f85f89d5229b531c845836f99b08601f113bce036f9"
	)
	var lines bytes.Buffer
	add := func(curve client.Curve, parent string, paths ...string) {
		key, _ := client.ParseKeyID(parent)
		for _, path := range paths {
			child, err := curve.Derive(key, path)
			outcome := child.String()
			if no, refused := errors.AsType[*client.Refusal](err); refused {
				outcome = no.Field
			}
			_ = json.NewEncoder(&lines).Encode([]string{strings.ToLower(curve.String()), parent, path, outcome})
		}
	}
	add(client.Ed25519, edwards, "a", "customers/1042", "Zoe\u0308", "a b", "\U0001f600", "a\ufeff", "a\u034f", strings.Repeat("x", 128), strings.Repeat("e\u0301", 64),
		"a"+strings.Repeat("\u0316", 30), "a"+strings.Repeat("\u0316", 31), "\U00011382\U000113c9", strings.Repeat("é", 65),
		"", " a", "a\u3000", "\ufeffa", "a\n", "a\u0085b", "a\x00")
	add(client.Secp256k1, bitcoin, "0", "0/5", "tr", "0/5/tr", "2147483647/tr:"+edwards, "0/1/2/3/4", "0/1/2/3/4/5", "0/2147483648", "9999999999", "05", "0'", "tr/0", "0/", "")
	add(client.Ed25519, "02"+strings.Repeat("0", 62), "a")
	add(client.Ed25519, "01"+strings.Repeat("0", 62), "a") // of order 1
	add(client.Ed25519, "03"+strings.Repeat("0", 62), "a") // on the curve, but outside the subgroup
	add(client.Ed25519, edwards, "0/5/tr")
	add(client.Secp256k1, strings.Repeat("0", 63)+"5", "0")
	add(client.Secp256k1, strings.Repeat("f", 64), "0")
	if *update {
		want(t, os.WriteFile(derivedPath, lines.Bytes(), 0o644), nil)
	}
	if stored, _ := os.ReadFile(derivedPath); !bytes.Equal(stored, lines.Bytes()) {
		t.Errorf("%s is not what this build computes", derivedPath)
	}
}

func TestTheCallersOwnAuthorizationIsNotSent(t *testing.T) {
	inBothModes(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client) {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer an-end-user")
		want(t, second(c.GetKey(ctx, keyOf(cluster))), nil)
	})
}
