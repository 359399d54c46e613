package stage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// Done is a fault, or its undoing, as it was carried out.
type Done struct {
	What     string  `json:"what"`
	Undo     bool    `json:"undo,omitempty"`
	Planned  float64 `json:"planned_s"`
	Finished float64 `json:"finished_s"`
	Lost     int64   `json:"unsynced_bytes_lost,omitempty"`
	// Withheld is the seconds of stalls that a node had on average. A busy machine lengthens them.
	Withheld float64 `json:"withheld_s,omitempty"`
}

// event is one entry of the timeline while it is being carried out.
type event struct {
	workload.Event
	pending sync.WaitGroup
	lost    atomic.Int64
	// withheld is the stalls of so many nodes, added up.
	withheld atomic.Int64
	nodes    int
}

// Play carries out the workload's faults, with time zero at the given moment.
// Each node does its part in order, so a slow copy delays only that node.
func (s *Stage) Play(ctx context.Context, zero time.Time) {
	s.mu.Lock()
	s.zero = zero
	s.mu.Unlock()
	for _, n := range s.originals {
		// pool_start describes time zero, not a restart.
		if err := n.Edit(func(cfg *config.Party) { cfg.PoolStart = 0 }, nil); err != nil {
			s.trouble(err)
		}
	}
	for _, next := range s.cfg.Workload.Timeline() {
		select {
		case <-time.After(time.Until(zero.Add(next.Time))):
		case <-ctx.Done():
			return
		}
		e := &event{Event: next}
		s.dispatch(ctx, e)
		s.busy.Go(func() {
			e.pending.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			withheld := time.Duration(e.withheld.Load()).Seconds() / float64(max(e.nodes, 1))
			s.done = append(s.done, Done{e.String(), e.Undo, e.Time.Seconds(), time.Since(zero).Seconds(), e.lost.Load(), withheld})
		})
	}
}

// queue runs an operation after the node's earlier ones.
func (s *Stage) queue(e *event, n *node, operation func() error) {
	before, after := n.last, make(chan struct{})
	n.last = after
	e.pending.Go(func() {
		defer close(after)
		if before != nil {
			<-before
		}
		if err := operation(); err != nil {
			s.trouble(fmt.Errorf("%v at %v, on %s: %w", e.Fault, e.Time, n.Name, err))
		}
	})
}

func (s *Stage) dispatch(ctx context.Context, e *event) {
	hit := slices.DeleteFunc(slices.Clone(s.originals), func(n *node) bool {
		return !e.On.Has(n.end.Node) || e.Cell != nil && int(n.Peer.Cell) != *e.Cell
	})
	switch {
	case e.Do == workload.Pester: // callers play it, and not hosts
	case e.Do == workload.WithholdCPU && e.Undo: // it ends by itself
	case e.Do == workload.WithholdCPU:
		for _, n := range hit {
			e.pending.Go(func() { s.withhold(ctx, e, n) })
		}
		e.nodes = len(hit)
	case e.Do.OnLinks() && e.Undo:
		s.net.Lift(e.Occurrence)
	case e.Do.OnLinks():
		s.net.Impose(e.Occurrence)
	case e.Do == workload.Snapshot:
		s.snapshot(e, hit, s.label(e.As))
	case e.Do == workload.Fork && e.Undo:
		s.unfork(e)
	case e.Do == workload.Fork:
		s.fork(e, hit)
	default:
		for _, n := range hit {
			s.queue(e, n, func() error { return s.strike(e, n) })
		}
	}
}

// strike does what concerns one node alone.
func (s *Stage) strike(e *event, n *node) error {
	switch {
	case e.Do == workload.Clone:
		return s.clone(n, e.Undo)
	case e.Do == workload.Pause:
		s.pause(n, !e.Undo)
	case e.Do == workload.SlowDisk && n.Disk == nil:
	case e.Do == workload.SlowDisk && e.Undo:
		n.Disk.AddSyncDelay(-e.Sync.Duration())
	case e.Do == workload.SlowDisk:
		n.Disk.AddSyncDelay(e.Sync.Duration())
	case e.Undo:
		return s.start(n)
	default:
		s.kill(n)
		return s.damage(e, n)
	}
	return nil
}

