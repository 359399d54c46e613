package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"keelway.example/oncesig/client"
)

// api makes calls and records them.
type api struct {
	cluster *cluster
	http    *http.Client
	sdks    []*client.Client // each prefers another coordinator
}

func newAPI(c *cluster) *api {
	// An idle connection is dropped before a machine that went silent is owed service again.
	transport := &http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: c.tls.Clone(), IdleConnTimeout: recovery - prompt}
	a := &api{cluster: c, http: &http.Client{Timeout: patience, Transport: transport}}
	for i := range c.nearby() {
		if i == 0 || c.heavy() {
			a.sdks = append(a.sdks, c.sdk(c.Client, i))
		}
	}
	return a
}

// sdk makes a client that prefers the coordinators of its site, from the given one on.
func (c *cluster) sdk(secret string, first int) *client.Client {
	near := c.nearby()
	var urls []string
	for _, n := range slices.Concat(near[first:], near[:first], c.all()) {
		if url := c.process(n).URL; !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	// With its own identity, the SDK takes the path that a bearer token does not.
	access := client.Access{Identity: must(client.LoadIdentity(c.Manifest, secret))}
	config := client.Config{Coordinators: urls, Access: access, Failover: c.rec.Failover, Patience: jobPatience}
	config.TLS = c.tls.Clone()
	return must(client.New(config))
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
	InDoubt   bool   `json:"in_doubt"`
	Unheard   []int
	Stamp     string
	Signature []byte
	Outcome   outcome
	Key       string
	Path      string
	Child     string `json:"id"`
	Disabled  bool
	Keys      []struct {
		key
		Disabled bool
	}
	Next string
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
	a.begin(&c)
	if c.Via == sdk {
		viaSDK(s, &c)
	} else if err := a.viaHTTP(&c, ""); err != nil {
		c.Code, c.Text = unanswered, err.Error()
	}
	c.Time.To = rec.now()
	return &c
}

func (a *api) begin(c *call) {
	c.Time.From = a.cluster.rec.now()
	c.Due = cmp.Or(c.Due, c.Time.From)
	c.Far = c.Via != sdk && !slices.Contains(a.cluster.nearby(), c.Via)
}

type signRequest struct {
	Key     string `json:"key,omitempty"`
	Label   string `json:"label,omitempty"`
	Path    string `json:"path,omitempty"`
	ID      string `json:"request_id,omitempty"`
	Message []byte `json:"message"`
}

func (c *call) request() signRequest {
	r := signRequest{Key: c.Key, Path: c.Path, ID: c.ID, Message: c.Message.bytes()}
	if c.Form == byHeader {
		r.ID = ""
	}
	if c.Form == byLabel {
		r.Key, r.Label = "", c.Label
	}
	return r
}

func (c *call) pathAndBody(cursor string) (string, []byte) {
	switch c.Kind {
	case signCall:
		return "/v1/sign", must(json.Marshal(c.request()))
	case matchCall:
		return "/v1/lookup", must(json.Marshal(c.request()))
	case cancelCall:
		return "/v1/cancel", must(json.Marshal(c.request()))
	case childCall:
		return "/v1/keys/" + c.Key + "?path=" + url.QueryEscape(c.Path), nil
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
	header := a.bearer()
	if c.Earns == denied && c.Barred == "" {
		header["Authorization"][0] += "x"
	}
	if c.Form == byHeader {
		header.Set("Idempotency-Key", c.ID)
	}
	path, body := c.pathAndBody(cursor)
	response, text, err := a.exchange(c.Via, header, path, body)
	if err != nil {
		return err
	}
	var r reply
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	c.Status, c.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	c.take(r)
	if r.Next != "" {
		return a.viaHTTP(c, r.Next)
	}
	if c.Status != http.StatusOK {
		c.takeRefusal(r)
		return nil
	}
	c.Code, c.Text = served, r.Stamp
	return json.Unmarshal([]byte(`"`+r.Message+`"`), &c.GotMessage)
}

func (c *call) take(r reply) {
	c.Signature, c.GotID, c.GotKey, c.GotPath = r.Signature, r.ID, cmp.Or(r.Key, r.Child), r.Path
	c.Stamped, c.Disabled, c.Outcome = r.Stamp != "", c.Disabled || r.Disabled, r.Outcome
	for _, k := range r.Keys {
		c.Keys, c.Disabled = append(c.Keys, k.key), c.Disabled || k.Disabled
	}
}

func (c *call) takeRefusal(r reply) {
	c.Code, c.Text, c.Field, c.Suggested = r.Code, r.Message, r.Field, r.Suggested
	c.InDoubt = r.InDoubt
	c.Unheard = r.Unheard
}

func (a *api) bearer() http.Header {
	return http.Header{"Authorization": {"Bearer " + a.cluster.Token}}
}

// answer is the part of an HTTP response that outlives its body.
type answer struct {
	StatusCode int
	Header     http.Header
}

func (a *api) exchange(via node, header http.Header, path string, body []byte) (answer, []byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := must(http.NewRequest(method, a.cluster.process(via).URL+path, bytes.NewReader(body)))
	maps.Copy(request.Header, header)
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
	client.ErrMessageDropped: dropped, client.ErrMessageNeeded: needed, client.ErrCancelled: cancelled,
}

func viaSDK(s *client.Client, c *call) {
	var err error
	ctx, id, key := context.Background(), client.RequestID(c.ID), must(client.ParseKeyID(c.Key))
	if c.Impatience > 0 {
		var withdraw context.CancelFunc
		ctx, withdraw = context.WithCancel(ctx)
		defer withdraw()
		defer time.AfterFunc(c.Impatience, withdraw).Stop()
	}
	request := client.Request{ID: id, Key: key, Path: c.Path, Message: c.Message.bytes()}
	switch {
	case c.Kind == matchCall:
		c.Signature, err = s.LookupMessage(ctx, request)
	case c.Kind == cancelCall:
		var end client.Cancellation
		end, err = s.Cancel(ctx, request)
		c.Outcome, c.Signature = outcome(end.Outcome), end.Signature
	case c.Path == "":
		c.Signature, err = s.Sign(ctx, id, key, request.Message)
	default:
		c.Signature, err = s.SignDerived(ctx, id, key, c.Path, request.Message)
	}
	c.Code, c.GotID = served, c.ID
	if c.Impatience > 0 && errors.Is(err, context.Canceled) {
		c.Code = withdrawn
	} else if err != nil {
		c.refuseAs(err)
	}
}

// refuseAs records an error of the SDK.
func (c *call) refuseAs(err error) {
	c.Code, c.Text = "untyped", err.Error()
	for target, code := range sdkErrors {
		if errors.Is(err, target) {
			c.Code = code
		}
	}
	if refusal, ok := errors.AsType[*client.Refusal](err); ok {
		c.InDoubt = errors.Is(err, client.ErrInDoubt)
		c.Unheard = refusal.Unheard
	}
}
