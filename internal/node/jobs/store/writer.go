package store

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/trust/mark"
)

// Witness carries marks between a gateway's store and the parties (rule 40). It is safe for concurrent use.
type Witness interface {
	// Required is what a transaction that begins now must find: the marks that the parties have shown, and the gateway's own.
	Required() []mark.Mark
	// Confirmed takes the mark of a durable transaction, and those that it had to find.
	Confirmed(own mark.Mark, had []mark.Mark)
	// Found takes the marks that any transaction had to find, each raised to the store's number, and its own if it was confirmed.
	Found([]mark.Mark)
	// Crowd is about how many other gateways are committing.
	Crowd() int
	// Hurried reports whether jobs have little time to wait for company.
	Hurried() bool
}

// writers are a store's that are free. The last to be used goes next, so that the parties have few to remember.
type writers struct {
	witness Witness
	noted   []mark.Mark // by release 0.7.0
	mu      sync.Mutex
	free    []*writer
	latest  mark.Writer // that was made
}

func (ws *writers) take() (w *writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	last := len(ws.free) - 1
	if last < 0 {
		return ws.add()
	}
	w, ws.free = ws.free[last], ws.free[:last]
	return w
}

func (ws *writers) give(w *writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.free = append(ws.free, w)
}

// writer makes one transaction at a time. A store has a mark if it has that writer's with the same number or a higher
// one, which is sound because each transaction requires the writer's last confirmed mark. It also counts as having
// those from before a loss that its owner has accepted. No later mark of that store has an earlier time, whatever its clock says.
type writer struct {
	witness Witness // nil for a command, whose marks are all zero
	last    mark.Mark
	noted   []mark.Mark

	// Its transactions in PostgreSQL use these again.
	arrays  [writeValues][]byte
	scratch []byte
}

// add needs the lock.
func (ws *writers) add() *writer {
	if ws.witness == nil {
		return new(writer)
	}
	slot := &ws.latest[len(mark.Run{})]
	if *slot++; *slot == 1 {
		rand.Read(ws.latest[:len(mark.Run{})])
	}
	return &writer{witness: ws.witness, noted: ws.noted, last: mark.Mark{Writer: ws.latest}}
}

// try makes one try of a transaction, which gives its mark a time, and may raise the required ones to what it finds.
// No two share a number, since each may reach another copy of the store. One that shows no job confirms nothing, so that its loss stops nobody.
func (w *writer) try(showsJobs bool, commit func(own *mark.Mark, required []mark.Mark) error) error {
	if w.witness == nil {
		return commit(&w.last, nil)
	}
	w.last.Number++
	required := w.witness.Required()
	found := slices.Concat(required, w.noted)
	if err := commit(&w.last, found); err != nil {
		return err
	}
	if showsJobs {
		w.witness.Confirmed(w.last, required)
		found = append(found, w.last)
	}
	w.witness.Found(found)
	return nil
}

// numberOf is a mark's number or time as both stores keep it, which sorts as bytes.
func numberOf[N int64 | uint64](n N) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
