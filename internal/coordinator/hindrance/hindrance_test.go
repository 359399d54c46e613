package hindrance

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestName(t *testing.T) {
	all := func(m Member) []Member { return []Member{m, m, m, m} }
	for _, c := range []struct {
		want    string
		members []Member // of parties 2, 3, 5 and 7
	}{
		{"", all(Member{RoundTrip: 70 * ms, Loss: 0.01})},
		{"", all(Member{Delay: 90 * ms, RoundTrip: 400 * ms, Dry: true})},
		{"", []Member{{Disk: 300 * ms}, {Disk: 300 * ms}, {}, {}}},
		{"the disk is slow at parties 2, 3 and 7", []Member{{Disk: 300 * ms}, {Disk: 300 * ms}, {}, {Disk: time.Second}}},
		{"signing is slow at party 5", []Member{{Delay: 5 * ms}, {Delay: 9 * ms}, {Delay: 200 * ms, RoundTrip: 300 * ms}, {Delay: 5 * ms}}},
		{"the network loses up to 20% of the packets of party 7", []Member{{Loss: 0.04}, {}, {}, {Loss: 0.2, RoundTrip: time.Second}}},
		{"the network is slow or full at parties 3 and 5", []Member{{}, {RoundTrip: 300 * ms}, {RoundTrip: 250 * ms, Dry: true}, {}}},
		{"the link to party 2 is slow, and is on TCP, which bears no packet loss", []Member{{RoundTrip: 300 * ms, TCP: true}, {TCP: true}, {}, {}}},
		{"nonces are running short at party 3", []Member{{}, {Dry: true}, {}, {}}},
	} {
		c.members[0].Party, c.members[1].Party, c.members[2].Party, c.members[3].Party = 2, 3, 5, 7
		if got := Name(c.members); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
