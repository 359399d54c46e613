package daemon

import (
	"context"
	"fmt"
	"os"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// ownEpoch is the party's own revision in a manifest file, which may be a later epoch's.
func ownEpoch(file *manifest.Manifest, self *secret.Party) (*manifest.Manifest, error) {
	own, err := self.EpochIn(file)
	if err == nil && own != file && file.Retired && !file.Retires(own) {
		return nil, fmt.Errorf("%w: the manifest is a successor's, and does not stop this party: that takes a retirement "+
			"with the certificate of the handover's end, and the old parties' signatures", secret.ErrCluster)
	}
	return own, err
}

// toShow is what a party takes from its file. No file begins a handover.
func toShow(cfg *config.Party, setup party.Config, file, own *manifest.Manifest) *manifest.Manifest {
	if own == file || file.Retires(own) || knowsSuccessor(cfg, setup, file) {
		return file
	}
	return own
}

// knowsSuccessor reports whether a file is a revision of a successor that the party was shown before, so that taking it begins no handover.
func knowsSuccessor(cfg *config.Party, setup party.Config, file *manifest.Manifest) bool {
	stored := party.StoredManifests(os.DirFS(cfg.DataDir), setup.Secret, cfg.Cell)
	return file.Follows(setup.Manifest) == nil && slices.ContainsFunc(stored, func(m *manifest.Manifest) bool { return m.Cluster() == file.Cluster() })
}

// ownCell is where the party's cell listens. One that was removed is where the party last saw it listed,
// since it may have keys or results that no other cell has.
func ownCell(cfg *config.Party, setup party.Config) (*manifest.Cell, error) {
	if cell := setup.Manifest.Cell(cfg.Cell); cell != nil {
		return cell, nil
	}
	for _, m := range party.StoredManifests(os.DirFS(cfg.DataDir), setup.Secret, cfg.Cell) {
		if cell := m.Cell(cfg.Cell); cell != nil {
			return cell, nil
		}
	}
	return nil, fmt.Errorf("%s lists no cell %d; to start a cell that was removed, give it a manifest from before that", cfg.Manifest, cfg.Cell)
}

// followParty keeps the links to the manifest that the party has in force, which may have come from a peer.
func (p *partyDaemon) followParty(ctx context.Context) {
	follow := func() {
		m := ask(p.station, p.party.Manifest)
		if m == nil { // the process has stopped
			return
		}
		if p.follow(m); m.Cell(p.self.Cell) == nil {
			p.Log().Warn("this cell is retired: stop the party once its request IDs are no longer needed")
		}
	}
	follow()
	go func() {
		defer console.EndOnPanic()
		for {
			select {
			case <-ctx.Done():
				return
			case <-p.revised:
				follow()
			}
		}
	}()
}

// answerOperator takes a challenge, and gives the party's signed list of its files and then its manifests (rule 27).
func (p *partyDaemon) answerOperator(operator ident.Party, question []byte) (frames [][]byte) {
	challenge := question[:min(len(question), len(policy.Challenge{}))]
	switch rest := string(question[len(challenge):]); {
	case rest == policy.PassOver && operator == p.self.Party:
		marked := make(chan error, 1)
		p.Step(func() { p.party.PassOver(func(err error) { marked <- err }) })
		if err := <-marked; err != nil {
			p.Log().Error("cannot record that this epoch is passed over", "err", err)
			return nil
		}
	case rest != "" || len(challenge) != len(policy.Challenge{}):
		return nil
	}
	var revisions []*manifest.Manifest
	p.Step(func() {
		frames, revisions = [][]byte{p.party.Acknowledge(policy.Challenge(challenge))}, p.party.Revisions()
	})
	for _, m := range revisions {
		frames = append(frames, m.Bytes())
	}
	return frames
}

func (p *partyDaemon) noteRevised() {
	select {
	case p.revised <- struct{}{}:
	default:
	}
}

func (p *partyDaemon) watchers(cfg *config.Party, setup party.Config) []*watcher {
	current := setup.Policy
	adoptPolicy := func(text []byte) error {
		next, err := policy.ParseText(setup.Manifest, p.self.Party, text)
		if err != nil || next.Edition() == current.Edition() {
			return err
		}
		if next.Version() >= current.Version() { // the party raises an alarm for a rival
			p.Step(func() { p.party.SetPolicy(next) })
		}
		if next.Edition().Compare(current.Edition()) < 0 {
			return fmt.Errorf("%w: version %d is not later than %d", policy.ErrInvalid, next.Version(), current.Version())
		}
		current = next
		p.Log().Info("reloaded the policy", "version", next.Version())
		return nil
	}
	given := setup.Manifest
	adoptManifest := func(text []byte) error {
		file, err := manifest.Parse(text)
		if err != nil {
			return err
		}
		own, err := ownEpoch(file, setup.Secret)
		if err != nil && knowsSuccessor(cfg, setup, file) { // no coordinator may be left to show it
			p.Step(func() { p.party.SetManifest(file) })
			return fmt.Errorf("%w; the party has taken what it removes, so put this epoch's manifest back", err)
		}
		if err != nil {
			return err
		}
		shown := toShow(cfg, setup, file, own)
		p.Step(func() { p.party.SetManifest(shown) }) // even a losing revision may remove something
		if own != file || own.Edition() == given.Edition() {
			return nil
		}
		if err := checkLater(own, given); err != nil {
			return err
		}
		given = own
		logManifest(p.Log(), own)
		return nil
	}
	return []*watcher{{path: cfg.Manifest, apply: adoptManifest}, {path: cfg.Policy, apply: adoptPolicy}}
}
