package store

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

const ballotsVersion = 1

// Tenure is a range of revisions under each of which the party's cell made keys, with this disk in it.
type Tenure struct{ From, To uint64 }

// ballotRecord is a record of the log in ballotDir. Either part may be zero.
type ballotRecord struct {
	raised wire.SignedBallot
	tenure Tenure
}

func (x *ballotRecord) fields(c *codec.Codec) {
	version := ballotsVersion
	codec.Uint(c, &version)
	c.Require(version == ballotsVersion)
	x.raised.Fields(c)
	codec.Uint(c, &x.tenure.From)
	codec.Uint(c, &x.tenure.To)
}

// balloting is what that log says. Nothing counts until it is synced, so a restart takes no ballot back.
type balloting struct {
	raised map[ident.Digest]wire.SignedBallot // the highest of each run
	tenure Tenure

	unwrittenBallots []ballotRecord // and not being written
	writingBallots   bool
	ballotsLost      bool // the next write must repeat them all
	rewritingBallots bool // the present one does
}

func (st *Store) loadBallots() {
	st.raised = map[ident.Digest]wire.SignedBallot{}
	bytes, err := st.Files.ballots.read(st.Files.disk, func(_ ident.Digest, plain []byte) error {
		var x ballotRecord
		if err := codec.Decode(plain, x.fields); err != nil {
			return err
		}
		st.applyBallot(x)
		return nil
	})
	st.diskBytes += bytes
	if err != nil {
		st.host.Log().Warn("part of the log of ballots is unreadable; peers will be asked for them", "err", err)
	}
}

func (st *Store) applyBallot(x ballotRecord) {
	if x.tenure.To > st.tenure.To {
		st.tenure = x.tenure
	}
	id := x.raised.Run
	if x.raised.Ballot.Compare(st.raised[id].Ballot) <= 0 {
		return
	}
	st.raised[id] = x.raised
	if r := st.byID[id]; r != nil {
		r.Ballot = x.raised.Ballot
		st.settle(r)
	}
}

func (st *Store) ballotOf(r *Run) wire.Ballot {
	if b, ok := st.raised[r.ID]; ok {
		return b.Ballot
	}
	return wire.Ballot{Revision: r.Revision}
}

// Tenure returns the latest that is on the disk.
func (st *Store) Tenure() Tenure { return st.tenure }

// NoteTenure records a later one. Losing it costs only a ballot that the party could have done without.
func (st *Store) NoteTenure(t Tenure) {
	if t.To > st.tenure.To {
		st.unwrittenBallots = append(st.unwrittenBallots, ballotRecord{tenure: t})
		st.writeBallots()
	}
}

// SignedBallot returns a run's ballot with every party's signature, if its round is above zero.
func (st *Store) SignedBallot(r *Run) wire.SignedBallot { return st.raised[r.ID] }

// Raise gives a run a higher ballot, once that is on disk. The signatures must have been verified.
// If the write fails the run keeps its ballot, and the call may be repeated.
func (st *Store) Raise(b wire.SignedBallot) {
	r := st.byID[b.Run]
	if r == nil || r.raising || b.Ballot.Compare(r.Ballot) <= 0 {
		return
	}
	r.raising = true
	st.unwrittenBallots = append(st.unwrittenBallots, ballotRecord{raised: b})
	st.writeBallots()
}

// writeBallots writes all that wait as one group, unless one is being written.
func (st *Store) writeBallots() {
	if st.writingBallots || len(st.unwrittenBallots) == 0 && !st.ballotsLost {
		return
	}
	group, again := st.unwrittenBallots, st.ballotsLost
	if again {
		group = append(group, ballotRecord{tenure: st.tenure})
		for _, id := range sortedIDs(st.raised) {
			group = append(group, ballotRecord{raised: st.raised[id]})
		}
	}
	st.ballotsLost, st.rewritingBallots = false, again
	st.unwrittenBallots = nil
	st.writingBallots = true
	var data []byte
	var err error
	st.UseDisk(func() {
		for _, x := range group {
			data = append(data, st.Files.ballots.frame(ident.Digest{}, codec.Append(nil, x.fields))...)
		}
		if again {
			st.Files.ballots.endSegment()
		}
		err = st.Files.ballots.append(st.Files.disk, data, true)
	}, func() {
		st.writingBallots, st.rewritingBallots = false, false
		for _, x := range group {
			if r := st.byID[x.raised.Run]; r != nil {
				r.raising = false
			}
			if err == nil {
				st.applyBallot(x)
			}
		}
		st.writeBallots()
		st.ballotsLost = st.ballotsLost || again && err != nil // for the next tick
		if err == nil {
			st.diskBytes += int64(len(data))
			st.events.Changed()
		}
	})
}

func ballotDigest(b wire.RunBallot) ident.Digest { return sha256.Sum256(codec.Append(nil, b.Fields)) }

// Vote is the party's signature on a ballot. It is safe in jobs.
func (fs *Files) Vote(b wire.RunBallot) dkg.Endorsement {
	return fs.member.Endorse(dkg.Leads, ballotDigest(b))
}

// VerifyBallot is an error unless every party has signed a ballot. It is safe in jobs.
func (fs *Files) VerifyBallot(b wire.SignedBallot) error {
	return fs.member.Unanimous(dkg.Leads, ballotDigest(b.RunBallot), b.Signatures)
}
