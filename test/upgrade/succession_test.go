package upgrade

import (
	"testing"

	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest"
)

func TestARecordedClusterCanHaveASuccessor(t *testing.T) {
	forEachRecording(t, func(r *recording) {
		r.startAll()
		r.Kill(r.Parties[:3]...)
		next := r.Successor(testcluster.Options{})
		_, err := r.HandOver(next, "--gone", "1,2,3", "--timeout", testcluster.Patience.String())
		r.Must(err)
		r.Kill(r.Nodes()...)
		r.Must(next.Cluster.Revise(func(m *manifest.Contents) { m.Retired = true }))
		r.MoveTo(next, r.Coordinators...)
		r.Start(r.Coordinators...)
		r.AwaitReady(r.Coordinators...)
		r.everyKeySigns(r.Client())
	})
}