// withhold stalls whichever process a node has, for as long as the fault lasts. The seed decides when.
func (s *Stage) withhold(ctx context.Context, e *event, n *node) {
	w := s.cfg.Workload
	end := w.Duration.Duration()
	if e.For != nil {
		end = min(end, e.Start+e.For.Duration())
	}
	random := rand.New(rand.NewPCG(uint64(w.Seed)+uint64(e.Start), uint64(slices.Index(s.originals, n))))
	for at := e.Start; ctx.Err() == nil; {
		run, stall := workload.NextStall(random, e.Share, e.Stall.Duration())
		if at += run; at >= end {
			return
		}
		time.Sleep(time.Until(s.zero.Add(at)))
		if p := n.Running(); p != nil {
			e.withheld.Add(int64(p.Stall(min(stall, end-at))))
		}
		at += stall
	}
}

// damage does to a dead node's disk what its fault says. Coordinators have none.
func (s *Stage) damage(e *event, n *node) error {
	switch {
	case n.Disk == nil:
	case e.Do == workload.Restore:
		return errors.Join(s.discard(n), n.Disk.Restore(n.snapshots[e.From]))
	case e.Do == workload.Wipe:
		return errors.Join(s.discard(n), n.Disk.Wipe())
	case e.LoseUnsynced:
		lost, err := n.Disk.LoseUnsynced()
		e.lost.Add(lost)
		return err
	}
	return nil
}

func (s *Stage) label(as string) func(*node, *rig.Snapshot) {
	return func(n *node, snapshot *rig.Snapshot) {
		if n.snapshots == nil {
			n.snapshots = map[string]*rig.Snapshot{}
		}
		if old := n.snapshots[as]; old != nil {
			s.drop(old)
		}
		n.snapshots[as] = snapshot
	}
}

// snapshot saves the nodes' disks at one instant: none thaws until all are frozen.
func (s *Stage) snapshot(e *event, nodes []*node, taken func(*node, *rig.Snapshot)) {
	var free, frozen sync.WaitGroup
	for _, n := range nodes {
		if n.Disk != nil {
			free.Add(1)
			frozen.Add(1)
		}
	}
	for _, n := range nodes {
		if n.Disk == nil {
			continue
		}
		s.queue(e, n, func() error {
			free.Done()
			free.Wait()
			release := rig.Hold(n.Node)
			frozen.Done()
			snapshot, err := n.Disk.Snapshot(s.newPath(n.DataDir + "-snapshot"))
			frozen.Wait()
			release()
			taken(n, snapshot)
			return err
		})
	}
}

// fork starts the clones together, once all their disks are ready.
func (s *Stage) fork(e *event, nodes []*node) {
	var copied sync.WaitGroup
	sources, clones := map[*node]chan *rig.Snapshot{}, map[*node]*node{}
	for _, n := range nodes {
		clone, err := s.newClone(n, e.Occurrence)
		if err != nil {
			s.trouble(err)
			return
		}
		sources[n], clones[n] = make(chan *rig.Snapshot, 1), clone
		copied.Add(1)
	}
	if e.From == "" {
		s.snapshot(e, nodes, func(n *node, snapshot *rig.Snapshot) { sources[n] <- snapshot })
	}
	for _, n := range nodes {
		if e.From != "" && n.Disk != nil {
			// A snapshot of the snapshot outlives the reuse of its label.
			s.queue(e, n, func() error {
				own, err := n.snapshots[e.From].Link(s.newPath(n.DataDir + "-snapshot"))
				sources[n] <- own
				return err
			})
		}
		clone := clones[n]
		s.queue(e, clone, func() (err error) {
			if n.Disk != nil {
				source := <-sources[n]
				err = clone.Disk.CopyFrom(source)
				s.drop(source)
			}
			copied.Done()
			copied.Wait()
			s.net.AddClone(clone.end)
			return errors.Join(err, s.start(clone))
		})
	}
}

func (s *Stage) unfork(e *event) {
	for _, clone := range s.clones[e.Occurrence] {
		s.queue(e, clone, func() error {
			s.kill(clone)
			s.net.RemoveClone(clone.end)
			s.cfg.Scratch.Release(clone.Address, clone.Admin)
			if clone.Disk == nil {
				return nil
			}
			return errors.Join(s.discard(clone), clone.Disk.Wipe())
		})
	}
}
