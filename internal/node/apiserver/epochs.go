package apiserver

import (
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
)

// published is the manifest in force, and its text for clients.
type published struct {
	*manifest.Manifest
	reply *pb.Manifest
}

// SetManifest takes a later revision or a successor. The Signer and Keys must have it already.
func (s *Server) SetManifest(m *manifest.Manifest) { s.api.publish(m) }

func (a *api) publish(m *manifest.Manifest) {
	a.manifest.Store(&published{m, &pb.Manifest{Text: string(m.Bytes())}})
}

func (a *api) GetManifest(ctx context.Context, _ *pb.GetManifestRequest) (*pb.Manifest, error) {
	p, reply := passOf(ctx), a.manifest.Load().reply
	if no := p.covers(func() credential.Subject { return credential.GetManifest }); no != nil {
		return nil, no
	}
	if no := p.work(len(reply.Text)); no != nil {
		return nil, no
	}
	return reply, nil
}
