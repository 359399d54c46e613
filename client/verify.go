package client

import (
	"crypto/rand"
	"runtime"
	"sync"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

const (
	// A batch check pays from leastTogether signatures. Past mostTogether it only delays them.
	leastTogether, mostTogether = 3, 256
	// hintBytes are a signature's R and then its key, each as a curve.Eighth.
	hintBytes = 2 * len(curve.Eighth{})
)

// check queues a call's signature for a verifier. It needs the lock. The verifiers are
// not the streams' readers, whose delay would look like a coordinator's silence.
func (c *Client) check(call *call, a *pb.Answer) {
	call.answer, call.hint = answerOf(a).Result, a.Hint
	call.answer.Curve = c.cfg.Curve
	if r := &call.request; !r.Lookup {
		call.answer.Key, call.answer.Path, call.answer.Message = r.Key, r.Path, r.Message
	}
	if c.unchecked = append(c.unchecked, call); len(c.unchecked) > c.verifiers*mostTogether && c.verifiers < runtime.GOMAXPROCS(0) {
		c.verifiers++
		go c.verify()
	}
}

// verify runs until no signature waits.
func (c *Client) verify() {
	var calls []*call
	var valid []bool
	for {
		now := c.lock()
		for i, call := range calls {
			if call.hint = nil; valid[i] {
				c.machine.Checked(now, &call.Call, nil)
			} else {
				c.machine.Checked(now, &call.Call, call.fault)
			}
		}
		n := min(len(c.unchecked), mostTogether)
		if calls, c.unchecked = c.unchecked[:n], c.unchecked[n:]; n == 0 {
			c.unchecked = nil
			c.verifiers--
			c.unlock()
			return
		}
		c.unlock()
		valid = verifyAll(calls)
	}
}

var rooms = sync.Pool{New: func() any { return new([mostTogether]frost.Candidate) }}

// verifyAll accepts exactly the signatures that [Result.Valid] does.
//
// The usual batch check would not, since it cannot see a component of small order in R or the
// key. Here the coordinator's hints prove that there is none (rule 18), and nothing else about
// them is believed. Whatever the batch does not accept is left to that.
func verifyAll(calls []*call) []bool {
	room, _ := rooms.Get().(*[mostTogether]frost.Candidate)
	defer rooms.Put(room)
	defer clear(room[:len(calls)])
	valid, hinted, candidates := make([]bool, len(calls)), make([]int, 0, mostTogether), room[:0]
	for i, call := range calls {
		if a := &call.answer; len(call.hint) == hintBytes && len(a.Signature) == len(frost.Signature{}) && !call.request.Lookup {
			hinted, candidates = append(hinted, i), append(candidates, frost.Candidate{
				Key: curve.Encoded(a.Key), Path: a.Path, Message: a.Message, Z: frost.Share(a.Signature[32:]),
				R: curve.Eighth(call.hint), KeyPoint: curve.Eighth(call.hint[hintBytes/2:]),
			})
		}
	}
	if len(hinted) >= leastTogether {
		var entropy [32]byte
		rand.Read(entropy[:])
		signatures, proved := calls[0].answer.Curve.binding().Finish(candidates, entropy)
		for j, i := range hinted {
			valid[i] = proved[j] && signatures[j] == frost.Signature(calls[i].answer.Signature)
		}
	}
	for i, call := range calls {
		if !valid[i] {
			call.fault = call.answer.check()
			valid[i] = call.fault == nil
		}
	}
	return valid
}
