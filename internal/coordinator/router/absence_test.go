package router

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/protocol/service"
)

// shelf is a cell that has a key for each letter of a word, and is sure that it has no other.
type shelf struct {
	desk.Service
	labels string
	silent bool
}

func keyFor(label string) service.KeyInfo {
	return service.KeyInfo{ID: ident.Key{label[0]}, Label: label}
}

func (s shelf) keys() (keys []service.KeyInfo) {
	for _, label := range s.labels {
		keys = append(keys, keyFor(string(label)))
	}
	return keys
}

func (s shelf) find(label string) service.Finding {
	switch {
	case s.silent:
		return service.Finding{Refusal: &service.Refusal{Code: service.Retry}}
	case !slices.Contains(s.keys(), keyFor(label)):
		return service.Finding{Refusal: &service.Refusal{Code: service.UnknownKey}}
	}
	return service.Finding{Key: keyFor(label)}
}

func (s shelf) Find(_ context.Context, r service.FindKey, _ service.Approval) (service.KeyInfo, error) {
	found := s.find(r.Label)
	if found.Refusal != nil {
		return found.Key, found.Refusal
	}
	return found.Key, nil
}

func (s shelf) FindAll(_ context.Context, r service.FindKeys, _ service.Approval) (found []service.Finding, _ error) {
	for _, name := range r.Names {
		found = append(found, s.find(name.Label))
	}
	return found, nil
}

func (s shelf) List(_ context.Context, r service.ListKeys, _ service.Approval) (service.KeyPage, error) {
	if s.silent {
		return service.KeyPage{}, &service.Refusal{Code: service.Retry}
	}
	keys := s.keys()
	if len(keys) > r.Limit {
		return service.KeyPage{Keys: keys[:r.Limit], Next: "more"}, nil
	}
	return service.KeyPage{Keys: keys}, nil
}

func TestAKeyIsUnknownOnlyIfBothCellsLackIt(t *testing.T) {
	name := service.FindKey{Label: "a"}
	for what, c := range map[string]struct {
		first, second shelf
		want          service.Code // or empty, for the key
	}{
		"neither has it":             {want: service.UnknownKey},
		"the first was rolled back":  {second: shelf{labels: "a"}},
		"the second has yet to copy": {first: shelf{labels: "a"}},
		"the first cannot tell":      {first: shelf{silent: true}, want: service.Retry},
		"the second cannot tell":     {second: shelf{silent: true}, want: service.Retry},
	} {
		key, err := finding.askBoth(t.Context(), c.first, c.second, name, service.Approval{})
		if key != keyFor("a") && !hasCode(err, c.want) || (err == nil) != (c.want == "") {
			t.Errorf("%s: one label gives %v, %v", what, key, err)
		}
		found, err := findingAll.askBoth(t.Context(), c.first, c.second, service.FindKeys{Names: []service.FindKey{name}}, service.Approval{})
		if err != nil || found[0].Key != key || c.want != "" && !refusedAs(found[0], c.want) {
			t.Errorf("%s: a list of labels gives %v, %v", what, found, err)
		}
	}
}

func TestAPageLeavesOutOnlyWhatBothCellsLack(t *testing.T) {
	for _, c := range []struct {
		first, second shelf
		limit         int
		want          string // or empty, for retry
	}{
		{shelf{labels: "abc"}, shelf{labels: "abc"}, 3, "abc"},
		{shelf{labels: "abc"}, shelf{labels: "abc"}, 2, "ab"},
		{shelf{labels: "abcd"}, shelf{labels: "acd"}, 2, "ab"},
		{shelf{labels: "ac"}, shelf{labels: "abc"}, 3, ""},
		{shelf{labels: "acd"}, shelf{labels: "abcd"}, 2, ""},
		{shelf{labels: "ab"}, shelf{labels: "abc"}, 2, ""},
		{shelf{labels: "ab"}, shelf{silent: true}, 2, ""},
	} {
		page, err := listing.askBoth(t.Context(), c.first, c.second, service.ListKeys{Limit: c.limit}, service.Approval{})
		if isRetry(err) != (c.want == "") || !slices.Equal(page.Keys, shelf{labels: c.want}.keys()) {
			t.Errorf("pages of %d from %q and %q give %v, %v", c.limit, c.first.labels, c.second.labels, page, err)
		}
	}
}

// dying is a cell that loses power as it is asked.
type dying struct {
	shelf
	readyCell
	dead atomic.Bool
}

func (d *dying) Ready() bool { return !d.dead.Load() }

func (d *dying) Find(ctx context.Context, _ service.FindKey, _ service.Approval) (service.KeyInfo, error) {
	d.dead.Store(true)
	<-ctx.Done()
	return service.KeyInfo{}, &service.Refusal{Code: service.Retry}
}

func TestAQuestionLeavesACellThatFailsUnderIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*TendInterval)
		defer cancel()
		first := new(dying)
		v := &view{stamps: []*cell{{fitness: first, keys: first}, {fitness: readyCell{}, keys: shelf{labels: "a"}}}}
		if key, err := finding.read(ctx, v, service.FindKey{Label: "a"}, service.Approval{}); key != keyFor("a") {
			t.Errorf("it got %v, %v", key, err)
		}
	})
}

// stuck is a cell that waits for the first.
type stuck struct{ shelf }

func (stuck) Find(ctx context.Context, _ service.FindKey, _ service.Approval) (service.KeyInfo, error) {
	<-ctx.Done()
	return service.KeyInfo{}, &service.Refusal{Code: service.Retry}
}

func TestAQuestionThatLeavesACellIsStillRefusedWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		first, began := new(dying), time.Now()
		v := &view{stamps: []*cell{{fitness: first, keys: first}, {fitness: readyCell{}, keys: stuck{}}}}
		if _, err := finding.read(ctx, v, service.FindKey{Label: "a"}, service.Approval{}); !isRetry(err) || time.Since(began) >= time.Second {
			t.Errorf("it got %v after %v", err, time.Since(began))
		}
	})
}
