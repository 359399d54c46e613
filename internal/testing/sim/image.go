package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// maxCoordinators is the number of coordinators in a manifest, unless a test asks for another.
const maxCoordinators = 3

// shape is a kind of cluster.
type shape struct {
	t, n    int
	binding frost.Binding
}

func (s shape) String() string { return fmt.Sprintf("%d-of-%d %v", s.t, s.n, s.binding) }

// image is a cluster at rest, with two keys on its disks. It never changes, and
// every world of its shape starts from it.
type image struct {
	shape
	fixture      *fixture.Cluster
	cluster      ident.Cluster
	tagger       *approval.Tagger
	keys         []ident.Key
	verification map[ident.Key][]curve.Eighth
	files        [ident.MaxParties + 1]map[string][]byte
}

var images sync.Map // a func() (*image, error) for each shape and number of coordinators

func imageOf(s shape, coordinators int) (*image, error) {
	build, _ := images.LoadOrStore([2]any{s, coordinators}, sync.OnceValues(func() (*image, error) { return buildImage(s, coordinators) }))
	return build.(func() (*image, error))()
}

// buildImage makes the keys by simulating their generation.
func buildImage(s shape, coordinators int) (*image, error) {
	f, err := fixture.New(rand.NewChaCha8([32]byte{byte(s.t), byte(s.n)}), s.t, s.n, coordinators, s.binding)
	if err != nil {
		return nil, err
	}
	im := &image{shape: s, fixture: f, cluster: f.Manifest.Cluster(), tagger: approval.NewTagger(f.Client, f.Manifest)}
	w := newWorld(0, im)
	for p := range im.cluster.Everyone().All() {
		if err := store.FirstStart.Put(w.disks[p]); err != nil {
			return nil, err
		}
	}
	w.boot(1)
	w.create(w.coordinators()[0], "first", "second")
	if !w.runUntil(recovery, func() bool { return len(w.confirmed) == 2 }) {
		return nil, fmt.Errorf("%w: no keys were made for %v: %w", ErrStuck, s, w.verdict().Err)
	}
	w.run(500 * ms)
	for p := range im.cluster.Everyone().All() {
		im.files[p] = map[string][]byte{}
		for _, file := range w.disks[p].Files() {
			if strings.HasPrefix(file.Name, keysDir) {
				im.files[p][file.Name], _ = w.disks[p].Read(file.Name) // it was just listed
			}
		}
	}
	im.keys = w.confirmed
	im.verification, err = readVerification(keys.NewFiles(w.disks[1], f.Manifest, f.Parties[0], 0), f)
	return im, err
}

func readVerification(vault *store.Files, f *fixture.Cluster) (map[ident.Key][]curve.Eighth, error) {
	ids, err := vault.List()
	if err != nil {
		return nil, err
	}
	record, err := vault.Read(ids[0])
	if err != nil {
		return nil, err
	}
	member := keys.NewMember(f.Manifest, f.Parties[0])
	transcript, err := member.Parse(record.Transcript)
	if err != nil {
		return nil, err
	}
	opened, err := member.Open(transcript)
	verification := map[ident.Key][]curve.Eighth{}
	for i := 0; i < len(opened) && err == nil; i++ {
		verification[opened[i].ID], err = transcript.VerificationShares(i)
	}
	return verification, err
}
