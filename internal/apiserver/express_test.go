package apiserver_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/service"
)

// line is one HTTP connection, written to verbatim.
type line struct {
	*rig
	conn net.Conn
	in   *bufio.Reader
}

// connect signs often enough on a new connection, if asked to, to reach the express lane.
func (r *rig) connect(warm bool) *line {
	conn, err := net.Dial("tcp", r.Address)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	l := &line{r, conn, bufio.NewReader(conn)}
	for i := 0; warm && i < 10; i++ {
		l.write(r.post("", r.signBody(r.id("warm"), nil)))
		r.wantSignature(l.read(), nil)
	}
	return l
}

func (r *rig) post(headers, body string) string {
	return fmt.Sprintf("POST /v1/sign HTTP/1.1\r\nHost: h\r\nAuthorization: %s\r\n%sContent-Length: %d\r\n\r\n%s", r.auth, headers, len(body), body)
}

func (l *line) write(text string) {
	if _, err := io.WriteString(l.conn, text); err != nil {
		l.Fatal(err)
	}
}

func (l *line) read() reply {
	l.Helper()
	response, err := http.ReadResponse(l.in, nil)
	if err != nil {
		l.Fatal(err)
	}
	defer response.Body.Close()
	got := reply{status: response.StatusCode, header: response.Header}
	if got.body, err = io.ReadAll(response.Body); err != nil {
		l.Fatal(err)
	}
	_ = json.Unmarshal(got.body, &got) // net/http's own refusals are text
	return got
}

func TestABusyConnectionGetsTheRepliesOfANewOne(t *testing.T) {
	r := newRig(t)
	body := r.signBody(r.id("x"), []byte("hi"))
	good := r.post("", body)
	r.sign(r.id("x"), []byte("hi"))
	for _, request := range []string{
		good,
		r.post("connection: Keep-Alive\r\nX-Trace: \"a\"\r\n", body),
		r.post("", r.signBody(r.id("x"), []byte("conflict"))),
		r.post("", r.signBody("bare", nil)),
		r.post("", r.signBody(r.id("long"), make([]byte, 5000))),
		r.post("", r.signBody(r.id("é"), nil)),
		r.post("", `{"mesage":""}`),
		r.post("Connection: close\r\n", body),
		r.post("Content-Length: 1\r\n", body),
		r.post("Bad Name: 1\r\n", body),
		r.post("Transfer-Encoding: chunked\r\n", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)),
		strings.Replace(good, r.auth, "Bearer guess", 1),
		strings.Replace(good, "Host: h\r\n", "", 1),
		strings.Replace(good, "/v1/sign", "/v1/sign?a", 1),
		"GET /v1/stamp HTTP/1.1\r\nHost: h\r\n\r\n",
	} {
		var replies []string
		for _, l := range []*line{r.connect(false), r.connect(true)} {
			l.write(request)
			got := l.read()
			got.header["Date"] = []string{fmt.Sprint(len(got.header.Get("Date")))}
			replies = append(replies, fmt.Sprint(got.status, got.header, string(got.body)))
		}
		if replies[0] != replies[1] {
			t.Errorf("%.200q got\n%s\nand on a busy connection\n%s", request, replies[0], replies[1])
		}
	}
}

func TestPipelinedCallsSurviveEachChangeOfLane(t *testing.T) {
	r := newRig(t)
	var messages [][]byte
	var text strings.Builder
	for i := range 100 {
		messages = append(messages, make([]byte, []int{i, 5000}[i%10/9]))
		text.WriteString(r.post("", r.signBody(r.id(fmt.Sprint(i)), messages[i])))
	}
	for _, piece := range []int{7, 301, text.Len()} {
		l := r.connect(false)
		go func() {
			for part := range slices.Chunk([]byte(text.String()), piece) {
				_, _ = l.conn.Write(part) // the reader fails too
			}
		}()
		for _, message := range messages {
			r.wantSignature(l.read(), message)
		}
	}
}

func TestShutdownAnswersABusyConnectionAndClosesAnIdleOne(t *testing.T) {
	r := newRig(t)
	busy, idle := r.connect(true), r.connect(true)
	held, stopped := make(chan *service.Call, 1), make(chan error, 1)
	r.Handle(func(call *service.Call) { held <- call })
	busy.write(r.post("", r.signBody(r.id("last"), nil)))
	call := <-held
	go func() { stopped <- r.Server.Shutdown(context.Background()) }()
	if rest, err := io.ReadAll(idle.in); err != nil || len(rest) > 0 || len(stopped) > 0 {
		t.Errorf("the idle connection got %q, %v; stopped early: %v", rest, err, len(stopped) > 0)
	}
	r.cluster.Serve(call)
	r.wantSignature(busy.read(), nil)
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}
