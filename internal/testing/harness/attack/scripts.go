package attack

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/harness/arena"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/testing/rig"
)

const (
	// Three uses of a nonce give a key share away. The fourth is to spare.
	lives = 4
	// perLife signatures use up more than half of a reserve.
	perLife = 900
	// contests is how many batches memory clones are to fight over.
	contests = 150
)

// ErrSlander means that a party was blamed that told no lie.
var ErrSlander = errors.New("an honest party was named as a liar")

func atLeast(n int) func(int) bool { return func(signed int) bool { return signed >= n } }

// signWith signs through a new coordinator that reaches only this victim and
// parties 2 to 4, so that every signature takes one of the victim's nonces.
func signWith(ctx context.Context, a *arena.Arena, n int, victims ...*arena.Party) error {
	coordinators := make([]*arena.Coordinator, len(victims))
	for i, victim := range victims {
		c, err := a.Coordinator(i+1, victim, a.Parties[2], a.Parties[3], a.Parties[4])
		if err != nil {
			return err
		}
		defer c.Stop()
		coordinators[i] = c
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range coordinators {
		group.Go(func() error { return a.Sign(ctx, c, atLeast(n)) })
	}
	return group.Wait()
}

// rollBack signs, puts the parties' disks back, and signs again, several times.
// The victim is the first of them.
func rollBack(ctx context.Context, a *arena.Arena, parties []*arena.Party) error {
	victim := parties[0]
	if err := a.AwaitReserve(ctx, victim); err != nil {
		return err
	}
	draw, err := a.OldestChunk(ctx)
	if err != nil {
		return err
	}
	snapshots, err := a.Snapshot(parties...)
	if err != nil {
		return err
	}
	for life := 1; ; life++ {
		if err := signWith(ctx, a, perLife, victim); err != nil || life == lives {
			return err
		}
		for _, p := range parties {
			p.Kill()
		}
		for i, p := range parties {
			err = errors.Join(err, p.Restore(snapshots[i]))
		}
		if err := errors.Join(err, a.Start(parties[1:]...), a.Insist(ctx, draw), a.Start(victim)); err != nil {
			return err
		}
	}
}

func restoreOne(ctx context.Context, a *arena.Arena) error {
	return rollBack(ctx, a, a.Everyone()[:1])
}

func restoreAll(ctx context.Context, a *arena.Arena) error { return rollBack(ctx, a, a.Everyone()) }

// forks races them in pairs, since peers share lanes with two at most.
func forks(ctx context.Context, a *arena.Arena) error {
	victim := a.Parties[arena.Victim]
	if err := a.AwaitReserve(ctx, victim); err != nil {
		return err
	}
	snapshots, err := a.Snapshot(victim)
	victim.Kill()
	for range lives / 2 {
		if err == nil {
			err = race(ctx, a, snapshots[0])
		}
	}
	return err
}

func race(ctx context.Context, a *arena.Arena, from *rig.Snapshot) error {
	one, oneErr := a.Fork(a.Parties[arena.Victim], from)
	other, otherErr := a.Fork(a.Parties[arena.Victim], from)
	if err := errors.Join(oneErr, otherErr); err != nil {
		return err
	}
	if err := a.Start(one, other); err != nil {
		return err
	}
	defer one.Kill()
	defer other.Kill()
	return signWith(ctx, a, perLife, one, other)
}

// cheatClones puts a dishonest coordinator in front of three memory clones of the
// victim, once they have signed as one.
func cheatClones(ctx context.Context, a *arena.Arena, cheat hostile.CoordinatorConfig, enough func(arena.Counts) bool) error {
	victim := a.Parties[arena.Victim]
	clones, err := a.Clone(victim, 3)
	if err != nil {
		return err
	}
	if err := signWith(ctx, a, 100, victim); err != nil {
		return err
	}
	if err := clones.Split(ctx); err != nil {
		return err
	}
	cheat.Victims = ident.PartySet(0).With(arena.Victim)
	c, err := a.Cheat(cheat, a.Everyone()[:4]...)
	if err != nil {
		return err
	}
	defer c.Stop()
	return a.Sign(ctx, c, func(int) bool { return enough(a.Record.Counts()) })
}

// equivocate is the worst that the threat model allows: in the lane of the cloned
// party, two others vouch for anything, and only one witness is sound.
func equivocate(ctx context.Context, a *arena.Arena) error {
	if err := a.Break(hostile.GrantAll, 1, a.Parties[2], a.Parties[3]); err != nil {
		return err
	}
	return cheatClones(ctx, a, hostile.CoordinatorConfig{Tricks: hostile.Equivocate, Rate: 1},
		func(c arena.Counts) bool { return c.Contested >= contests })
}

func allTricks(ctx context.Context, a *arena.Arena) error {
	return cheatClones(ctx, a, hostile.CoordinatorConfig{Tricks: hostile.AllTricks, Rate: 0.2},
		func(c arena.Counts) bool { return c.Contested >= contests && c.Denied+c.Unapproved >= 20 })
}

// liars first leaves a coordinator no lane without each liar in turn, until it
// has named that one. Then it lets one choose among all seven.
func liars(ctx context.Context, a *arena.Arena) error {
	honest, broken := a.Everyone()[:4], a.Everyone()[4:]
	var guilty ident.PartySet
	for _, p := range broken {
		guilty = guilty.With(p.Number())
	}
	if err := a.Break(hostile.AllLies, 0.2, broken...); err != nil {
		return err
	}
	for _, liar := range broken {
		if err := amongLiars(ctx, a, guilty, []*arena.Party{honest[0], honest[1], honest[2], liar}, func(c *arena.Coordinator) error {
			return a.Sign(ctx, c, func(signed int) bool {
				named, _ := c.Named(ctx) // it is asked again
				return signed >= 100 && named.Has(liar.Number())
			})
		}); err != nil {
			return fmt.Errorf("with liar %d in the only lane: %w", liar.Number(), err)
		}
	}
	return amongLiars(ctx, a, guilty, a.Everyone(), func(c *arena.Coordinator) error {
		var keyErr error
		err := arena.Await(ctx, "a bad dealing to be refused", func() bool {
			keyErr = a.TryKey(ctx, c)
			return keyErr != nil || a.Record.Counts().Accused != 0
		})
		return errors.Join(err, keyErr, a.Sign(ctx, c, atLeast(2*perLife)))
	})
}

// amongLiars uses a new coordinator, and checks that only the guilty were blamed.
func amongLiars(ctx context.Context, a *arena.Arena, guilty ident.PartySet, reached []*arena.Party, use func(*arena.Coordinator) error) error {
	c, err := a.Coordinator(1, reached...)
	if err != nil {
		return err
	}
	defer c.Stop()
	if err := use(c); err != nil {
		return err
	}
	named, err := c.Named(ctx)
	if slandered := (named | a.Record.Counts().Accused) &^ guilty; slandered != 0 {
		return fmt.Errorf("%w: %v", ErrSlander, slandered)
	}
	return err
}
