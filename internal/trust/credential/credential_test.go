package credential_test

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var (
	cluster = fixture.Seeded(1)
	id      = cluster.Manifest.Cluster().ID
	maker   = credential.NewMaker(cluster.Manifest, approval.NewTagger(cluster.Client, cluster.Manifest))
	noon    = time.Unix(1_800_000_000, 0)
)

func made(at time.Time) string {
	return strings.TrimPrefix(maker.Header(credential.GetStamp, at), credential.Scheme+" ")
}

func valid(coordinator int, text string) (credential.Claim, bool) {
	own := cluster.Coordinators[coordinator]
	claim, err := credential.Parse(id, own.Number, text)
	if err != nil {
		return claim, false
	}
	key, err := approval.Accept(id, own.Approval(), claim.Client)
	return claim, err == nil && claim.Valid(key)
}

func TestACredentialIsHonouredOnceAtEachCoordinator(t *testing.T) {
	text := made(noon)
	for i := range cluster.Coordinators {
		var ledger credential.Ledger
		claim, ok := valid(i, text)
		if !ok || !ledger.First(&claim, false, noon.Add(-credential.Skew)) {
			t.Fatalf("coordinator %d does not honour it", i+1)
		}
		for later := -credential.Skew; later < 3*credential.Skew; later += 500 * time.Millisecond {
			other, _ := valid(i, made(noon.Add(later).Truncate(time.Second)))
			if !ledger.First(&other, false, noon.Add(later)) || ledger.First(&claim, false, noon.Add(later)) {
				t.Fatalf("after %v a new credential is not honoured, or the old one is", later)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(made(noon))
	f.Add(strings.Repeat("0", 96))
	f.Fuzz(func(t *testing.T, text string) {
		if claim, ok := valid(0, text); ok && (*claim.Subject != credential.GetStamp || !claim.Made.Equal(noon)) {
			t.Errorf("%q passes for another claim", text)
		}
	})
}
