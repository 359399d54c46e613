package coordinator

import (
	"testing"

	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestClientsGetEqualWeightsWhateverTheirMessages(t *testing.T) {
	const each = 6500
	d := newDoor()
	for i, length := range []int{0, 300, 4 << 10, ident.MaxMessage} {
		id, call := ident.Client{byte(i + 1)}, &service.Call{Message: make([]byte, length)}
		d.welcome(id, 0)
		for cl := d.clients[id]; cl.waiting() < 2*each; d.queued++ {
			cl.fresh.requests = append(cl.fresh.requests, &request{call: call, client: cl})
		}
	}
	served, counts := 0, map[int]int{}
	for served < 4*each {
		r := d.next()
		served += r.weight()
		counts[len(r.call.Message)]++
	}
	for length, want := range map[int]int{0: each, 300: each, 4 << 10: each / 5, ident.MaxMessage: each / 65} {
		if got := counts[length]; got < want-1 || got > want+1 {
			t.Errorf("%d messages of %d bytes were taken, not %d", got, length, want)
		}
	}
}
