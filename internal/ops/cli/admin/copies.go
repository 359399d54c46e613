package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"keelway.example/oncesig/internal/trust/manifest"
)

// Operators sign copies of a draft apart, in a folder that nobody trusts. Whoever needs the result merges
// the copies for itself, and keeps it only under the ID that the operators confirmed to each other.

// mergeInto adds the signatures of the copies to m.
func mergeInto(m *manifest.Manifest, copies []string) error {
	for _, path := range copies {
		other, err := manifest.LoadDraft(path)
		if err != nil {
			return err
		}
		if err := m.Merge(other); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// gather returns the manifest that some copies make together, if it is complete and of the confirmed cluster.
func gather(copies []string, cluster string, retired bool) (*manifest.Manifest, error) {
	m, err := manifest.LoadDraft(copies[0])
	if err == nil {
		err = mergeInto(m, copies[1:])
	}
	if err != nil {
		return nil, err
	}
	return m, cmp.Or(confirmed(m, cluster), m.Complete(), retiring(m, retired))
}

func confirmed(m *manifest.Manifest, cluster string) error {
	if !names(cluster, m) {
		return fmt.Errorf("the manifest is of cluster %x, which is not the one that you confirmed; compare copies with the other operators", m.Cluster().ID)
	}
	return nil
}

func retiring(m *manifest.Manifest, must bool) error {
	if must && !m.Retired {
		return fmt.Errorf("revision %d retires no epoch; get the one that does", m.Revision)
	}
	return nil
}

// advance writes m to path, unless that would put an older manifest, or another cluster's, in the place of one there.
// Unfounded says why m may not be pinned, which matters only if no signed manifest is there yet.
func advance(path string, m *manifest.Manifest, unfounded error) error {
	held, err := manifest.Load(path)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, manifest.ErrUnsigned):
		err = unfounded
	case err != nil:
	case held.Cluster() != m.Cluster():
		err = cmp.Or(m.Follows(held), m.UpholdsAll(held))
	case held.Edition() == m.Edition():
		err = m.Merge(held)
	case held.Edition().Compare(m.Edition()) > 0:
		err = fmt.Errorf("it has revision %d, which outranks this revision %d", held.Revision, m.Revision)
	}
	if err != nil {
		return fmt.Errorf("%s is left as it was: %w", path, err)
	}
	return m.Save(path)
}

// publish writes a signed copy where others can write too. So it follows no link, and replaces nothing.
func publish(m *manifest.Manifest, path string) error {
	if there, err := manifest.LoadDraft(path); err == nil && bytes.Equal(there.Bytes(), m.Bytes()) {
		return nil
	}
	return m.Create(path)
}
