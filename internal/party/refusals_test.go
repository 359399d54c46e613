package party

import (
	"log/slog"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestAFloodOfOneRefusalHidesNoOther(t *testing.T) {
	var log strings.Builder
	r := refusals{log: slog.New(slog.NewTextHandler(&log, nil))}
	client, key := ident.Client{0xc1}, ident.Key{0xee}
	for range 1000 {
		r.Explain(policy.Unlisted, ident.Client{}, ident.Key{}, ident.RequestID{Name: "flood"})
	}
	r.Explain(policy.Disabled, client, key, ident.RequestID{Name: "needle"})
	r.nextSecond()
	r.Explain(policy.Unlisted, ident.Client{}, ident.Key{}, ident.RequestID{Name: "later"})
	for text, want := range map[string]int{
		".flood": explainedPerSecond, "count=990": 1, ".later": 1,
		".needle client=" + client.String() + " key=" + key.String() + ` cause="the key is disabled"`: 1,
	} {
		if got := strings.Count(log.String(), text); got != want {
			t.Errorf("%q appears %d times in\n%s", text, got, &log)
		}
	}
}
