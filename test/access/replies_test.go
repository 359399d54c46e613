package access

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/policy"
)

// answer has the fields of the JSON replies that these tests read.
type answer struct {
	text string

	ID, Parent, Path, Key string
	DerivedKey            string `json:"derived_key"`
	Signature             []byte
	Code, Message         string
	Results               []answer
	Refusal               *answer
}

// ask calls the gateway, with a POST if there is a body, until the answer is not retry.
func (c *cluster) ask(path, body string) (got answer) {
	c.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	c.Await(func() error {
		request, err := http.NewRequestWithContext(c.t.Context(), method, c.Coordinators[0].URL()+path, strings.NewReader(body))
		c.Must(err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		c.Must(err)
		got = answer{text: string(text)}
		c.Must(json.Unmarshal(text, &got))
		if strings.Contains(got.text, `"code":"retry"`) {
			return errors.New(got.text)
		}
		return nil
	})
	return got
}

func TestRepliesNameTheDerivedKeyAndItsPath(t *testing.T) {
	c := start(t, dev.Plan{})
	parent := c.Keys[0].ID
	derive := func(path string) client.KeyID {
		child, err := client.Ed25519.Derive(parent, path)
		c.Must(err)
		return child
	}
	var found answer
	for query, path := range map[string]string{"a+b": "a b", "a%2Bb": "a+b", "Zoe%CC%88": "Zo\u00eb"} {
		found = c.ask(fmt.Sprint("/v1/keys/", parent, "?path=", query), "")
		if found.ID != derive(path).String() || found.Path != path || found.Parent != parent.String() {
			t.Errorf("?path=%s gives %s", query, found.text)
		}
	}
	if got := c.ask("/v1/vouchers", `{"keys":[`+found.text+`]}`); got.Code != "invalid" || !strings.Contains(got.Message, "send its parent") {
		t.Errorf("vouching for a derived key gives %s", got.text)
	}
	stored := c.ask("/v1/keys/"+found.Parent, "")
	if got := c.ask("/v1/vouchers", `{"keys":[`+stored.text+`]}`); got.Code != "" || strings.Contains(stored.text, "parent") {
		t.Errorf("vouching for %s gives %s", stored.text, got.text)
	}

	request := func(name, path string) string {
		id, err := c.Client().NewRequestID(t.Context(), name)
		c.Must(err)
		return fmt.Sprintf(`{"key":"%v","request_id":%q,"message":"aGk="%s}`, parent, id, path)
	}
	child := derive("a+b")
	verifies := func(call string, got answer) {
		t.Helper()
		if got.Key != parent.String() || got.DerivedKey != child.String() || !ed25519.Verify(child[:], []byte("hi"), got.Signature) {
			t.Errorf("%s gives %+v", call, got)
		}
	}
	body := request("one", `,"path":"a+b"`)
	for _, path := range []string{"/v1/sign", "/v1/sign", "/v1/lookup", "/v1/cancel"} {
		verifies(path, c.ask(path, body))
	}
	batch := c.ask("/v1/sign/batch", `{"requests":[`+request("two", `,"path":"a+b"`)+`]}`)
	if len(batch.Results) != 1 {
		t.Fatal(batch.text)
	}
	verifies("a batch", batch.Results[0])

	// Unicode 15.0 lacks U+0378, so that path's address is never given out.
	for name, path := range map[string]string{"stored": "", "unassigned": `,"path":"\u0378"`} {
		if got := c.ask("/v1/sign", request(name, path)); got.Signature == nil || strings.Contains(got.text, "derived_key") {
			t.Errorf("%s: %s", name, got.text)
		}
	}
}

func TestATenantThatLeavesItsGroupOutIsTold(t *testing.T) {
	const hint = `the call is for group "default"`
	c := start(t, dev.Plan{})
	c.amend(c.Parties, func(r *policy.Rules) {
		r.Clients[0].Use = []string{"retail"}
		r.Clients[0].Create = []string{"retail"}
	})
	for _, call := range [][2]string{
		{"/v1/keys?label=new", ""},
		{"/v1/keys", `{"labels":["new"]}`},
		{"/v1/sign", `{"label":"new","message":""}`},
		{"/v1/sign/batch", `{"requests":[{"label":"new","message":""},{"label":"other","message":""}]}`},
	} {
		got := c.ask(call[0], call[1])
		if denials := strings.Count(got.text, `"denied"`); denials == 0 || strings.Count(got.text, strings.ReplaceAll(hint, `"`, `\"`)) != denials {
			t.Errorf("%s gives %s", call, got.text)
		}
	}
	if got := c.ask("/v1/keys?label=new&group=cards", ""); got.Code != "denied" || strings.Contains(got.Message, hint) {
		t.Errorf("another group gives %s", got.text)
	}
}
