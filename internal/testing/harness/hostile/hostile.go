// Package hostile turns an honest state machine into a dishonest one, by
// standing between it and its host. A [Liar] is a broken party and a
// [Coordinator] a dishonest coordinator. Both are deterministic, so the
// simulator and real processes run the same attacks:
//
//	liar := hostile.NewLiar(h, cfg)
//	machine := liar.Wrap(party.New(liar, disk, partyConfig))
package hostile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// ErrUnknownName means that no lie or trick has the name.
var ErrUnknownName = errors.New("unknown misbehaviour")

// memory is how many past things an attacker keeps of each sort.
const memory = 256

// dice is an attacker's own randomness.
type dice struct {
	*rand.Rand
	stream *rand.ChaCha8
}

func newDice(h host.Host) dice {
	var seed [32]byte
	h.Random(seed[:])
	stream := rand.NewChaCha8(seed)
	return dice{rand.New(stream), stream}
}

func (d dice) fill(b []byte) { _, _ = d.stream.Read(b) }

// flip changes one bit of b, if it has any.
func (d dice) flip(b []byte) {
	if len(b) > 0 {
		b[d.IntN(len(b))] ^= 1 << d.IntN(8)
	}
}

// deepCopy lets an attacker change a message whose parts its machine still uses.
func deepCopy[M wire.Message](m M) M {
	decoded, err := wire.Decode(wire.Append(nil, m))
	if twin, ok := decoded.(M); ok && err == nil {
		return twin
	}
	return m
}

// remember appends to a list of bounded length.
func remember[T any](list []T, x T) []T {
	if len(list) >= memory {
		list = list[1:]
	}
	return append(list, x)
}

// tap shows an attacker each message before its machine gets it.
type tap struct {
	host.Machine
	hear func(from ident.Peer, m wire.Message)
}

func (t tap) Receive(from ident.Peer, m wire.Message) {
	t.hear(from, m)
	t.Machine.Receive(from, m)
}

// parseSet reads names separated by commas, each of which stands for one bit.
func parseSet(text string, names []string) (set uint, err error) {
	for name := range strings.SplitSeq(text, ",") {
		name = strings.ToLower(strings.TrimSpace(name))
		switch i := slices.Index(names, name); {
		case i >= 0:
			set |= 1 << i
		case name == "all":
			set |= 1<<len(names) - 1
		case name != "":
			return 0, fmt.Errorf("%w %q: choose from all, %s", ErrUnknownName, name, strings.Join(names, ", "))
		}
	}
	return set, nil
}

func formatSet(set uint, names []string) string {
	var chosen []string
	for i, name := range names {
		if set>>i&1 == 1 {
			chosen = append(chosen, name)
		}
	}
	return strings.Join(chosen, ",")
}
