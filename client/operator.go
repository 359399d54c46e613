package client

import (
	"context"

	"google.golang.org/grpc"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// LoadOperator is LoadIdentity for an operator's admin key. That identity can
// look up every key, and can neither sign nor make one. The manifest may be a draft that awaits its signature.
func LoadOperator(manifestPath, adminKeyPath string) (*Identity, error) {
	m, err := manifest.LoadDraft(manifestPath)
	if err != nil {
		return nil, err
	}
	admin, err := secret.LoadAdmin(adminKeyPath)
	if err != nil {
		return nil, err
	}
	if err := admin.Check(m); err != nil && !admin.Gives(m) {
		return nil, err
	}
	return (*Identity)(line.NewIdentity(m, admin.Observer())), nil
}

// maxSignedState has room for nine of the largest policies, and some manifests.
const maxSignedState = 32 << 20

// SignedState passes a challenge to the parties, for operators' commands. It checks nothing in the reply.
func (c *Client) SignedState(ctx context.Context, request *pb.GetSignedStateRequest) (*pb.SignedState, error) {
	return unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*pb.SignedState, error) {
		return api.GetSignedState(ctx, request, line.Covering{Subject: credential.SignedState(request)}, grpc.MaxCallRecvMsgSize(maxSignedState))
	})
}
