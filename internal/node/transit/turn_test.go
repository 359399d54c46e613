package transit

import (
	"context"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

// oneKey knows every name, and does nothing else.
type oneKey struct{ Cluster }

func (oneKey) Find(context.Context, string) (ident.Key, error) { return ident.Key{}, nil }

func post(t *testing.T, turn Turn, path, body string) Reply {
	return Serve(t.Context(), oneKey{}, &Request{Method: http.MethodPost, URL: &url.URL{Path: mount + path}, Body: []byte(body), Turn: turn})
}

func batchOf(n int, item string) string {
	return `{"batch_input":[` + item + strings.Repeat(","+item, n-1) + `]}`
}

func TestAClientsLargeCallsComputeOneAtATime(t *testing.T) {
	const item = `{"input":"aGk=","signature":"vault:v1:aGk="}`
	var turns Turns
	busy, other := ident.Client{1}, ident.Client{2}
	turns.Of(busy) <- struct{}{}
	large := `{"name":"` + strings.Repeat("n", lightBody) + `"}`
	for _, c := range []struct {
		client     ident.Client
		path, body string
		status     int
	}{
		{busy, "verify/k", batchOf(2, item), http.StatusServiceUnavailable},
		{busy, "sign/k", large, http.StatusServiceUnavailable},
		{busy, "keys/k", large, http.StatusServiceUnavailable},
		{busy, "verify/k", item, http.StatusOK},
		{other, "verify/k", batchOf(MaxBatch, item), http.StatusOK},
		{other, "sign/k", large, http.StatusBadRequest},
		{other, "verify/k", batchOf(2, item), http.StatusOK},
	} {
		if got := post(t, turns.Of(c.client), c.path, c.body); got.Status != c.status {
			t.Errorf("%s of %d bytes, by client %d: %d %.100s", c.path, len(c.body), c.client[0], got.Status, got.Body)
		}
	}
}

func TestALongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	list := batchOf(250_000, "0")
	for _, body := range []string{list, strings.Replace(list, "batch_input", "salt_length", 1)} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := post(t, make(Turn, 1), "sign/k", body)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; got.Status != http.StatusBadRequest || used > 8*uint64(len(body)) {
			t.Errorf("%.20s took %d bytes, and got %d %s", body, used, got.Status, got.Body)
		}
	}
	const everything = `{"input":"","signature":"","context":"","reference":"","signature_context":"","hmac":"","cmac":"","mac_length":0}`
	if got := post(t, make(Turn, 1), "verify/k", batchOf(MaxBatch, everything)); got.Status != http.StatusOK {
		t.Errorf("the fullest batch got %d %s", got.Status, got.Body)
	}
}
