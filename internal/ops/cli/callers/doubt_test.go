package callers

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestAnIDInDoubtHasAStatusOfItsOwn(t *testing.T) {
	u := newAPIUser(t)
	u.run("keys", "create", "treasury")
	id := u.run("request-id")
	for advice, args := range map[string][]string{
		"under a new ID":     {"sign", "--request-id", id, "--key", "treasury", "-m", "pay 5"},
		"treat it as signed": {"cancel", id, "--key", "treasury", "-m", "pay 5"},
		"Ask again later":    {"lookup", id, "--key", "treasury", "-m", "pay 5"},
		"may have been":      {"lookup", id},
	} {
		// Time is up at the second try, so the first refusal has been read.
		ctx, timeUp := context.WithCancel(t.Context())
		var tries atomic.Int64
		u.gateway.Handle(func(call *service.Call) {
			if tries.Add(1) > 1 {
				timeUp()
			}
			apitest.Doubt(7)(call)
		})
		var out strings.Builder
		root := command.Root()
		root.SetArgs(args)
		root.SetOut(&out)
		root.SetErr(&strings.Builder{})
		err := root.ExecuteContext(ctx)
		if exit, _ := errors.AsType[command.ExitStatus](err); exit.Status != statusInDoubt || !strings.Contains(err.Error(), advice) || out.Len() > 0 {
			t.Errorf("%v printed %q, and gave status %d: %v", args, out.String(), exit.Status, err)
		}
		timeUp()
	}
}

func TestSignReplacesAnIDOfItsOwnThatIsInDoubt(t *testing.T) {
	u := newAPIUser(t)
	u.run("keys", "create", "treasury")
	var first string
	var once sync.Once
	u.gateway.Handle(func(call *service.Call) {
		once.Do(func() { first = call.ID.String() })
		if call.ID.String() == first {
			apitest.Doubt(7)(call)
		} else {
			u.cluster.Serve(call)
		}
	})
	out, log, err := u.try("", "sign", "--key", "treasury", "-m", "pay 5", "--json", "--timeout", "8s")
	shown := strings.Fields(strings.ReplaceAll(log, "request ID:", ""))
	if err != nil || len(shown) != 2 || shown[0] != first || !strings.Contains(out, shown[1]) {
		t.Errorf("it showed %q, and printed %q: %v", log, out, err)
	}
}
