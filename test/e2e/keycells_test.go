package e2e

import (
	"strings"
	"testing"
)

func TestNoRevisionLeavesTheKeysToACellThatHasNotCopiedThem(t *testing.T) {
	const why = "say that they have every key"
	c := start(t, twoOfThree(2))
	c.does("keys", "create", "a")
	first := c.Parties[:3]
	second := c.Parties[3:]

	// The second cell answers, from empty disks and with nobody to copy from.
	c.Kill(c.Parties...)
	for _, p := range second {
		c.Wipe(p)
	}
	c.Start(second...)
	for _, p := range second {
		c.awaitLog(p, "manifest_revision")
	}
	draft := c.drafts("--remove-cell", "0", "--offline")
	c.Await(func() error { return c.refusal(why, c.signing(1, draft)...) })

	// It is down.
	c.Kill(second...)
	c.Start(first...)
	c.Await(func() error { return c.refusal(why, c.signing(1, draft)...) })

	c.Start(second...)
	c.Await(func() error {
		_, err := c.Run(c.signing(1, draft)...)
		return err
	})
}

// refusal is an error until a command fails for that reason. The command must not succeed.
func (c *cluster) refusal(why string, args ...string) error {
	c.t.Helper()
	out, err := c.Run(args...)
	if err == nil {
		c.t.Fatalf("oncesig %q should fail with %q, and printed:\n%s", args, why, out)
	}
	if !strings.Contains(out, why) {
		return err
	}
	return nil
}
