package load

import (
	"slices"
	"testing"

	"keelway.example/oncesig/client"
)

const persisting = steady + `, "persists": true`

func TestACallerThatPersistsGoesRoundTheCoordinatorsUntilOneSigns(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		if l.number == 1 {
			a.Refusal = &client.Refusal{Code: client.ErrRetry}
		}
		return true
	}}
	r := c.run(t, persisting+`, "via": ["c1", "c2"]`, patient)
	if r.Retries == 0 || r.Retries != r.Refusals["retry"] || r.Windows[0].Total().InTime != r.Requests {
		t.Fatalf("got %+v", r)
	}
	for id, to := range c.sentTo {
		if !slices.Equal(to, []int{2}) && !slices.Equal(to, []int{1, 2}) {
			t.Fatalf("%s went to %v", id, to)
		}
	}
}

func TestACallerThatPersistsAsksTheNextCoordinatorAfterItsWait(t *testing.T) {
	var silenced client.RequestID
	c := &fakeCluster{answer: func(_ *fakeLink, r client.Request, _ *client.Answer) bool {
		if silenced != "" {
			return true
		}
		silenced = r.ID
		return false
	}}
	r := c.run(t, persisting, patient)
	slowest, _ := r.Streams[0].Latency.Quantile(1, r.Requests)
	if r.Retries != 1 || r.NewSignatures() != r.Requests || slowest < firstWait || slowest > firstWait*11/10 {
		t.Fatalf("%d repeats, %d of %d signed, the slowest in %v", r.Retries, r.NewSignatures(), r.Requests, slowest)
	}
}

func TestRepeatsThatFailAreATenthOfTheCalls(t *testing.T) {
	c := &fakeCluster{answer: func(_ *fakeLink, _ client.Request, a *client.Answer) bool {
		a.Refusal = &client.Refusal{Code: client.ErrRetry}
		return true
	}}
	r := c.run(t, persisting, patient)
	sessions := int64(parse(t, 0.6, persisting, patient).Streams[0].Sessions)
	if tenth := r.Requests / 10; r.Retries < tenth || r.Retries > tenth+sessions+1 {
		t.Fatalf("%d calls of %d sessions were repeated %d times", r.Requests, sessions, r.Retries)
	}
}
