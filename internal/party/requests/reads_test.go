package requests

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
)

func TestNoLargeMessageJoinsABacklog(t *testing.T) {
	c := newClerk(t)
	for path, room := range map[host.Path]bool{{}: true, {Unsent: 2 * maxUnsent}: false, {UnsentLarge: 2 * maxUnsent}: false} {
		c.host.Paths = map[ident.Peer]host.Path{first: path}
		if got := c.roomForLarge(first); got > 0 != room {
			t.Errorf("behind %+v there is room for %d", path, got)
		}
	}
}
