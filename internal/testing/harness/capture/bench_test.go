package capture_test

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// BenchmarkObserve feeds a capture all that belongs to one block of each member.
func BenchmarkObserve(b *testing.B) {
	const perBatch = 32
	commitments := make([]frost.Commitment, ident.MaxBlockSize)
	frost.FROST3.NewNonces(&frost.Seed{}, nil).Commit(commitments)
	spend := &wire.Spend{Items: make([]wire.Item, perBatch), Commitments: commitments[:perBatch], Blocks: make([]ident.Block, len(signers))}
	shares := &wire.Shares{Shares: make([]frost.Share, perBatch)}
	for i := range spend.Items {
		spend.Items[i].Message, shares.Verdicts = make([]byte, 250), append(shares.Verdicts, wire.Released)
	}
	c := capture.New(capture.Config{Binding: frost.FROST3, WindowBytes: 16 << 20})
	member := func(i int) capture.Process { return capture.Process{Peer: ident.Peer{Party: ident.Party(signers[i])}} }
	for index := uint32(0); b.Loop(); index++ {
		commitments[0], commitments[1+index%1000] = commitments[1+index%1000], commitments[0]
		for i := range signers {
			spend.Blocks[i] = ident.Block{Party: member(i).Party, Index: index}
			c.Observe(member(i), coordinator, &wire.Leased{Block: spend.Blocks[i], Commitments: commitments})
		}
		for spend.Offset = 0; spend.Offset < ident.MaxBlockSize; spend.Offset += perBatch {
			spend.Ticket++
			for i := range signers {
				shares.Ticket, shares.Block, shares.Offset = spend.Ticket, spend.Blocks[i], spend.Offset
				c.Observe(coordinator, member(i), spend)
				c.Observe(member(i), coordinator, shares)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/ident.MaxBlockSize, "ns/signature")
}

// manyMarks is a source of random marks, in which each part's last repeats the
// commitment of its first.
type manyMarks int

func (n manyMarks) Finish() (capture.Tally, error) {
	return capture.Tally{Shares: int64(n)}, nil
}
func (manyMarks) Uses([]solver.Nonce) ([]solver.Use, error) { return nil, nil }

func (n manyMarks) Marks(part capture.Part, yield func([]capture.Mark)) error {
	random, marks := rand.NewChaCha8([32]byte{byte(part.Index)}), make([]capture.Mark, 1<<16)
	var first capture.Mark
	for sent := 0; sent < int(n)/part.Of; sent += len(marks) {
		if must(random.Read(capture.MarkBytes(marks))); sent == 0 {
			first = marks[0]
		}
		yield(marks)
	}
	first[len(first)-1]++
	yield([]capture.Mark{first})
	return nil
}

func TestOneReuseAmongMany(t *testing.T) {
	if v := must(capture.Judge(nil, manyMarks(1<<20))); v.Reused != 1 {
		t.Fatalf("got %+v", v)
	}
}

// BenchmarkJudge checks the shares of half an hour at 30,000 signatures a second.
func BenchmarkJudge(b *testing.B) {
	for b.Loop() {
		if v := must(capture.Judge(nil, manyMarks(216_000_000))); v.Reused != 5 {
			b.Fatalf("got %+v in five passes", v)
		}
	}
}
