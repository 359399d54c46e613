package stage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"keelway.example/oncesig/internal/testing/harness/hosted"
)

// command starts a node. A party that is to be cloned spends its first life as twins.
func (s *Stage) command(n *node) ([]string, error) {
	clone := s.cfg.Workload.CloneOf(n.end.Node)
	if clone == nil || n.end.Fork != nil || n.Process() != nil {
		return n.Argv(s.cfg.Binary), nil
	}
	self, err := os.Executable()
	argv := []string{cmp.Or(s.cfg.Harness, self), "twins", "--config", n.Config}
	for _, coordinator := range clone.Serves {
		argv = append(argv, fmt.Sprint("--serves=", coordinator.Number))
	}
	return argv, err
}

// clone splits a party's twins. To undo that, it kills both and starts the product.
func (s *Stage) clone(n *node, undo bool) error {
	if undo {
		s.kill(n)
		return s.start(n)
	}
	p := n.Running()
	if p == nil {
		return errors.New("it is not running")
	}
	return syscall.Kill(p.PID(), hosted.SplitSignal)
}
