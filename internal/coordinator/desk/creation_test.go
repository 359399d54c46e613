package desk

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func deskWithin(t *testing.T, memory int64, threshold, parties int) *Desk {
	c, err := fixture.New(rand.Reader, threshold, parties, 1, frost.FROST3)
	if err != nil {
		t.Fatal(err)
	}
	d := New(hosttest.New(1), c.Manifest, 0)
	for p := range d.cluster.Everyone().All() {
		d.links = append(d.links, ident.Peer{Party: p})
	}
	d.Fit(memory)
	return d
}

func largestOrder(call int) (r service.CreateKeys) {
	r.Group = service.DefaultGroup
	for i := range service.MaxLabels {
		r.Labels = append(r.Labels, fmt.Sprint(call, "-", i))
	}
	return r
}

// Each run's dealings are copied for every link, and the buffers that hold them may be twice as large.
func TestKeysAreMadeWithinTheCoordinatorsMemory(t *testing.T) {
	for _, memory := range []int64{192 << 20, 512 << 20, 64 << 30} {
		d := deskWithin(t, memory, 4, 7)
		for call := range 300 {
			d.Create(largestOrder(call), service.Approval{}, func(service.Created, *service.Refusal) {})
		}
		dealings := 2 * 7 * 7 * dkg.BytesPerKey(d.cluster) * d.keysInFlight()
		if labels := 2 * ident.MaxName * d.ordering.Used(); len(d.running) == 0 || int64(dealings+labels) > memory*3/8 {
			t.Errorf("of %d MiB, %d runs may take %d and the labels %d", memory>>20, len(d.running), dealings>>20, labels>>20)
		}
	}
}

func TestTheLeastMemoryHasRoomForTheLargestRun(t *testing.T) {
	d := deskWithin(t, 192<<20, ident.MaxParties-1, ident.MaxParties)
	for call := range 16 { // as the SDK makes at once
		d.Create(largestOrder(call), service.Approval{Unproven: true}, func(_ service.Created, refusal *service.Refusal) { t.Error(refusal) })
	}
	if len(d.running) != 1 {
		t.Errorf("%d runs have begun", len(d.running))
	}
}
