package backbone

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

type record []string

func (r *record) Sent(from, to ident.Peer, message []byte) {
	*r = append(*r, fmt.Sprintf("sent %#v %#v %s", from, to, message))
}

func (r *record) Delivered(from, to ident.Peer, message []byte) {
	*r = append(*r, fmt.Sprintf("delivered %#v %#v %s", from, to, message))
}

var (
	party       = ident.Peer{Cell: 300, Party: 7, Incarnation: ident.Incarnation{1, 31: 2}}
	coordinator = ident.Peer{Cell: 300, Coordinator: 259, Incarnation: ident.Incarnation{3, 31: 4}}
)

// fill adds messages of many sizes while nobody reads, and then returns what was written.
func fill(t *testing.T, limit int) (written []byte, want record) {
	from, to := io.Pipe()
	tap := newTap(to, limit)
	for _, size := range []int{1, pageSize - 100, 200, 3 * pageSize, 5} {
		message := bytes.Repeat([]byte{'a' + byte(len(want))}, size)
		tap.add(sent, party, coordinator, message)
		tap.add(delivered, coordinator, party, message[:1])
		want.Sent(party, coordinator, message)
		want.Delivered(coordinator, party, message[:1])
	}
	go func() { to.CloseWithError(tap.close()) }()
	written, err := io.ReadAll(from)
	if err != nil {
		t.Fatal(err)
	}
	return written, want
}

func TestATapKeepsEveryMessageInOrderWithoutWaitingForItsReader(t *testing.T) {
	written, want := fill(t, maxBacklog)
	var got record
	if err := new(replay).run(bytes.NewReader(written), &got); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d messages of %d, and %v", len(got), len(want), err)
	}
}

func TestATapThatOverflowsSkipsNothingAndFails(t *testing.T) {
	written, want := fill(t, 2*pageSize)
	var got record
	if err := new(replay).run(bytes.NewReader(written), &got); !errors.Is(err, errOverflowed) || !slices.Equal(got, want[:6]) {
		t.Fatalf("got %d messages, and %v", len(got), err)
	}
}

func TestATapThatIsCutShortFails(t *testing.T) {
	written, _ := fill(t, maxBacklog)
	for _, length := range []int{0, headerSize, headerSize + 1, len(written) - headerSize, len(written) - 1} {
		if new(replay).run(bytes.NewReader(written[:length]), new(record)) == nil {
			t.Errorf("%d bytes of %d passed for all", length, len(written))
		}
	}
}

func TestTheDeathOfTheLinksIsTrouble(t *testing.T) {
	port := 0
	layout, err := dev.Write(t.TempDir(), dev.Plan{Address: func() string {
		port++
		return fmt.Sprint("127.0.0.1:", port)
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, dies := range []bool{false, true} {
		var troubles []error
		b, err := Start(&workload.Workload{}, func(err error) { troubles = append(troubles, err) })
		if err == nil {
			err = b.Open(layout.Dir, new(record))
		}
		if err == nil && dies {
			err = b.cmd.Process.Kill()
		}
		if err != nil {
			t.Fatal(err)
		}
		if b.Close(); (troubles != nil) != dies || strings.Contains(fmt.Sprint(troubles), "tap was lost") != dies {
			t.Errorf("killed is %t, and the troubles are %v", dies, troubles)
		}
	}
}
