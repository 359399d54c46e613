package upgrade

import (
	"errors"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAReleasesPolicyNeedsNoApproverUntilItNamesOne(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		api, second := r.startAll(), fixture.Seeded(200).Client
		r.everyKeySigns(api)
		r.Must(errors.Join(second.Save(r.path("risk.secret")), second.Public().Save(r.path("risk.card")), r.Cluster.Cluster.Client.Public().Save(r.path("dev.card"))))
		for _, n := range r.Parties {
			p := n.Peer.Party
			r.prints("", "policy", "require-approver", fixture.ClientName, r.path("risk.card"), "*",
				"--manifest", r.ManifestPath(), "--admin-key", r.AdminPath(p), "--policy", r.PolicyPath(p))
		}
		r.prints("", "policy", "await", "--manifest", r.ManifestPath(), "--admin-key", r.AdminPath(1),
			"--card", r.path("dev.card"), "--group", client.DefaultGroup, "--approver", r.path("risk.card"))
		own, err := client.LoadIdentity(r.ManifestPath(), r.path("risk.secret"))
		r.Must(err)
		approver, err := client.NewApprover(own, r.Cluster.Cluster.Client.ID().String())
		r.Must(err)
		for _, key := range r.Keys {
			request := client.Request{Key: key.ID, Message: []byte("guarded")}
			request.ID, err = api.NewRequestID(r.t.Context(), "")
			r.Must(err)
			_, without := api.SignRequest(r.t.Context(), request)
			request.Approval, err = approver.Approve(request)
			r.Must(err)
			if _, with := api.SignRequest(r.t.Context(), request); !errors.Is(without, client.ErrDenied) || (with != nil) != (key.Label == disabledLabel) {
				r.t.Errorf("%s gives %v without an approval, and %v with one", key.Label, without, with)
			}
		}
	})
}
