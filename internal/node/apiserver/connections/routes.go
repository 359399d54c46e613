package connections

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// Route is one thing that HTTP callers can ask for.
type Route struct {
	Name   string // in the metrics and the log
	Method string
	Path   string
	Prefix bool // it takes every path that begins so
	Public bool // it needs no caller
	Reads  bool // it changes nothing, so a token that may only read opens it
	Probe  bool // it needs no TLS either, and answers at once
	// Borrows means that Serve has done with the body when it returns, so the memory can serve another call.
	Borrows bool
	Dialect
	// Serve is called once the caller is admitted and the body read, and must not wait.
	// In some turn of the connection it calls x.finish.
	Serve func(x *Exchange, body []byte)
}

// Dialect is how a family of routes is told who calls, and how it says no.
type Dialect struct {
	Authorization func(*Exchange) string
	Refuse        func(*Reply, *refusal.Refusal)
}

// dispatch admits a request and gives it to its route. It may wait only for the request's body.
func (s *Port) dispatch(x *Exchange) {
	r := x.Request
	to, no := s.find(x)
	if no == nil {
		x.dialect = &to.Dialect
		x.Pass, no = s.admission.Admit(x.session.conn, to.Authorization(x), to.Public, admission.AtWork)
	}
	if no == nil && !to.Reads {
		no = x.Pass.MayChange()
	}
	if no != nil {
		x.Finish(no)
		return
	}
	x.Pass.IdempotencyKey = header(r.Header, "Idempotency-Key", "X-Idempotency-Key")
	x.Pass.Timing.Method, x.Pass.Timing.Arrived, x.Pass.Timing.Traceparent = to.Name, x.arrived, r.Header["Traceparent"]
	var body []byte
	if !to.Public {
		if to.Borrows && x.hasCome() {
			body = x.lendBody()
		} else {
			body, no = x.readBody()
		}
		if no != nil {
			x.Finish(s.cfg.Stamped(no))
			return
		}
		if no = x.Pass.Lapsed(); no != nil {
			x.Finish(no)
			return
		}
	}
	to.Serve(x, body)
}

// lendBody returns a body that has come, until the connection is next read. A call's cost includes that much input.
func (x *Exchange) lendBody() []byte {
	in := x.session.in
	body, _ := in.Peek(int(x.Request.ContentLength))
	_, _ = in.Discard(len(body))
	x.body.done.Store(true)
	return body
}

// readBody takes room for the whole body before it reads any.
func (x *Exchange) readBody() ([]byte, *refusal.Refusal) {
	p, r := x.Pass, x.Request
	if r.ContentLength > pb.MaxRequestBytes {
		return nil, tooLarge()
	}
	// One of unknown length gets room as it grows.
	body, size := []byte(nil), cmp.Or(int(r.ContentLength)+1, admission.FreeBytes)
	for ; len(body) <= pb.MaxRequestBytes; size = min(2*size, pb.MaxRequestBytes+1) {
		if no := p.Read(size - len(body)); no != nil {
			return nil, no
		}
		for body = append(make([]byte, 0, size), body...); len(body) < size; {
			n, err := x.body.Read(body[len(body):size])
			switch body = body[:len(body)+n]; {
			case errors.Is(err, io.EOF) && len(body) <= pb.MaxRequestBytes:
				return body, nil
			case err != nil && !errors.Is(err, io.EOF):
				return nil, ErrCutShort()
			}
		}
	}
	return nil, tooLarge()
}

func tooLarge() *refusal.Refusal {
	return refusal.Invalid("body", "the limit is %d bytes, and that for a message is %d", pb.MaxRequestBytes, ident.MaxMessage).
		WithHTTP(http.StatusRequestEntityTooLarge)
}

func headersTooLarge() *refusal.Refusal {
	return refusal.Invalid("headers", "the limit is %d bytes", maxHeaderBytes).WithHTTP(http.StatusRequestHeaderFieldsTooLarge)
}

// ErrCutShort is not invalid: the network may be why, and the same request may yet be signed.
func ErrCutShort() *refusal.Refusal {
	return refusal.New(service.Retry, "the request was cut short, or took over "+ReadTimeout.String()+" to arrive")
}

func cutShort(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	return network || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

// find matches paths itself, because http.ServeMux rewrites those with "//" or "..", which a name may hold.
func (s *Port) find(x *Exchange) (*Route, *refusal.Refusal) {
	r := x.Request
	var allowed []string
	for i := range s.cfg.Routes {
		to := &s.cfg.Routes[i]
		if rest, found := strings.CutPrefix(r.URL.Path, to.Path); !found || (!to.Prefix && rest != "") {
			continue
		}
		if to.Method == r.Method || to.Method == "" {
			return to, nil
		}
		allowed = append(allowed, to.Method)
	}
	if allowed == nil {
		return nil, refusal.Invalid("path", "there is nothing at %.200q", r.URL.Path).WithHTTP(http.StatusNotFound)
	}
	x.Reply().Header().Set("Allow", strings.Join(allowed, ", "))
	return nil, refusal.Invalid("method", "this path takes %s", strings.Join(allowed, " or ")).WithHTTP(http.StatusMethodNotAllowed)
}
