package e2e

import (
	"errors"
	"os"
	"testing"

	"keelway.example/oncesig/internal/node/config"
)

func TestACoordinatorThatRestartsBeforeItsSuccessorCanSignGoesOn(t *testing.T) {
	c := start(t, twoOfThree(1)).separate()
	next, n := c.successor(twoOfThree(1)), c.Coordinators[0]
	var cfg config.Coordinator
	c.Must(config.Load(n.Config, &cfg))
	awaitNote := func(there bool) {
		c.Await(func() error {
			if _, err := os.Stat(cfg.KeysNote() + ".waiting"); (err == nil) != there {
				return errors.New("the coordinator has not noted which epoch signs")
			}
			return nil
		})
	}
	c.handOver(next)
	next.Kill(next.Parties...)
	c.MoveTo(next.Cluster, n)
	awaitNote(true)
	for range 2 {
		c.Kill(n)
		c.Start(n)
		c.AwaitReady(n)
		c.signsAlike(c.newID(c.Client(n)), c.Keys[0], c.Client(n))
	}
	next.Start(next.Parties...)
	next.awaitMove(c.Client(n))
	awaitNote(false)
}
