package access

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/policy"
)

func (c *cluster) editGuest(parties []*dev.Node, edit func(*policy.Client)) {
	c.amend(parties, func(r *policy.Rules) {
		guest, err := r.Find("guest")
		c.Must(err)
		edit(guest)
	})
}

func TestAClientThatOnlyReadsChangesNothing(t *testing.T) {
	c := start(t, dev.Plan{Threshold: 2, Parties: 3})
	api, key := c.Client(), c.Keys[0]
	reader := c.as(c.guest(), c.Coordinators[0])
	c.editGuest(c.Parties, func(guest *policy.Client) { guest.Read = []string{client.DefaultGroup} })
	hidden, err := api.CreateKeys(t.Context(), "treasury", []string{"cold"}, nil)
	c.Must(err)
	signed, secret := c.signs(api, key), c.signs(api, hidden[0])
	unsent, err := api.NewRequestID(t.Context(), "")
	c.Must(err)

	c.noShares(c.Parties, func() {
		_, err := reader.Lookup(t.Context(), signed)
		c.Must(err)
		_, err = reader.LookupMessage(t.Context(), client.Request{ID: signed, Key: key.ID, Message: message})
		c.Must(err)
		if page, err := reader.ListKeys(t.Context(), "", "", 0); err != nil || len(page.Keys) != len(c.Keys) {
			t.Errorf("it sees %v, %v", page.Keys, err)
		}
		_, err = reader.Lookup(t.Context(), secret)
		c.denied("another group's signature", err)
		c.deniedToSign("signing", reader, key)
		_, err = reader.Cancel(t.Context(), client.Request{ID: unsent, Key: key.ID, Message: message})
		c.denied("cancelling", err)
		_, err = reader.CreateKeys(t.Context(), "", []string{"mine"}, nil)
		c.denied("making a key", err)
		_, err = reader.Freeze(t.Context(), "", client.Target{Key: key.ID})
		c.denied("freezing", err)
	})
	_, err = api.Sign(t.Context(), unsent, key.ID, message)
	c.Must(err)
}

func TestOneOperatorCanCapAClientsKeys(t *testing.T) {
	c := start(t, dev.Plan{Threshold: 2, Parties: 3})
	who := c.guest()
	c.editGuest(c.Parties, func(guest *policy.Client) { guest.Allow([]string{"g0", "g1"}, true) })
	c.editGuest(c.Parties[:1], func(guest *policy.Client) { guest.MaxKeys = 10 })
	var made atomic.Int64
	var calls sync.WaitGroup
	for i := range 8 {
		guest := c.as(who, c.Coordinators[i/4])
		calls.Go(func() {
			keys, err := guest.CreateKeys(t.Context(), fmt.Sprint("g", i%2), []string{fmt.Sprint(i, "a"), fmt.Sprint(i, "b"), fmt.Sprint(i, "c")}, nil)
			made.Add(int64(len(keys)))
			if err != nil && !errors.Is(err, client.ErrDenied) {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if made.Load() > 10 {
		t.Fatalf("calls at once made %d keys", made.Load())
	}
	guest := c.as(who, c.Coordinators[0])
	var rest []string
	for i := made.Load(); i < 10; i++ {
		rest = append(rest, fmt.Sprint("last-", i))
	}
	for range 2 {
		_, err := guest.CreateKeys(t.Context(), "g0", rest, nil)
		c.Must(err)
	}
	_, err := guest.CreateKeys(t.Context(), "g1", []string{"one too many"}, nil)
	if !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), "they have 10") {
		t.Errorf("past the cap: %v", err)
	}
	_, err = c.Client().CreateKeys(t.Context(), "g1", []string{"another client's"}, nil)
	c.Must(err)
}
