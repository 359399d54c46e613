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
	"time"

	"keelway.example/oncesig/client"
)

// api makes calls and records them.
type api struct {
	cluster *cluster
	http    *http.Client
	sdk     *client.Client
}

func newAPI(c *cluster) *api {
	var urls []string
	for _, p := range c.Coordinators {
		urls = append(urls, p.URL)
	}
	// With its own identity, the SDK takes the path that a bearer token does not.
	access := client.Access{Identity: must(client.LoadIdentity(c.Manifest, c.Client))}
	return &api{
		cluster: c,
		http:    &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 256}},
		sdk:     must(client.New(client.Config{Coordinators: urls, Access: access})),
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
}

// do sends c, fills in its answer and records it.
func (a *api) do(c call) *call {
	rec := a.cluster.rec
	c.Time.From = rec.now()
	c.Due = cmp.Or(c.Due, c.Time.From)
	if c.Via == sdk {
		a.viaSDK(&c)
	} else if err := a.viaHTTP(&c); err != nil {
		c.Code, c.Text = unanswered, err.Error()
	}
	c.Time.To = rec.now()
	rec.edit(func(r *record) { r.Calls = append(r.Calls, &c) })
	return &c
}

func (c *call) pathAndBody() (string, []byte) {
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
			return "/v1/keys?limit=10000", nil
		}
		return "/v1/keys?label=" + url.QueryEscape(c.Labels[0]), nil
	}
	return "/v1/stamp", nil
}

func (a *api) viaHTTP(c *call) error {
	token := a.cluster.Token
	if c.Earns == denied {
		token += "x"
	}
	path, body := c.pathAndBody()
	response, text, err := a.exchange(c.Via, token, path, body)
	if err != nil {
		return err
	}
	var r reply
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	c.Status, c.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	c.Signature, c.GotID, c.GotKey, c.Keys = r.Signature, r.ID, r.Key, r.Keys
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

func (a *api) viaSDK(c *call) {
	var err error
	c.Signature, err = a.sdk.Sign(context.Background(), client.RequestID(c.ID), must(client.ParseKeyID(c.Key)), c.Message.bytes())
	c.Code, c.GotID = served, c.ID
	if err == nil {
		return
	}
	c.Code, c.Text = "untyped", err.Error()
	for target, code := range sdkErrors {
		if errors.Is(err, target) {
			c.Code = code
		}
	}
}

type alarms []struct {
	Kind, Detail string
	Party        node
	Age          float64 `json:"age_seconds"`
}

type cellStatus struct {
	Coordinator struct {
		Ready  bool
		Alarms alarms
	}
	Parties []struct {
		Party         node
		Ready         bool
		Keys          int
		JournalLength float64 `json:"journal_length"`
		Alarms        alarms
	}
}

// status asks one coordinator, and records the alarms that it shows. It is empty if there is no answer.
func (a *api) status(via node) (cell cellStatus) {
	rec := a.cluster.rec
	asked := rec.now()
	_, text, err := a.exchange(via, a.cluster.Token, "/v1/status", nil)
	var s struct{ Cells []cellStatus }
	if err != nil || json.Unmarshal(text, &s) != nil || len(s.Cells) == 0 {
		return cell
	}
	cell = s.Cells[0]
	shown := cell.Coordinator.Alarms
	for _, p := range cell.Parties {
		shown = append(shown, p.Alarms...)
	}
	rec.edit(func(r *record) {
		for _, s := range shown {
			age := time.Duration(s.Age * float64(time.Second))
			r.addAlarm(alarm{s.Kind, s.Party, s.Detail, span{asked - age, rec.now() - age}})
		}
	})
	return cell
}

// addAlarm keeps one entry for each raising, with the tightest bounds on its time.
func (r *record) addAlarm(a alarm) {
	for i := range r.Alarms {
		if b := &r.Alarms[i]; a.Kind == b.Kind && a.Party == b.Party && a.Detail == b.Detail && a.Raised.overlaps(b.Raised) {
			b.Raised = span{max(a.Raised.From, b.Raised.From), min(a.Raised.To, b.Raised.To)}
			return
		}
	}
	r.Alarms = append(r.Alarms, a)
}

func (a *api) journalLengths() map[node]uint64 {
	lengths := map[node]uint64{}
	for _, p := range a.status(coordinator(0)).Parties {
		lengths[p.Party] = uint64(p.JournalLength)
	}
	return lengths
}

// unwell says why the cluster is not yet whole, with at least so many keys at each party.
func (a *api) unwell(keys int) string {
	for i := range coordinators {
		cell := a.status(coordinator(i))
		if !cell.Coordinator.Ready || len(cell.Parties) != parties {
			return fmt.Sprintf("%v is ready=%v and hears %d parties", coordinator(i), cell.Coordinator.Ready, len(cell.Parties))
		}
		for _, p := range cell.Parties {
			if !p.Ready || p.Keys < keys {
				return fmt.Sprintf("%v is ready=%v with %d of %d keys", p.Party, p.Ready, p.Keys, keys)
			}
		}
	}
	return ""
}
