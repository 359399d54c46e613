package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"keelway.example/oncesig/internal/node/config"
)

// Machine finds how much memory this process may use.
func Machine() (config.Machine, error) {
	total, err := memlimit.FromSystem()
	if err != nil {
		return config.Machine{}, fmt.Errorf("the machine's memory is unknown: %w", err)
	}
	hard, _ := memlimit.FromCgroup() // zero where there is no cgroup, or no limit
	return config.Machine{Total: config.Size(total), Cgroup: config.Size(lesserLimit(hard, softLimit(procfs.DefaultMountPoint)))}, nil
}

// FitParty sizes a party to this machine.
func FitParty(cfg *config.Party) error {
	m, err := Machine()
	if err != nil {
		return err
	}
	return m.FitParty(cfg)
}

// FitCoordinator sizes a coordinator to this machine.
func FitCoordinator(cfg *config.Node) error {
	m, err := Machine()
	if err != nil {
		return err
	}
	return m.FitCoordinator(cfg)
}

// lesserLimit takes zero for no limit.
func lesserLimit(a, b uint64) uint64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// softLimit is the least memory.high of this process's cgroup and those above it, or zero. The
// kernel all but stops a process that is past it. Package memlimit reads only memory.max.
func softLimit(proc string) (limit uint64) {
	fs, err := procfs.NewFS(proc)
	if err != nil {
		return 0
	}
	self, err := fs.Self()
	if err != nil {
		return 0
	}
	groups, _ := self.Cgroups() // what cannot be read shows no limit
	mounts, _ := self.MountInfo()
	for _, group := range groups {
		for _, mount := range mounts {
			dir, err := filepath.Rel(mount.Root, group.Path)
			if group.HierarchyID != 0 || mount.FSType != "cgroup2" || err != nil || !filepath.IsLocal(dir) {
				continue
			}
			for last := ""; dir != last; dir, last = filepath.Dir(dir), dir {
				text, _ := os.ReadFile(filepath.Join(mount.MountPoint, dir, "memory.high"))
				high, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 62) // "max" is zero
				limit = lesserLimit(limit, high)
			}
		}
	}
	return limit
}
