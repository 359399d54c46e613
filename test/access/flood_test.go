package access

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var floodLimit = flag.Int("flood-limit", 0, "the rate limit of the tenant that floods; zero skips that drill")

// The guest sends ten times its limit for ten seconds. The other tenant sends as much as that limit, to the same gateway.
func TestSigningBesideATenantsFlood(t *testing.T) {
	if *floodLimit == 0 {
		t.Skip("it measures; give -flood-limit")
	}
	plan := withGuests(t, t.TempDir(), "flood")
	addGuest := plan.Coordinator
	plan.Coordinator = func(n *dev.Node, cfg *config.Coordinator) {
		addGuest(n, cfg)
		cfg.Gateways[0].RateLimit = *floodLimit
	}
	c := start(t, plan)
	c.guest(client.DefaultGroup)
	c.AwaitSeated(c.Parties...)
	other := c.connect(c.Coordinators[0], client.Access{Token: c.Token})
	load := c.StartSteady(&testcluster.Steady{Clients: []*client.Client{other}, Rate: *floodLimit, Deadline: 2 * time.Second})

	var mu sync.Mutex
	var calls sync.WaitGroup
	statuses := map[int]int{}
	rate := 10 * *floodLimit
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: rate, MaxConnsPerHost: rate}}
	began := time.Now()
	for i := range 10 * rate {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		calls.Go(func() {
			status := c.statusOfSigning(web, guestToken("flood"))
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	calls.Wait()
	t.Logf("the flood took %v, and got the statuses %v", time.Since(began), statuses)
	failures, summary := load.Finish()
	t.Log("the other tenant: ", summary)
	if len(failures) > 0 {
		t.Error(failures[0])
	}
}

// statusOfSigning is zero for a call that got no answer.
func (c *cluster) statusOfSigning(web *http.Client, token string) int {
	body := fmt.Sprintf(`{"key": "%v", "message": "aGk="}`, c.Keys[0].ID)
	request, _ := http.NewRequest(http.MethodPost, c.Coordinators[0].URL()+"/v1/sign", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := web.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}
