package desk

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestPagesAreMergedOutsideTheStep(t *testing.T) {
	h, listed := hosttest.New(1), 0
	d := &Desk{host: h, cluster: ident.Cluster{Threshold: 2, Parties: 3}, polls: map[wire.Ticket]*poll{}, Seen: new(seen.Epoch)}
	d.Clients, d.asking.Size = admit.Roll{}, maxPolls
	d.links = []ident.Peer{{Party: 1}, {Party: 2}}
	d.List(service.ListKeys{}, service.Approval{}, func(page service.KeyPage, _ *service.Refusal) { listed = len(page.Keys) })
	for _, sent := range h.Outbox {
		query, _ := sent.Message.(*wire.KeyQuery)
		d.Receive(sent.To, &wire.KeyAnswer{Ticket: query.Ticket, Verdict: wire.KeyDone, Keys: []wire.KeyEntry{{Label: "a"}}})
	}
	if listed != 0 {
		t.Error("they were merged in the step that took the last")
	}
	if h.Run(); listed != 1 {
		t.Errorf("%d keys were listed", listed)
	}
}
