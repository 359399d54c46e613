package apiserver

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

// expressAfter is how many signatures net/http serves on a connection before that
// moves to the express lane. Moving there and back costs as much as one call.
const expressAfter = 4

// express serves connections that send one ordinary sign call after another, for
// which net/http's own work is a third of the cost. It refuses nothing itself: at
// the first request that is not ordinary, net/http gets the connection back with
// that request unread.
type express struct {
	api     *api
	toHTTP  *handoff
	closing context.Context // take no more requests
	killed  context.Context // abandon those under way
	running sync.RWMutex    // read-locked by each connection
}

// connKey is the context key of a request's *peekedConn.
type connKey struct{}

// offer is told of each signature that net/http has served. If it takes the
// connection, it returns when it has done with it.
func (x *express) offer(w http.ResponseWriter, r *http.Request) {
	conn, _ := r.Context().Value(connKey{}).(*peekedConn)
	if conn.signed++; conn.signed < expressAfter || r.Close || !r.ProtoAtLeast(1, 1) || !x.running.TryRLock() {
		return
	}
	defer x.running.RUnlock()
	control := http.NewResponseController(w)
	if control.Flush() != nil {
		return
	}
	_, buffers, err := control.Hijack()
	if err != nil {
		return
	}
	conn.unread(buffers.Reader)
	buffers.Reader.Reset(conn)
	if !x.serve(conn, buffers.Reader) {
		_ = conn.Close()
		return
	}
	conn.unread(buffers.Reader)
	conn.signed = 0
	x.toHTTP.give(conn)
}

// wait returns when the lane is empty.
func (x *express) wait() {
	x.running.Lock()
	defer x.running.Unlock()
}

// serve reports whether the connection has a request for net/http.
func (x *express) serve(conn *peekedConn, in *bufio.Reader) bool {
	ctx, cancel := context.WithCancel(x.killed)
	defer cancel()
	defer context.AfterFunc(x.killed, func() { _ = conn.Close() })()
	defer context.AfterFunc(x.closing, func() { _ = conn.SetReadDeadline(time.Now()) })()
	out := expressReply{header: http.Header{}}
	var extended time.Time
	for {
		if time.Since(extended) > time.Second {
			extended = time.Now()
			_ = conn.SetReadDeadline(extended.Add(idleTimeout))
			_ = conn.SetWriteDeadline(extended.Add(idleTimeout + writeTimeout))
		}
		if x.closing.Err() != nil {
			return false
		}
		if _, err := in.Peek(1); err != nil {
			return false
		}
		arrived, _ := in.Peek(in.Buffered())
		head, ok := readHead(arrived)
		size := head.size + head.bodySize
		if !ok || size > in.Size() {
			return true
		}
		if size > len(arrived) {
			extended = time.Time{}
			_ = conn.SetReadDeadline(time.Now().Add(readTimeout))
		}
		who, no := x.api.door.check(head.authorization)
		if no != nil {
			return true
		}
		whole, err := in.Peek(size)
		if err != nil {
			return false
		}
		var request pb.SignRequest
		if !readPlain(&request, whole[head.size:]) {
			return true
		}
		_, _ = in.Discard(size)
		reply, no := x.api.sign(ctx, who, &request)
		if clear(out.header); x.closing.Err() != nil {
			out.header.Set("Connection", "close")
		}
		writeOutcome(&out, reply, no)
		if _, err := conn.Write(out.Bytes()); err != nil {
			return false
		}
	}
}

// head is what matters of a sign call's request line and headers.
type head struct {
	size, bodySize int
	authorization  string
}

var lineEnd = []byte("\r\n")

// readHead reports whether text starts with the whole head of a sign call that no
// two parsers could read differently, and that asks nothing of the connection.
func readHead(text []byte) (h head, ok bool) {
	rest, ok := bytes.CutPrefix(text, []byte("POST /v1/sign HTTP/1.1\r\n"))
	var hosts, lengths, authorizations int
	for ok && !bytes.HasPrefix(rest, lineEnd) {
		var line []byte
		line, rest, ok = bytes.Cut(rest, lineEnd)
		name, value, found := bytes.Cut(line, []byte(":"))
		if !found || len(name) == 0 || slices.ContainsFunc(name, outsideNames) || slices.ContainsFunc(value, unprintable) {
			return h, false
		}
		is := func(known string) bool { return len(name) == len(known) && bytes.EqualFold(name, []byte(known)) }
		switch value = bytes.TrimSpace(value); {
		case is("Host"):
			hosts++
		case is("Authorization"):
			h.authorization, authorizations = string(value), authorizations+1
		case is("Content-Length"):
			size, err := strconv.ParseUint(string(value), 10, 16)
			h.bodySize, lengths, ok = int(size), lengths+1, ok && err == nil
		case is("Connection"):
			ok = ok && bytes.EqualFold(value, []byte("keep-alive"))
		case is("Transfer-Encoding"), is("Expect"):
			return h, false
		}
	}
	h.size = len(text) - len(rest) + len(lineEnd)
	return h, ok && hosts == 1 && lengths == 1 && authorizations == 1
}

func outsideNames(c byte) bool { return (c|' ')-'a' > 'z'-'a' && c-'0' > 9 && c != '-' }

func unprintable(c byte) bool { return c-' ' > '~'-' ' }

// expressReply is an http.ResponseWriter that holds one reply.
type expressReply struct {
	bytes.Buffer
	header http.Header
}

func (r *expressReply) Header() http.Header { return r.header }

func (r *expressReply) WriteHeader(status int) {
	r.Reset()
	b := strconv.AppendInt(append(r.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(b, ' '), http.StatusText(status)...), "\r\nDate: "...)
	b = append(time.Now().UTC().AppendFormat(b, http.TimeFormat), lineEnd...)
	for name, values := range r.header {
		b = append(append(append(append(b, name...), ": "...), values[0]...), lineEnd...)
	}
	r.Write(append(b, lineEnd...))
}
