package oncall

import (
	"context"
	"encoding/json"
	"errors"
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
	for _, epoch := range cluster.Epochs() {
		if epoch == nil || len(epoch.Cells) == 0 || epoch.Parties < 1 || epoch.Parties > ident.MaxParties {
			return nil, errors.New("the coordinator's status has an epoch with no cell, or with an impossible number of parties")
		}
	}
	return &cluster, nil
}
