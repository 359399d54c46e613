package desk

import (
	"context"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// Service is the blocking form of a desk.
type Service interface {
	service.Keys
	// Recall is [Desk.Recall].
	Recall(context.Context, service.CreateKeys, service.Approval) (service.Created, error)
	// NoKey is [Desk.NoKey].
	NoKey(context.Context, ident.Key, service.Approval) bool
}

// NewService returns a desk's service. step must run a function as a
// step of the desk's machine, and desk is called only from there. Any cell's
// desk finds keys, but only that of the first cell creates them.
func NewService(step func(func()), desk func() *Desk) Service { return blocking{step, desk} }

type blocking struct {
	step func(func())
	desk func() *Desk
}

func (b blocking) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	return wait(ctx, b, (*Desk).Create, r, a)
}

func (b blocking) Recall(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	return wait(ctx, b, (*Desk).Recall, r, a)
}

func (b blocking) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	return wait(ctx, b, (*Desk).List, r, a)
}

func (b blocking) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	return wait(ctx, b, (*Desk).Find, r, a)
}

func (b blocking) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	return wait(ctx, b, (*Desk).FindAll, r, a)
}

func (b blocking) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	return wait(ctx, b, (*Desk).Get, r, a)
}

func (b blocking) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	return wait(ctx, b, (*Desk).Vouch, r, a)
}

func (b blocking) NoKey(ctx context.Context, key ident.Key, a service.Approval) bool {
	absent, _ := wait(ctx, b, (*Desk).NoKey, key, a)
	return absent
}

// wait leaves the desk to finish a call whose caller has gone, so that no run is
// cut short needlessly.
func wait[Request, Result any](ctx context.Context, b blocking,
	call func(*Desk, Request, service.Approval, func(Result, *service.Refusal)), r Request, a service.Approval,
) (none Result, err error) {
	type outcome struct {
		result  Result
		refusal *service.Refusal
	}
	done := make(chan outcome, 1)
	b.step(func() {
		call(b.desk(), r, a, func(result Result, refusal *service.Refusal) { done <- outcome{result, refusal} })
	})
	select {
	case <-ctx.Done():
		return none, refuse(service.Retry, "the call ended before the parties answered: %v", ctx.Err())
	case o := <-done:
		if o.refusal != nil {
			return none, o.refusal
		}
		return o.result, nil
	}
}
