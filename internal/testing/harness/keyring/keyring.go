// Package keyring reads keys off a party's disk, as only someone who holds every
// party's secret can. The harness needs them to know what to look for.
package keyring

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// The checkers know every key of a cluster that has up to maxKeys. Of a larger one they know
// a sample, since each key costs them a kilobyte. Finding a reused nonce needs no key.
const (
	maxKeys    = 1_000_000
	sampleKeys = 100_000
)

// Sample is the most keys that the checkers should know, for a workload of so many.
func Sample(keys int) int {
	if keys > maxKeys {
		return sampleKeys
	}
	return maxKeys + 1 // the nuisances have a key of their own
}

// Transcripts reads those in a party's data directory, until they have so many keys.
func Transcripts(c *fixture.Cluster, party ident.Peer, dir string, enough int) (transcripts []*dkg.Transcript, _ error) {
	roster := keys.NewRoster(c.Manifest)
	archive, err := store.OpenReader(os.DirFS(dir), c.Parties[party.Party-1], party.Cell)
	if err != nil {
		return nil, err
	}
	for run := range archive.Runs {
		if enough <= 0 {
			break
		}
		record, err := archive.Read(run.ID)
		if err != nil {
			return nil, err
		}
		t, err := roster.Parse(record.Transcript)
		if err != nil {
			return nil, err
		}
		transcripts = append(transcripts, t)
		enough -= len(t.Labels)
	}
	return transcripts, archive.Err()
}

// Commitments is the public side of some keys: for each in turn, the points of
// its polynomial's coefficients.
type Commitments struct {
	Curve  ec.Curve
	Keys   []curve.Encoded
	Points []curve.Eighth
}

// CommitmentsOf takes them out of transcripts.
func CommitmentsOf(on ec.Curve, transcripts []*dkg.Transcript) (*Commitments, error) {
	c := &Commitments{Curve: on}
	for _, t := range transcripts {
		ids, err := t.Keys()
		if err != nil {
			return nil, err
		}
		c.Keys = append(c.Keys, ids...)
		for i := range ids {
			for _, row := range t.Commitments {
				c.Points = append(c.Points, row[i])
			}
		}
	}
	return c, nil
}

// PublicShares gives the verification shares of the keys.
func (c *Commitments) PublicShares() solver.PublicShares {
	index := make(map[ident.Key]int, len(c.Keys))
	for i, key := range c.Keys {
		index[ident.Key(key)] = i
	}
	return func(u solver.Unknown) (curve.Eighth, bool) {
		var share [1]curve.Eighth
		i, known := index[u.Key]
		if !known {
			return share[0], false
		}
		t := len(c.Points) / len(c.Keys)
		err := c.Curve.Evaluate(share[:], slices.Collect(slices.Chunk(c.Points[i*t:][:t], 1)), uint8(u.Party))
		return share[0], err == nil
	}
}

var errNotTheKey = errors.New("the recovered shares do not add up to their key")

// Secrets returns every whole key and every party's share of it.
func Secrets(c *fixture.Cluster, transcripts []*dkg.Transcript) ([]leaks.Secret, error) {
	shape := c.Manifest.Cluster()
	openers := ident.PartySet(1)<<(shape.Threshold+1) - 2
	// weights[x][p] is how much of opener p's share is in the polynomial's value at x.
	weights := make([][]ec.Scalar, shape.Parties+1)
	var members []*dkg.Member
	for p := range openers.All() {
		members = append(members, keys.NewMember(c.Manifest, c.Parties[p-1]))
		for x := range weights {
			weights[x] = append(weights[x], solver.Lagrange(c.Manifest.Binding.Curve(), openers, p, ident.Party(x)))
		}
	}
	secrets := make([][]leaks.Secret, len(transcripts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, t := range transcripts {
		group.Go(func() (err error) {
			secrets[i], err = open(t, members, weights)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(secrets...), err
}

func open(t *dkg.Transcript, members []*dkg.Member, weights [][]ec.Scalar) (secrets []leaks.Secret, err error) {
	c := members[0].Curve
	opened := make([][]dkg.Key, len(members))
	for m, member := range members {
		if opened[m], err = member.Open(t); err != nil {
			return nil, fmt.Errorf("%v cannot open its shares: %w", member, err)
		}
	}
	for i := range t.Labels {
		for x, row := range weights {
			var value ec.Scalar
			for m, weight := range row {
				share := opened[m][i].Secret.Scalar(c)
				c.MultiplyAdd(&value, &weight, &share, &value)
			}
			secret := leaks.Secret{Bytes: c.Bytes(&value), Kind: leaks.KeyShare}
			if x == 0 {
				secret.Kind = leaks.WholeKey
				if i == 0 && !solver.Opens(c, value, opened[0][i].Point) {
					return nil, errNotTheKey
				}
			}
			secrets = append(secrets, secret)
		}
	}
	return secrets, nil
}
