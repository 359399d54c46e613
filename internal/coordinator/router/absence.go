package router

import (
	"cmp"
	"context"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// To say that a key does not exist, a party needs word from its twins in the two lowest cells, and has no link to
// any other party there (rule 29). Both cells may have t parties up while fewer than t operators have both. Only a
// coordinator can then put their words together. A key is absent if t parties of each say so after the question (rule 31).
// The first cell's word is not enough: it may have been removed, or have gone back to older disks.

// askAgainWithin counts from the start of the call, so that a refusal is no later than any other.
const askAgainWithin = service.Prompt

// lowest is the two lowest cells, of which there must be a second.
func (v *view) lowest() [2]ident.Cell { return [2]ident.Cell{v.maker.number, v.second.number} }

func (v *view) bothReady() bool {
	return v.second != nil && v.second.machine.Ready() && v.maker.machine.Ready()
}

// question is one kind of question about keys.
type question[Request, Result any] struct {
	ask func(service.Keys, context.Context, Request, service.Approval) (Result, error)
	// unsettled, unless it is nil, reports whether part of an answer is retry.
	unsettled func(Result) bool
	// join, unless it is nil, checks what the first cell's answer leaves out against the second's. It reports whether that decides it.
	join func(first, second Result) (Result, bool)
}

var (
	getting    = question[service.GetKey, service.KeyInfo]{ask: service.Keys.Get}
	finding    = question[service.FindKey, service.KeyInfo]{ask: service.Keys.Find}
	vouching   = question[service.VouchKeys, []service.Voucher]{ask: service.Keys.Vouch}
	findingAll = question[service.FindKeys, []service.Finding]{ask: service.Keys.FindAll, unsettled: anyRetry, join: joinFindings}
	listing    = question[service.ListKeys, service.KeyPage]{ask: service.Keys.List, join: joinPages}
)

// read puts the question to the best cell. If that cannot tell, it asks the two lowest.
func (q question[Request, Result]) read(ctx context.Context, v *view, r Request, a service.Approval) (Result, error) {
	again, cancel := context.WithTimeout(ctx, askAgainWithin)
	defer cancel()
	result, err := q.askServing(ctx, again, v, r, a)
	settled := !isRetry(err) && (q.unsettled == nil || !q.unsettled(result))
	if settled || !v.bothReady() || again.Err() != nil {
		return result, err
	}
	a.Lowest = v.lowest()
	joined, joinedErr := q.askBoth(again, v.maker.keys, v.second.keys, r, a)
	if isRetry(joinedErr) {
		return result, err
	}
	return joined, joinedErr
}

// askServing asks the best cell. If that fails meanwhile, it does not wait for it, but asks the one that takes its place,
// for as long as again lasts.
func (q question[Request, Result]) askServing(ctx, again context.Context, v *view, r Request, a service.Approval) (Result, error) {
	c := cmp.Or(v.serving(), v.stamps[0])
	replaced := func() bool { return !c.able() && v.serving() != nil }
	there, leave := context.WithCancel(ctx)
	defer leave()
	go func() {
		for range loop.Beats(there, TendInterval) {
			if replaced() {
				leave()
			}
		}
	}()
	result, err := q.ask(c.keys, there, r, a)
	if isRetry(err) && replaced() && again.Err() == nil {
		return q.ask(cmp.Or(v.serving(), c).keys, again, r, a)
	}
	return result, err
}

var errCellsDiffer = &service.Refusal{Code: service.Retry, Message: "the two lowest cells do not agree on which keys there are yet"}

// askBoth takes the first cell's word that a key exists, and only that of both that one does not.
func (q question[Request, Result]) askBoth(ctx context.Context, first, second service.Keys, r Request, a service.Approval) (Result, error) {
	result, err := q.ask(first, ctx, r, a)
	if hasCode(err, service.UnknownKey) {
		return q.ask(second, ctx, r, a)
	}
	if err != nil || q.join == nil {
		return result, err
	}
	other, err := q.ask(second, ctx, r, a)
	if err != nil {
		return other, err
	}
	joined, decided := q.join(result, other)
	if !decided {
		return joined, errCellsDiffer
	}
	return joined, nil
}

func refusedAs(f service.Finding, code service.Code) bool {
	return f.Refusal != nil && f.Refusal.Code == code
}

func anyRetry(found []service.Finding) bool {
	return slices.ContainsFunc(found, func(f service.Finding) bool { return refusedAs(f, service.Retry) })
}

func joinFindings(first, second []service.Finding) ([]service.Finding, bool) {
	for i := range first {
		if refusedAs(first[i], service.UnknownKey) {
			first[i] = second[i]
		}
	}
	return first, true
}

// joinPages is the first cell's page, if the second has no other key as far as that goes.
func joinPages(first, second service.KeyPage) (service.KeyPage, bool) {
	listed := map[ident.Key]bool{}
	for _, key := range first.Keys {
		listed[key.ID] = true
	}
	for _, key := range second.Keys {
		if !listed[key.ID] && reaches(first, key) {
			return service.KeyPage{}, false
		}
	}
	// A page that was cut short says nothing of the keys after it.
	cutShort := second.Next != "" && (first.Next == "" || slices.ContainsFunc(first.Keys, func(key service.KeyInfo) bool { return !reaches(second, key) }))
	if cutShort {
		return service.KeyPage{}, false
	}
	return first, true
}

// reaches reports whether a key's place is on a page, or before it.
func reaches(page service.KeyPage, key service.KeyInfo) bool {
	if page.Next == "" || len(page.Keys) == 0 {
		return page.Next == ""
	}
	return wire.KeyEntry(key).Compare(wire.KeyEntry(page.Keys[len(page.Keys)-1])) <= 0
}

// askLowest returns the AskLowest of a cell's desk, which bounds how many are under way.
func (r *Router) askLowest(c *cell) func(ident.Key, func(bool)) {
	return func(key ident.Key, done func(absent bool)) {
		v := r.view.Load()
		if !v.bothReady() {
			done(false)
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 2*askAgainWithin)
			defer cancel()
			a := service.Approval{Unproven: true, Lowest: v.lowest()}
			absent := v.maker.keys.NoKey(ctx, key, a) && v.second.keys.NoKey(ctx, key, a)
			c.Step(func() { done(absent) })
		}()
	}
}
