package handlers

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

// published is the manifest in force, and its text for clients.
type published struct {
	*manifest.Manifest
	reply *pb.Manifest
}

// SetManifest takes a later revision or a successor.
func (a *API) SetManifest(m *manifest.Manifest) {
	a.manifest.Store(&published{m, &pb.Manifest{Text: string(m.Bytes())}})
}

// GetManifest implements pb.SignerServer.
func (a *API) GetManifest(ctx context.Context, _ *pb.GetManifestRequest) (*pb.Manifest, error) {
	p, reply := admission.PassOf(ctx), a.manifest.Load().reply
	if no := p.Covers(func() credential.Subject { return credential.GetManifest }); no != nil {
		return nil, no
	}
	if no := p.Work(len(reply.Text)); no != nil {
		return nil, no
	}
	return reply, nil
}
