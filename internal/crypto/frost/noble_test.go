package frost

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"
)

const nobleDir = "../../../test/noble"

type nobleSigner struct {
	ID           uint8    `json:"id"`
	Verification hexBytes `json:"verification"`
	D            hexBytes `json:"D"`
	E            hexBytes `json:"E"`
	// One of our signers gives its share; one of noble's is given its secrets.
	Share   hexBytes `json:"share,omitempty"`
	Secret  hexBytes `json:"secret,omitempty"`
	Hiding  hexBytes `json:"hiding,omitempty"`
	Binding hexBytes `json:"binding,omitempty"`
}

type nobleJob struct {
	Binding Binding       `json:"binding"`
	Key     hexBytes      `json:"key"`
	Message hexBytes      `json:"message"`
	Signers []nobleSigner `json:"signers"`
}

type nobleAnswer struct {
	Shares    []hexBytes `json:"shares"`
	Signature hexBytes   `json:"signature"`
}

func askNoble(t *testing.T, x *batch, round *Round) (answer nobleAnswer) {
	t.Helper()
	job := nobleJob{Binding: x.binding, Key: x.reqs[0].Key[:], Message: x.reqs[0].Message}
	for s, id := range x.signers {
		signer := nobleSigner{
			ID:           id,
			Verification: new(encode(x.keys[0].points[id]))[:],
			D:            new(encode(x.bySigner[s][0].D))[:],
			E:            new(encode(x.bySigner[s][0].E))[:],
		}
		if s%2 == 0 {
			signer.Share = new(x.share(round, 0, s))[:]
		} else {
			nonce := x.nonces[s].Pair(0)
			signer.Secret, signer.Hiding, signer.Binding = x.keys[0].shares[id].s[:], nonce.d.Edwards().Bytes(), nonce.e.Edwards().Bytes()
		}
		job.Signers = append(job.Signers, signer)
	}
	cmd := exec.CommandContext(t.Context(), "node", "sign.js")
	cmd.Dir, cmd.Stdin, cmd.Stderr = nobleDir, bytes.NewReader(must(json.Marshal(job))), t.Output()
	if err := json.Unmarshal(must(cmd.Output()), &answer); err != nil {
		t.Fatal(err)
	}
	return answer
}

// Two signers are ours and two are @noble/curves; each side then aggregates.
func TestInteroperatesWithNoble(t *testing.T) {
	if _, err := os.Stat(nobleDir + "/node_modules"); err != nil {
		t.Skip("run `npm ci` in test/noble first")
	}
	eachOf(t, []Binding{RFC9591, FROST3}, func(t *testing.T, b Binding) {
		for _, signers := range [][]uint8{{1, 2, 3, 4}, {2, 4, 5, 7}} {
			x := newBatch(b, signers, 1)
			round := must(b.Prepare(signers, x.reqs))
			answer := askNoble(t, x, round)
			var shares []Share
			for _, share := range answer.Shares {
				shares = append(shares, Share(share))
			}
			sig := finishOne(round, &x.reqs[0], shares)
			checkBytes(t, "signature", sig[:], answer.Signature)
		}
	})
}
