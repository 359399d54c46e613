// Package arena is a small cluster of real processes for scripted attacks. Where
// package stage follows a timeline, a script here waits for each thing to have
// happened, so it takes the same course on a slow machine as on a fast one.
package arena

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/hosted"
	"keelway.example/oncesig/internal/testing/harness/keyring"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/rig"
)

// A small pool, so that a few hundred signatures reach deep into the reserve.
const (
	pool         = 2048
	blockSize    = 16
	keyCount     = 3
	coordinators = 2
)

// Victim is the party whose key shares the scripts go after.
const Victim ident.Party = 1

// patience bounds every wait of a script.
const patience = 2 * time.Minute

// Binaries are the programs that an arena starts.
type Binaries struct{ Product, Harness, Unprotected string }

// Config describes an arena.
type Config struct {
	Binaries
	// Without, unless empty, runs every party unprotected.
	Without hosted.Protection
	Binding frost.Binding // zero means the default
	Keep    string        // a new directory to work in and leave behind
}

// Arena is seven parties, their hosts, and a record of all their traffic. Only
// Sign may be called from several goroutines.
type Arena struct {
	Parties [ident.MaxParties + 1]*Party // by number
	Record  *Record

	cfg      Config
	layout   *dev.Layout
	hosts    *rig.Hosts
	user     *load.Client
	keys     []client.KeyID
	fail     context.CancelCauseFunc
	cleanups []func()
	scratch  *rig.Scratch
	nowhere  string // a reserved address at which nothing listens
	serial   int
}

// Run sets a cluster up with keys and full pools, runs the script, ends every
// process, and returns the record. The script's context ends if a node crashes.
func Run(ctx context.Context, cfg Config, script func(context.Context, *Arena) error) (_ *Record, err error) {
	scratch, err := rig.NewScratch(cfg.Keep)
	if err != nil {
		return nil, err
	}
	a := &Arena{cfg: cfg, scratch: scratch}
	ctx, a.fail = context.WithCancelCause(ctx)
	defer func() {
		if a.hosts != nil {
			a.hosts.Close()
		}
		for _, cleanup := range slices.Backward(a.cleanups) {
			cleanup()
		}
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		a.fail(nil)
		err = errors.Join(err, scratch.Close())
	}()
	if err := a.layOut(scratch.Dir); err != nil {
		return nil, err
	}
	if err := a.boot(ctx); err != nil {
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	return a.Record, script(ctx, a)
}

// onClose arranges for f to run at the end, and returns a way to run it sooner.
func (a *Arena) onClose(f func()) func() {
	once := sync.OnceFunc(f)
	a.cleanups = append(a.cleanups, once)
	return once
}

// address ends the script if there is none left.
func (a *Arena) address() string {
	address, err := a.scratch.Address()
	if err != nil {
		a.fail(err)
	}
	return address
}

func (a *Arena) newPath(prefix string) string {
	a.serial++
	return fmt.Sprintf("%s-%d", prefix, a.serial)
}

func (a *Arena) layOut(dir string) (err error) {
	a.nowhere = a.address()
	a.hosts, err = rig.LayOut(dir, dev.Plan{
		Coordinators: coordinators, Binding: a.cfg.Binding,
		Party: func(_ *dev.Node, cfg *config.Party) {
			cfg.Pool, cfg.BlockSize, cfg.Cores = pool, blockSize, 1
		},
		Coordinator: func(_ *dev.Node, cfg *config.Coordinator) {
			cfg.Client, cfg.TokenFile, cfg.Cores = "", "", 1
		},
	}, a.scratch.Address, a.fail)
	if err != nil {
		return err
	}
	a.layout = a.hosts.Layout
	a.Record = newRecord(a.layout.Cluster.Manifest)
	for _, n := range a.layout.Parties {
		node, err := a.hosts.Of(n)
		if err != nil {
			return err
		}
		if a.Parties[n.Peer.Party], err = a.install(node); err != nil {
			return err
		}
	}
	a.user, err = load.LoadClient(a.layout.ManifestPath(), a.layout.ClientPath(), nil)
	return err
}

// Everyone lists the original parties.
func (a *Arena) Everyone() []*Party { return slices.Clone(a.Parties[1 : len(a.layout.Parties)+1]) }

func (a *Arena) boot(ctx context.Context) error {
	if err := a.Start(a.Everyone()...); err != nil {
		return err
	}
	c, err := a.Coordinator(1, a.Everyone()...)
	if err != nil {
		return err
	}
	defer c.Stop()
	if err := dev.AwaitReady(ctx, patience, a.layout.Parties...); err != nil {
		return err
	}
	if a.keys, err = a.user.Keys(ctx, []load.Coordinator{{URL: c.node.URL()}}, keyCount); err != nil {
		return err
	}
	if err := a.awaitStatus(ctx, a.Parties[1], "the keys", func(s *status.Party) bool { return s.Keys == keyCount }); err != nil {
		return err
	}
	return a.learnKeys()
}

// learnKeys reads the verification shares, against which a theft is checked.
func (a *Arena) learnKeys() error {
	first := a.Parties[1].node
	transcripts, err := keyring.Transcripts(a.layout.Cluster, first.Peer, first.DataDir, keyCount)
	if err != nil {
		return err
	}
	commitments, err := keyring.CommitmentsOf(a.cfg.Binding.Curve(), transcripts)
	if err == nil {
		a.Record.watch.SetPublic(commitments.PublicShares())
	}
	return err
}

// AwaitReserve returns once the party's pool is full, and its reserve is on its
// disk with six witnesses.
func (a *Arena) AwaitReserve(ctx context.Context, p *Party) error {
	return a.awaitStatus(ctx, p, "a full reserve", func(s *status.Party) bool {
		return s.PoolFull && s.Reserve.Whole && s.Reserve.Nonces > pool/2
	})
}

func (a *Arena) awaitStatus(ctx context.Context, p *Party, what string, reached func(*status.Party) bool) error {
	return Await(ctx, p.node.Name+" to have "+what, func() bool {
		s, err := meter.Status(ctx, p.node.Admin)
		return err == nil && reached(&s)
	})
}

// Await calls reached, with short pauses, until it reports true.
func Await(ctx context.Context, what string, reached func() bool) error {
	for deadline := time.Now().Add(patience); !reached(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v in vain for %s", patience, what)
		}
	}
	return nil
}
