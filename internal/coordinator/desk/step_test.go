package desk

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func TestPagesAreMergedOutsideTheStep(t *testing.T) {
	h, listed := hosttest.New(1), 0
	d := &Desk{host: h, manifest: new(manifest.Manifest), cluster: ident.Cluster{Threshold: 2, Parties: 3}, polls: map[wire.Ticket]*poll{}, Facts: new(facts.Memo)}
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
