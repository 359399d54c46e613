package doctor

import (
	"cmp"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/secret"
)

// firstStart refuses the mark of a new epoch at a party that has keys, in either place that the party takes it from.
func (e *exam) firstStart(cfg *config.Party, self *secret.Party) {
	for _, mark := range []string{secret.FirstStartPath(cfg.Secret), filepath.Join(cfg.DataDir, string(store.FirstStart))} {
		info, _ := os.Lstat(mark)
		if info != nil && store.Founded(os.DirFS(cfg.DataDir), self, cfg.Cell) {
			e.add(Fail, "first start", mark+" says that the cluster is new, but the party has keys",
				"delete it, and the copy that it came from: on empty disks it would let labels get second keys")
		}
	}
}

func (e *exam) keyObstacles(o status.KeyObstacles) {
	if why := cmp.Or(o.Refuses, o.Unsure); why != "" {
		e.add(Warn, "making keys", why, "see docs/runbook.md#cannot-create-keys")
	}
}
