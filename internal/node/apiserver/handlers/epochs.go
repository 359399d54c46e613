package handlers

import (
	"cmp"
	"context"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// published is the manifest in force, and its text for clients.
type published struct {
	*manifest.Manifest
	reply   *pb.Manifest
	earlier map[ident.Client]*manifest.Manifest // the living epoch of each old operator
}

// keysOf is the epoch that answers a client's calls about keys. An old operator is a stranger to the
// successor, and must be able to name a key until its own epoch is retired.
func (p *published) keysOf(client ident.Client) *manifest.Manifest {
	return cmp.Or(p.earlier[client], p.Manifest)
}

// SetManifest takes a later revision or a successor.
func (a *API) SetManifest(m *manifest.Manifest) {
	earlier := map[ident.Client]*manifest.Manifest{}
	for _, epoch := range m.Living()[1:] {
		for _, operator := range secret.Observers(epoch) {
			earlier[operator] = epoch
		}
	}
	a.manifest.Store(&published{m, &pb.Manifest{Text: string(m.Bytes())}, earlier})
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
