package disk

import "sync/atomic"

var syncs atomic.Uint64

// Syncs is how often this process has synced a file or a directory.
func Syncs() uint64 { return syncs.Load() }
