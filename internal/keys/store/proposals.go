package store

import (
	"encoding/hex"
	"fmt"
	"path"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

const proposalsDir = "keys/proposed"

// Proposal says that the party chose a run before its rivals, under a revision. The second cell may show the run on that word alone.
type Proposal struct {
	Run      ident.Digest
	Revision uint64
}

func (p Proposal) mark() Mark {
	return Mark(fmt.Sprintf("%s/%x-%d", proposalsDir, p.Run[:], p.Revision))
}

func (st *Store) loadProposals() {
	files, _ := st.Files.disk.List(proposalsDir) // a party does not start after a failed read
	for _, f := range files {
		var p Proposal
		var id string
		if _, err := fmt.Sscanf(path.Base(f.Name), "%64s-%d", &id, &p.Revision); err != nil {
			continue
		}
		if _, err := hex.Decode(p.Run[:], []byte(id)); err == nil {
			st.proposals, st.marks[p.mark()] = append(st.proposals, p), true
		}
	}
}

// Proposals returns those that are on the disk.
func (st *Store) Proposals() []Proposal { return st.proposals }

// Propose records a proposal, unless that is done or under way, and calls done if it reaches the disk.
func (st *Store) Propose(p Proposal, done func()) {
	if st.Marked(p.mark()) {
		return
	}
	st.Mark(p.mark(), func(err error) {
		if err != nil {
			delete(st.marks, p.mark())
			return
		}
		st.proposals = append(st.proposals, p)
		done()
	})
}

// DropProposals removes those that have served.
func (st *Store) DropProposals(served func(Proposal) bool) {
	st.proposals = slices.DeleteFunc(st.proposals, func(p Proposal) bool {
		if !served(p) {
			return false
		}
		st.Unmark(p.mark())
		return true
	})
}
