package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/credential"
)

// jsonCaller speaks HTTP/1.1, so calls that overlap take further connections.
// Unlike net/http's client, it has no goroutines for those that are idle.
type jsonCaller struct {
	client  *Client
	address *url.URL
	idle    chan net.Conn
	token   string          // if set, idle is shared with the balancer's other callers
	bearer  string          // a gateway's token, with connections of its own
	h2      *http.Transport // if set, the calls go through it; it offers HTTP/2 as well, as curl does
}

var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// pooled is more connections than a process can have to one address.
const pooled = 1 << 16

// joinPool adds one connection to those that a balancer's callers share. They are used in turn, so all stay busy.
func (c *Client) joinPool(ctx context.Context, to Coordinator, address *url.URL) (caller, error) {
	conn, err := c.connect(ctx, address, "http/1.1")
	if err != nil {
		return nil, err
	}
	pool, known := c.pools.Load(to.URL)
	if !known {
		pool, _ = c.pools.LoadOrStore(to.URL, make(chan net.Conn, pooled))
	}
	j := &jsonCaller{client: c, address: address, idle: pool.(chan net.Conn), token: to.Token}
	j.idle <- conn
	return j, nil
}

func (c *Client) dialJSON(ctx context.Context, to Coordinator, address *url.URL) (caller, error) {
	if to.Token != "" {
		return c.joinPool(ctx, to, address)
	}
	kept := callsAtOnce
	if to.Session {
		kept = 1
	}
	j := &jsonCaller{client: c, address: address, idle: make(chan net.Conn, kept)}
	if to.API == workload.JSON2 {
		j.h2 = &http.Transport{TLSClientConfig: c.Access.TLS.Clone(), ForceAttemptHTTP2: true, MaxIdleConnsPerHost: kept}
	}
	return j, nil
}

func (j *jsonCaller) sign(ctx context.Context, r *client.Request) (answer, error) {
	call := untagged(r)
	if j.token == "" {
		call.Tags = j.client.tags(r)
	}
	body, err := json.Marshal(struct {
		Key      string  `json:"key"`
		Path     *string `json:"path,omitempty"`
		ID       string  `json:"request_id"`
		Message  []byte  `json:"message"`
		Tags     []byte  `json:"tags,omitempty"`
		Approval []byte  `json:"approval,omitempty"`
	}{call.Key, call.Path, call.RequestId, call.Message, call.Tags, call.Approval})
	if err != nil {
		return answer{}, err
	}
	return j.do(ctx, "POST /v1/sign", credential.Calls(call), body)
}

func (j *jsonCaller) stamp(ctx context.Context) (answer, error) {
	return j.do(ctx, "GET /v1/stamp", credential.GetStamp, nil)
}

func (j *jsonCaller) close() {
	if j.h2 != nil {
		j.h2.CloseIdleConnections()
	}
	for {
		select {
		case conn := <-j.idle:
			if conn.Close(); j.token != "" {
				return
			}
		default:
			return
		}
	}
}

func (j *jsonCaller) authorization(of credential.Subject) string {
	if token := cmp.Or(j.token, j.bearer); token != "" {
		return "Bearer " + token
	}
	return j.client.authorization(of)
}

// do tries a connection that was idle, and if that has been closed meanwhile, a new one.
func (j *jsonCaller) do(ctx context.Context, route string, subject credential.Subject, body []byte) (answer, error) {
	if j.h2 != nil {
		return j.roundTrip(ctx, route, subject, body)
	}
	select {
	case conn := <-j.idle:
		if a, err := j.exchange(ctx, conn, route, subject, body); err == nil {
			return a, nil
		}
	default:
	}
	conn, err := j.client.connect(ctx, j.address, "http/1.1")
	if err != nil {
		return answer{}, err
	}
	return j.exchange(ctx, conn, route, subject, body)
}

// exchange makes one call, and then keeps or closes the connection.
func (j *jsonCaller) exchange(ctx context.Context, conn net.Conn, route string, subject credential.Subject, body []byte) (a answer, err error) {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	in, _ := readers.Get().(*bufio.Reader)
	in.Reset(conn)
	var response *http.Response
	defer func() {
		if readers.Put(in); stop() && err == nil && !response.Close {
			select {
			case j.idle <- conn:
				return
			default:
			}
		}
		conn.Close()
	}()
	if _, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		route, j.address.Host, j.authorization(subject), len(body), body); err != nil {
		return a, err
	}
	if response, err = http.ReadResponse(in, nil); err != nil {
		return a, err
	}
	return answerIn(response, route)
}

func (j *jsonCaller) roundTrip(ctx context.Context, route string, subject credential.Subject, body []byte) (answer, error) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(ctx, method, j.address.String()+path, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header = http.Header{"Authorization": {j.authorization(subject)}, "Content-Type": {"application/json"}}
	response, err := j.h2.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	return answerIn(response, route)
}

func answerIn(response *http.Response, route string) (a answer, err error) {
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(text, &a)
	}
	if err == nil && (response.StatusCode == http.StatusOK) != (a.Code == "") {
		err = fmt.Errorf("%s: status %s with the body %q", route, response.Status, text)
	}
	return a, err
}
