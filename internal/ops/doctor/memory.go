package doctor

import "keelway.example/oncesig/internal/node/config"

// memory reports what a node would keep within, if it were started in doctor's own cgroup.
func (e *exam) memory(cfg *config.Node, fit func() error) {
	configured := cfg.Memory
	if err := fit(); err != nil {
		e.fail("memory", err)
		return
	}
	detail := "the node keeps within " + size(int64(cfg.Memory))
	if cfg.Memory < configured {
		e.add(Warn, "memory", detail+", which is all that its cgroup or machine allows", "raise that limit, or lower memory")
	} else {
		e.add(OK, "memory", detail, "")
	}
}
