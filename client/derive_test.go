package client_test

import (
	"testing"

	"google.golang.org/grpc/metadata"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

func TestNoAddressIsDerivedFromACharacterOfALaterUnicode(t *testing.T) {
	key := keyOf(apitest.NewCluster(t))
	want(t, second(key.Derive("Zoe\u0308")), nil)
	want(t, second(key.Derive("\U00011382\U000113c9")), client.ErrInvalid)
}

func TestTheCallersOwnAuthorizationIsNotSent(t *testing.T) {
	inBothModes(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client) {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer an-end-user")
		want(t, second(c.GetKey(ctx, keyOf(cluster))), nil)
	})
}
