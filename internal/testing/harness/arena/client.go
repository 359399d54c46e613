package arena

import (
	"context"
	"crypto/rand"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

const (
	burst = 48
	// burstWait is well past the second within which a coordinator answers.
	burstWait = 5 * time.Second
)

// Sign has an honest client send new requests through a coordinator, and check
// each answer, until enough is content with the number of valid signatures.
func (a *Arena) Sign(ctx context.Context, c *Coordinator, enough func(signed int) bool) error {
	var stream *client.Stream
	answers, signed := make(chan client.Answer, burst), 0
	defer func() {
		if stream != nil {
			stream.Close()
		}
	}()
	return Await(ctx, "enough signatures through "+c.node.Name, func() bool {
		if stream == nil {
			mine := make(chan client.Answer, burst)
			stream, _ = client.OpenStream(ctx, c.node.URL(), client.StreamConfig{Access: a.user.Access, OnAnswers: func(batch []client.Answer) {
				for _, answer := range batch {
					mine <- answer
				}
			}}) // nil while the coordinator is starting
			answers = mine
		}
		if stream == nil || !stream.Ready() || stream.Stamp() == "" {
			return false
		}
		more, answered := a.signBurst(stream, answers)
		if signed += more; !answered {
			stream.Close()
			stream = nil
		}
		return enough(signed)
	})
}

func (a *Arena) signBurst(stream *client.Stream, answers <-chan client.Answer) (signed int, answered bool) {
	requests := make([]client.Request, burst)
	for i := range requests {
		name := rand.Text()
		r := client.Request{Ref: uint64(i), ID: stream.Stamp().ID(name), Key: a.keys[i%len(a.keys)], Message: []byte("pay invoice " + name)}
		if a.cfg.Binding == frost.BIP445 {
			r.Path = []string{"tr", "", "0/5/tr"}[i%3]
		}
		a.Record.edit(func(record *Record) { record.approved[approval{name, ident.Key(r.Key), string(r.Message)}] = true })
		if requests[i] = r; stream.Send(r) != nil {
			return 0, false
		}
	}
	for timeout, left := time.After(burstWait), burst; left > 0; left-- {
		select {
		case <-timeout:
			return signed, false
		case answer := <-answers:
			switch r := &requests[answer.Ref]; {
			case answer.Refusal != nil:
			case solver.Verify(a.cfg.Binding, ident.Key(r.Key), r.Path, r.Message, answer.Signature):
				signed++
				a.Record.edit(func(record *Record) { record.counts.Signatures++ })
			default:
				a.Record.edit(func(record *Record) { record.counts.Invalid++ })
			}
		}
	}
	return signed, true
}

// TryKey asks for one more key, for a short while. If the key is confirmed, the
// client signs with it from then on.
func (a *Arena) TryKey(ctx context.Context, c *Coordinator) error {
	sdk, err := client.New(client.Config{Access: a.user.Access, Coordinators: []string{c.node.URL()}})
	if err != nil {
		return err
	}
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	made, refusal := sdk.CreateKeys(ctx, "", []string{a.newPath("key")}, nil)
	if refusal != nil {
		return nil // one liar may stop a key from being made
	}
	a.keys = append(a.keys, made[0].ID)
	return a.learnKeys()
}
