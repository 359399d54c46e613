package oncall

import (
	"context"
	"encoding/json"
	"fmt"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

// Fetch asks a coordinator how the cluster is.
func Fetch(ctx context.Context, c *client.Client) (*status.Cluster, error) {
	text, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var cluster status.Cluster
	if err := json.Unmarshal(text, &cluster); err != nil {
		return nil, fmt.Errorf("the coordinator's status: %w", err)
	}
	if len(cluster.Cells) == 0 || cluster.Parties < 1 || cluster.Parties > ident.MaxParties {
		return nil, fmt.Errorf("the coordinator's status has %d cells of %d parties", len(cluster.Cells), cluster.Parties)
	}
	return &cluster, nil
}
