package lane

import (
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// derive works out the batch's derived keys (rule 25), which the policy must see
// before a name is touched, and then vets the spend.
func (ls *Lanes) derive(s *spend) {
	var from []frost.Lineage
	var places []int
	for i := range s.batch.Items {
		if it := &s.batch.Items[i]; it.Path != "" {
			if parent := ls.Warden.Share(it.Key); parent != nil {
				from, places = append(from, frost.Lineage{Parent: curve.Encoded(it.Key), Point: parent.Point, Path: it.Path}), append(places, i)
			}
		}
	}
	if from == nil {
		ls.gather(ls.vet(s))
		return
	}
	var children []frost.Child
	var err error
	ls.Host.Work(host.Sign, func() { children, err = frost.Derive(from) }, func() {
		if err != nil {
			ls.abort(s, wire.FaultInvalid)
		}
		if s.over {
			return
		}
		s.children = make([]frost.Child, len(s.batch.Items))
		for j, i := range places {
			s.children[i] = children[j]
		}
		ls.gather(ls.vet(s))
	})
}

// signer is the key that item i's signature verifies under. It is zero for a
// child whose parent was unknown when the batch came.
func (s *spend) signer(i int) frost.Child {
	switch it := &s.batch.Items[i]; {
	case it.Path == "":
		return frost.Child{Key: curve.Encoded(it.Key)}
	case s.children == nil:
		return frost.Child{}
	}
	return s.children[i]
}
