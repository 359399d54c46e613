package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"keelway.example/oncesig/client"
)

// api makes calls and records them.
type api struct {
	cluster *cluster
	http    *http.Client
	sdks    []*client.Client // each prefers another coordinator
}

func newAPI(c *cluster) *api {
	var urls []string
	for _, p := range c.Coordinators {
		urls = append(urls, p.URL)
	}
	// With its own identity, the SDK takes the path that a bearer token does not.
	access := client.Access{Identity: must(client.LoadIdentity(c.Manifest, c.Client))}
	a := &api{cluster: c, http: &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	for i := range urls {
		if i == 0 || c.heavy() {
			a.sdks = append(a.sdks, must(client.New(client.Config{Coordinators: slices.Concat(urls[i:], urls[:i]), Access: access})))
		}
	}
	return a
}

func (a *api) close() {
	for _, s := range a.sdks {
		s.Close()
	}
}

// reply has the fields of every JSON answer that the checker reads.
type reply struct {
	Code      code
	Field     string
	Message   string // a refusal's cause, or a lookup's bytes in base64
	ID        string `json:"request_id"`
	Suggested string `json:"suggested_request_id"`
	Stamp     string
	Signature []byte
	Key       string
	Keys      []key
	Next      string
}

// do sends c, fills in its answer and records it.
func (a *api) do(c call) *call { return a.doWith(a.sdks[0], c) }

// doWith is do, with a choice of SDK client.
func (a *api) doWith(s *client.Client, c call) *call {
	answered := a.send(s, c)
	a.cluster.rec.add(answered)
	return answered
}

func (a *api) send(s *client.Client, c call) *call {
	rec := a.cluster.rec
	c.Time.From = rec.now()
	c.Due = cmp.Or(c.Due, c.Time.From)
	if c.Via == sdk {
		viaSDK(s, &c)
	} else if err := a.viaHTTP(&c, ""); err != nil {
		c.Code, c.Text = unanswered, err.Error()
	}
	c.Time.To = rec.now()
	return &c
}

func (c *call) pathAndBody(cursor string) (string, []byte) {
	switch c.Kind {
	case signCall:
		return "/v1/sign", must(json.Marshal(struct {
			Key     string `json:"key"`
			ID      string `json:"request_id"`
			Message []byte `json:"message"`
		}{c.Key, c.ID, c.Message.bytes()}))
	case lookupCall:
		return "/v1/requests/" + url.PathEscape(c.ID), nil
	case createCall:
		return "/v1/keys", must(json.Marshal(map[string][]string{"labels": c.Labels}))
	case findCall:
		if len(c.Labels) == 0 {
			return "/v1/keys?limit=10000&cursor=" + url.QueryEscape(cursor), nil
		}
		return "/v1/keys?label=" + url.QueryEscape(c.Labels[0]), nil
	}
	return "/v1/stamp", nil
}

// viaHTTP sends c. A listing starts at the cursor, and goes on to the last page.
func (a *api) viaHTTP(c *call, cursor string) error {
	token := a.cluster.Token
	if c.Earns == denied && !c.Barred {
		token += "x"
	}
	path, body := c.pathAndBody(cursor)
	response, text, err := a.exchange(c.Via, token, path, body)
	if err != nil {
		return err
	}
	var r reply
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	c.Status, c.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	c.Signature, c.GotID, c.GotKey, c.Keys = r.Signature, r.ID, r.Key, append(c.Keys, r.Keys...)
	c.Stamped = r.Stamp != ""
	if r.Next != "" {
		return a.viaHTTP(c, r.Next)
	}
	if c.Status != http.StatusOK {
		c.Code, c.Text, c.Field, c.Suggested = r.Code, r.Message, r.Field, r.Suggested
		return nil
	}
	c.Code, c.Text = served, r.Stamp
	return json.Unmarshal([]byte(`"`+r.Message+`"`), &c.GotMessage)
}

// answer is the part of an HTTP response that outlives its body.
type answer struct {
	StatusCode int
	Header     http.Header
}

func (a *api) exchange(via node, token, path string, body []byte) (answer, []byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := must(http.NewRequest(method, a.cluster.process(via).URL+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := a.http.Do(request)
	if err != nil {
		return answer{}, nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.Header}, text, err
}

var sdkErrors = map[error]code{
	client.ErrRetry: retry, client.ErrConflict: conflict, client.ErrOutcomeUnknown: outcomeUnknown, client.ErrDenied: denied,
	client.ErrUnknownKey: unknownKey, client.ErrInvalid: invalid, client.ErrNotFound: notFound,
}

func viaSDK(s *client.Client, c *call) {
	var err error
	c.Signature, err = s.Sign(context.Background(), client.RequestID(c.ID), must(client.ParseKeyID(c.Key)), c.Message.bytes())
	c.Code, c.GotID = served, c.ID
	if err == nil {
		return
	}
	c.refuseAs(err)
}

// refuseAs records an error of the SDK.
func (c *call) refuseAs(err error) {
	c.Code, c.Text = "untyped", err.Error()
	for target, code := range sdkErrors {
		if errors.Is(err, target) {
			c.Code = code
		}
	}
}
