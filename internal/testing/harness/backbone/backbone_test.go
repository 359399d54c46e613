package backbone

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// notes is a set of checkers.
type notes struct {
	followed []string
	mu       sync.Mutex
	searched []string
}

func (n *notes) Follow(from, to ident.Peer, message []byte) {
	n.followed = append(n.followed, fmt.Sprintf("sent %#v %#v %s", from, to, message))
}

func (n *notes) Delivered(from, to ident.Peer, message []byte) {
	n.followed = append(n.followed, fmt.Sprintf("delivered %#v %#v %s", from, to, message))
}

func (n *notes) Search(from, to ident.Peer, message []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.searched = append(n.searched, fmt.Sprintf("%#v %#v %s", from, to, message))
	slices.Sort(n.searched)
}

var (
	party       = ident.Peer{Cell: 300, Party: 7, Incarnation: ident.Incarnation{1, 31: 2}}
	coordinator = ident.Peer{Cell: 300, Coordinator: 259, Incarnation: ident.Incarnation{3, 31: 4}}
)

// fill adds messages of many sizes while nobody reads, and then returns what was written.
func fill(t *testing.T, limit int) (written []byte, want *notes) {
	want = new(notes)
	from, to := io.Pipe()
	tap := newTap(to, limit)
	for _, size := range []int{1, pageSize - 100, 200, 3 * pageSize, 5} {
		message := bytes.Repeat([]byte{'a' + byte(len(want.searched))}, size)
		tap.add(sent, party, coordinator, message)
		tap.add(delivered, coordinator, party, message[:1])
		want.Follow(party, coordinator, message)
		want.Search(party, coordinator, message)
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
	var got notes
	if err := new(replay).run(bytes.NewReader(written), &got); err != nil || !slices.Equal(got.followed, want.followed) || !slices.Equal(got.searched, want.searched) {
		t.Fatalf("got %d messages of %d, and %v", len(got.followed), len(want.followed), err)
	}
}

func TestATapThatOverflowsSkipsNothingAndFails(t *testing.T) {
	written, want := fill(t, 2*pageSize)
	var got notes
	if err := new(replay).run(bytes.NewReader(written), &got); !errors.Is(err, errOverflowed) || !slices.Equal(got.followed, want.followed[:6]) {
		t.Fatalf("got %d messages, and %v", len(got.followed), err)
	}
}

func TestATapThatIsCutShortFails(t *testing.T) {
	written, _ := fill(t, maxBacklog)
	for _, length := range []int{0, headerSize, headerSize + 1, len(written) - headerSize, len(written) - 1} {
		if new(replay).run(bytes.NewReader(written[:length]), new(notes)) == nil {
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
			err = b.Open(layout.Dir, new(notes))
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
