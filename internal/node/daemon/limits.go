package daemon

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"syscall"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/host/rawconn"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/config"
)

// keptDescriptors are for links to parties (42 for each cell, and some hundreds if UDP is shut), files and the admin listener.
const keptDescriptors = 1024

// coordinatorLimits sizes a coordinator, and its configuration, to the machine.
func coordinatorLimits(cfg *config.Node) (limits apiserver.Limits, err error) {
	if err := FitCoordinator(cfg); err != nil {
		return limits, err
	}
	limits.Memory = int64(cfg.Memory)
	most := descriptors()
	rawconn.Reserve(most)
	limits.Connections = most - min(most/2, keptDescriptors)
	return limits, nil
}

// descriptors is how many this process may have. The runtime has raised that as far as it goes.
func descriptors() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for a bad argument
	return int(min(files.Cur, 1<<30))
}

// garbage is how far the heap may grow between collections: by so many bytes, or by leastPercent if that is more.
type garbage struct{ bytes, leastPercent int }

// bound lowers the collector's percentage as the heap grows. The high one
// that suits a small heap would make gigabytes of ten thousand connections.
func (g garbage) bound(ctx context.Context) {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	const most = 400 // per cent
	last := most
	debug.SetGCPercent(last)
	for range loop.Beats(ctx, 2*host.Phase) {
		metrics.Read(sizes)
		live := int(sizes[0].Value.Uint64()+sizes[1].Value.Uint64()) + 1
		// Setting it stops the world, so it moves in steps.
		if next := min(max(100*g.bytes/live/25*25, g.leastPercent), most); next != last {
			debug.SetGCPercent(next)
			last = next
		}
	}
}
