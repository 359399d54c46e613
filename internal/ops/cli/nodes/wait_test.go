package nodes

import (
	"errors"
	"io"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestAWaitOutlastsACoordinatorThatItHasOnceReached(t *testing.T) {
	away := errors.New("no answer")
	unsafe := &status.Cluster{Threshold: 3, Parties: 3}
	safe := &status.Cluster{Threshold: 2, Parties: 3}
	for name, c := range map[string]struct {
		answers []*status.Cluster
		want    error
	}{
		"it goes away":   {[]*status.Cluster{unsafe, nil, safe}, nil},
		"it never comes": {[]*status.Cluster{nil, safe}, away},
	} {
		fetch := func() (*status.Cluster, error) {
			answer := c.answers[0]
			c.answers = c.answers[1:]
			if answer == nil {
				return nil, away
			}
			return answer, nil
		}
		if err := (restart{}).await(t.Context(), fetch, io.Discard, time.Hour); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
