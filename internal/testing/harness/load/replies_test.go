package load

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

func TestEachTryOfAnSDKIsAnAttempt(t *testing.T) {
	const prompt, slow = 900 * time.Millisecond, 1100 * time.Millisecond
	const up, down = "http://up", "http://down"
	for name, c := range map[string]struct {
		try  client.Try
		took time.Duration
		late bool
	}{
		"signed":                       {client.Try{Coordinator: up, Answered: true}, prompt, false},
		"signed late":                  {client.Try{Coordinator: up, Answered: true}, slow, true},
		"refused":                      {client.Try{Coordinator: up, Answered: true, Err: client.ErrRetry}, prompt, false},
		"refused late":                 {client.Try{Coordinator: up, Answered: true, Err: client.ErrRetry}, slow, true},
		"cut off for no reason":        {client.Try{Coordinator: up, Err: client.ErrRetry}, prompt, true},
		"never sent":                   {client.Try{Err: client.ErrRetry}, slow, true},
		"cut off by a fault":           {client.Try{Coordinator: down, Err: client.ErrRetry}, prompt, false},
		"held by a frozen coordinator": {client.Try{Coordinator: down, Answered: true}, slow, false},
	} {
		w := parse(t, 1, steady, `, "answer_ms": 1000`)
		d := &Driver{
			cfg:    Config{Workload: w, API: workload.SDK, Down: func(n workload.Node, _, _ time.Duration) bool { return n.Number == 2 }},
			record: newRecord(w), stopped: t.Context(),
			targets: []*target{{Coordinator: Coordinator{Name: coordinator(1), URL: up}}, {Coordinator: Coordinator{Name: coordinator(2), URL: down}}},
		}
		if d.timeTry(&line{target: d.targets[0]}, &c.try, c.took); (d.record.Late.Count > 0) != c.late {
			t.Errorf("%s: %+v", name, d.record.Late)
		}
		d.record = newRecord(w)
		for _, took := range []time.Duration{prompt, client.DefaultTimeout, client.DefaultTimeout + slow} {
			d.timeCall(&attempt{target: d.targets[0]}, took)
		}
		if d.record.LongCalls != 2 || d.record.Late.Count != 1 {
			t.Fatalf("%d calls were long and %d late", d.record.LongCalls, d.record.Late.Count)
		}
	}
}

func TestEveryRequestIsJudgedHoweverFewMayWait(t *testing.T) {
	const requests = 100
	message := make([]byte, folioBytes/20)
	signature := ed25519.Sign(private, message)
	for _, limit := range []int{1, maxDeferred} {
		cfg := &Config{Workload: parse(t, 1, steady, patient), Keys: []client.KeyID{client.KeyID(private[ed25519.SeedSize:])}}
		d, all := newDocket(cfg, limit), newRecord(cfg.Workload)
		for i := range requests {
			d.add(&ended{id: fmt.Sprint(i), first: 1, replies: []reply{{from: 1, message: message[i%2:], signature: signature}}})
		}
		if len(d.folios) > limit {
			t.Errorf("%d folios wait", len(d.folios))
		}
		for _, part := range d.close() {
			all.add(part)
		}
		if all.Windows[0].Total() != (Served{requests, requests / 2}) || all.violation(workload.Valid).Count != requests/2 {
			t.Errorf("with a limit of %d: %+v, %+v", limit, all.Windows, all.violation(workload.Valid))
		}
	}
}
