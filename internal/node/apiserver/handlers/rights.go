package handlers

import (
	"context"
	"fmt"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/mark"
)

// MaySign implements pb.SignerServer.
func (a *API) MaySign(ctx context.Context, r *pb.MaySignRequest) (*pb.MaySignResponse, error) {
	question, no := a.readSigners(r.Keys)
	if no != nil {
		return nil, no
	}
	p := admission.PassOf(ctx)
	if no := p.Work(len(r.Keys) * itemCost); no != nil {
		return nil, no
	}
	ask := askKeys[service.FindKeys, []service.Finding]
	if len(r.Keys) == 0 && len(r.Store) > 0 && p.TakePoll() {
		ask = askFree
	}
	found, err := ask(ctx, a, question, r.Tags, func(ctx context.Context, q service.FindKeys, newest service.Approval) ([]service.Finding, error) {
		if epoch := a.stillSigning(); epoch != nil {
			earlier := newest
			earlier.Epoch = epoch.FirstCell
			for _, tags := range append(r.EarlierTags, nil) { // the last is for a token
				if approve(&earlier.Tags, epoch, p.Caller, tags, q.Digest) == nil {
					return a.findInEither(ctx, q, earlier, newest)
				}
			}
		}
		return a.keys.FindAll(ctx, q, newest)
	})
	if err != nil {
		return nil, err
	}
	reply := new(pb.MaySignResponse)
	if len(r.Store) > 0 {
		if reply.Marks, no = a.relayMark(ctx, r); no != nil {
			return nil, no
		}
	}
	for i, f := range found {
		verdict := &pb.SigningVerdict{Key: r.Keys[i]}
		if no := f.ToSign(); no != nil {
			verdict.Refusal = refusal.Of(no).Body
		}
		reply.Verdicts = append(reply.Verdicts, verdict)
	}
	return reply, nil
}

// relaysAtOnce leaves most of the questions that a party lets a coordinator have to its gateway.
const relaysAtOnce, relayWithin = 32, 300 * time.Millisecond

// relayMark is for a client that the parties have just accepted. They check the mark.
func (a *API) relayMark(ctx context.Context, r *pb.MaySignRequest) ([]byte, *refusal.Refusal) {
	var shown []mark.Signed
	if len(r.Store) != len(mark.Store{}) {
		return nil, refusal.Invalid("store", "it must have %d bytes", len(mark.Store{}))
	}
	if len(r.Mark) > 0 {
		shown = make([]mark.Signed, 1)
		if codec.Decode(r.Mark, shown[0].Fields) != nil {
			return nil, refusal.Invalid("mark", "this is none")
		}
		if no := admission.PassOf(ctx).MayChange(); no != nil {
			return nil, no
		}
	}
	ctx, cancel := context.WithDeadline(ctx, service.Deadline(ctx).Add(relayWithin))
	defer cancel()
	if a.relays.Acquire(ctx, 1) != nil {
		return nil, refusal.New(service.Retry, "too many job stores are waiting for the parties")
	}
	defer a.relays.Release(1)
	heard, err := a.poller.Relay(ctx, mark.Store(r.Store), shown)
	if err != nil {
		return nil, refusal.Of(err)
	}
	return codec.Append(nil, (*mark.Heard)(&heard).Fields), nil
}

func (a *API) readSigners(keys []*pb.SigningKey) (service.FindKeys, *refusal.Refusal) {
	question := service.FindKeys{AsUser: true}
	if len(keys) > service.MaxReadable {
		return question, refusal.Invalid("keys", "one call takes at most %d, and this one has %d", service.MaxReadable, len(keys))
	}
	for i, given := range keys {
		id, err := ident.ParseKey(given.Key)
		path, no := a.pathOf(given.Path)
		if err != nil {
			no = refusal.Invalid("key", "%v", err)
		}
		if no != nil {
			return question, no.Within(fmt.Sprintf("keys[%d].", i))
		}
		question.Readable = append(question.Readable, service.GetKey{ID: id, Path: path})
	}
	return question, nil
}
