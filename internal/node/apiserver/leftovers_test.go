package apiserver_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"weak"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

// These tests are of what a call leaves behind, or holds for longer than its caller is there.

func framed(message proto.Message) []byte {
	body, _ := proto.Marshal(message)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

const tunnelled = "%s %s HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\nContent-Type: application/grpc\r\nContent-Length: %d\r\n\r\n"

func TestAWatchOverHTTP1EndsWithItsConnection(t *testing.T) {
	r := newRig(t)
	watching := func() bool {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1)
		return strings.Contains(stacks.String(), "health.Watch")
	}
	for _, trailing := range []string{"", "\r\n"} {
		c := r.connect()
		fmt.Fprintf(c, tunnelled+"\x00\x00\x00\x00\x00", "POST", "/grpc.health.v1.Health/Watch", "", 5)
		response, err := http.ReadResponse(c.in, nil) //nolint:bodyclose // that would wait for its end
		if err == nil {
			_, err = io.ReadFull(response.Body, make([]byte, 7))
		}
		if err != nil || !watching() {
			t.Fatal("no watch has begun: ", err)
		}
		fmt.Fprint(c, trailing)
		_ = c.Close()
		r.until("the watch had ended", func() bool { return !watching() })
	}
}

func TestNoReplyToHEADHasABody(t *testing.T) {
	c := newRig(t).connect()
	for _, path := range []string{"/healthz", "/grpc.health.v1.Health/Check", "/healthz"} {
		fmt.Fprintf(c, tunnelled, "HEAD", path, "", 0)
		response, err := http.ReadResponse(c.in, &http.Request{Method: http.MethodHead})
		if err != nil {
			t.Fatal("something came between two replies: ", err)
		}
		_ = response.Body.Close()
	}
}

// stalled is an HTTP/2 connection whose window for each call is shut.
type stalled struct {
	*http2.Framer
	r    *rig
	last uint32
}

func (r *rig) stall() *stalled {
	c := r.connect()
	_ = c.SetDeadline(time.Now().Add(3 * patience))
	s := &stalled{Framer: http2.NewFramer(c, c.in), r: r}
	s.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	fmt.Fprint(c, http2.ClientPreface)
	_ = s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}) // the next read reports a failure
	return s
}

func (s *stalled) begin(method string) {
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "x"}, {"content-type", "application/grpc"}, {"authorization", s.r.auth}} {
		_ = headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
	}
	s.last = (s.last + 1) | 1
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: s.last, BlockFragment: block.Bytes(), EndHeaders: true})
}

// await returns the next frame of a type.
func await[F http2.Frame](s *stalled) F {
	for {
		frame, err := s.ReadFrame()
		if err != nil {
			s.r.Fatal(err)
		}
		if wanted, ok := frame.(F); ok {
			return wanted
		}
	}
}

// verdict is empty if the latest call's reply has begun, and otherwise its refusal.
func (s *stalled) verdict() string {
	for _, field := range await[*http2.MetaHeadersFrame](s).Fields {
		if field.Name == "grpc-message" {
			return field.Value
		}
	}
	return ""
}

func (s *stalled) call(method string, request proto.Message) string {
	s.begin(method)
	_ = s.WriteData(s.last, true, framed(request))
	return s.verdict()
}

func TestUnreadRepliesStayOnTheirCallersAccount(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		id, message := r.id("x"), make([]byte, ident.MaxMessage)
		r.wantSignature(r.sign(id, message), message)
		s := r.stall()
		lookUp := func() string { return s.call(pb.Signer_Lookup_FullMethodName, &pb.LookupRequest{RequestId: id}) }
		const most = 8 << 20 / ident.MaxMessage // fill the room for calls under way
		fill := func() (held int) {
			for lookUp() == "" {
				if held++; held > most {
					t.Fatalf("it holds %d unread replies", held)
				}
			}
			return held
		}
		if held := fill(); held < most/4 {
			t.Fatalf("it is refused after %d replies", held)
		}
		if _ = s.WriteRSTStream(3, http2.ErrCodeCancel); fill() == 0 {
			t.Error("a reply that was given up made no room")
		}
		_, _ = s.WriteWindowUpdate(0, 1<<20), s.WriteWindowUpdate(5, 1<<20)
		if await[*http2.MetaHeadersFrame](s); fill() == 0 {
			t.Error("a reply that was read made no room")
		}
		// A reply that is never taken is dropped, and the connection's other calls go on.
		r.until("there was room again", func() bool { return lookUp() == "" })
	})
}

// stream opens a SignStream whose greeting is taken, and no more.
func (s *stalled) stream() (refusal string) {
	s.begin(pb.Signer_SignStream_FullMethodName)
	if refusal = s.verdict(); refusal == "" {
		_ = s.WriteWindowUpdate(s.last, 1000)
		await[*http2.DataFrame](s)
	}
	return refusal
}

// send waits until the server has done all that it will with a batch.
func (s *stalled) send(batch *pb.CallBatch) {
	for part := range slices.Chunk(framed(batch), 16<<10) {
		_ = s.WriteData(s.last, false, part)
	}
	time.Sleep(10 * time.Millisecond)
}

func TestCallsStayOnTheAccountOfAStreamThatHasGone(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		held, s := r.hold(), r.stall()
		comeAndGo := func() {
			if s.stream() == "" {
				s.send(r.batch(1000))
				_ = s.WriteRSTStream(s.last, http2.ErrCodeCancel)
			}
		}
		for range 30 {
			comeAndGo()
		}
		if n := len(held); n < 5000 || n > 11_000 {
			t.Fatalf("the coordinator has %d calls, with room for 10,000", n)
		}
		for len(held) > 0 {
			cluster.Serve(<-held)
		}
		if comeAndGo(); len(held) != 1000 {
			t.Errorf("once those are answered, %d more are taken", len(held))
		}
	})
}

func TestUnreadAnswersOfStreamsStayOnTheirCallersAccount(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		s := r.stall()
		_ = s.WriteWindowUpdate(0, 1<<30)
		invalid := r.batch(1000) // so all are answered in one batch
		for _, call := range invalid.Calls {
			call.Key = "?"
		}
		taken := func(batch *pb.CallBatch) bool {
			before := r.Calls.Load()
			if s.stream() == "" {
				s.send(batch)
			}
			return r.Calls.Load() > before
		}
		for range 100 {
			taken(invalid)
		}
		if taken(r.batch(1000)) {
			t.Error("100,000 unread answers take no room")
		}
		for id := uint32(1); id <= s.last; id += 2 {
			_ = s.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		if time.Sleep(10 * time.Millisecond); !taken(r.batch(1000)) {
			t.Error("they take room once they are gone")
		}
	})
}

func TestAnUnansweredCallKeepsNoOtherOfItsBatch(t *testing.T) {
	r := newRig(t)
	held, stream := r.hold(), r.open()
	r.send(stream, r.batch(2))
	slow, quick := <-held, <-held
	freed := weak.Make(quick)
	r.cluster.Serve(quick)
	r.answers(stream, 1)
	r.until("the answered call was freed", func() bool {
		runtime.GC()
		return freed.Value() == nil
	})
	r.cluster.Serve(slow)
}

func TestInputIsNotKeptForACallThatHasEnded(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		s := rigOf(t, cluster).stall()
		s.begin("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")
		_ = s.WriteData(s.last, false, []byte{0, 0, 0, 0, 2, 7<<3 | 2, 0}) // list the services
		s.verdict()
		_ = s.WriteData(s.last, false, []byte{0, 0x7f, 0, 0, 0}) // too long, which ends the call; its status waits behind the list
		// Each round adds 8 KiB, of a window of 4 MiB.
		for range 400 {
			_, _ = s.WriteData(s.last, false, make([]byte, 8<<10)), s.WriteSettings()
			for acknowledged := false; !acknowledged; {
				switch frame, err := s.ReadFrame(); frame := frame.(type) {
				case nil:
					t.Fatal(err)
				case *http2.RSTStreamFrame:
					return
				case *http2.SettingsFrame:
					acknowledged = frame.IsAck()
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
		t.Error("the call was not reset")
	})
}

// connectNarrowly has the kernel keep about one large reply. With loopback's own segments it keeps dozens.
func (r *rig) connectNarrowly() net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(fd uintptr) {
			err = errors.Join(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1024),
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
		})
		return err
	}}
	conn, err := dialer.Dial("tcp", r.Address)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestUnreadJSONRepliesStayOnTheirCallersAccount(t *testing.T) {
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Limits = apiserver.Limits{Memory: 8 << 20, Connections: 64} })
	id, message := r.id("x"), make([]byte, ident.MaxMessage)
	r.wantSignature(r.sign(id, message), message)
	lookUp := fmt.Sprintf("GET /v1/requests/%s HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n", id, r.auth)
	probe := r.connect()
	if got := probe.ask("%s", lookUp); got.status != 200 {
		t.Fatalf("got %d %s", got.status, got.body)
	}
	var stuck []net.Conn
	for range 24 { // the share has room for ten replies, and each asks for more than the kernel keeps
		stuck = append(stuck, r.connectNarrowly())
		fmt.Fprint(stuck[len(stuck)-1], strings.Repeat(lookUp, 200))
	}
	r.until("the caller's share was full", func() bool { return probe.ask("%s", lookUp).Code == "retry" })
	for _, c := range stuck {
		_ = c.Close()
	}
	r.until("there was room again", func() bool { return probe.ask("%s", lookUp).status == 200 })
}

func TestARemovedTokenSignsNoBodyThatComesLater(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	bodies := map[string]string{"/v1/sign": r.signBody(r.id("x"), nil), "/v1/transit/sign/first": `{"input":"aGk="}`}
	waiting := map[string]raw{}
	for path, body := range bodies {
		waiting[path] = r.connect()
		if got := waiting[path].ask("POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, r.auth, len(body)); got.status != 100 {
			t.Fatalf("%s: got %d", path, got.status)
		}
	}
	s := r.stall()
	s.begin(pb.Signer_Sign_FullMethodName)
	_ = s.WritePing(false, [8]byte{})
	await[*http2.PingFrame](s) // so the headers have been read

	r.Server.SetBearers([]apiserver.Bearer{{Token: "next", Client: r.cluster.Client}})
	for path, body := range bodies {
		if got := waiting[path].ask("%s", body); got.status != 401 && got.status != 403 {
			t.Errorf("%s: got %d %s", path, got.status, got.body)
		}
	}
	_ = s.WriteData(s.last, true, framed(&pb.SignRequest{Key: r.key.String()}))
	if got := s.verdict(); !strings.HasPrefix(got, "denied") || r.Calls.Load() > 0 {
		t.Errorf("gRPC got %q, and %d calls reached the signer", got, r.Calls.Load())
	}
}

func TestVaultsListingHoldsOnePageAtATime(t *testing.T) {
	const count = 2*service.MaxPage + 1
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Limits = apiserver.Limits{Memory: 128 << 20, Connections: 32} })
	for i := range count - 1 {
		r.cluster.Key("default", fmt.Sprintf("key-%05d", i))
	}
	got := r.get("/v1/transit/keys?list=true")
	var listing struct{ Data struct{ Keys []string } }
	if err := json.Unmarshal(got.body, &listing); err != nil || len(listing.Data.Keys) != count {
		t.Errorf("got %d, %.200s", got.status, got.body)
	}
}

func TestAStrangersSuccessorIsChargedBeforeItIsRead(t *testing.T) {
	r := newRig(t, small, func(cfg *apiserver.Config) { cfg.Poller = noPoller{} })
	epoch := r.cluster.Manifest.Cluster().ID
	ask := func(successor string) reply {
		request := &pb.GetSignedStateRequest{Epoch: epoch[:], Challenge: make([]byte, 32), Policies: true, Successor: successor}
		body, _ := protojson.Marshal(request)
		r.auth = r.stranger().Header(credential.SignedState(request), time.Now())
		return r.do("POST", "/v1/signed-state", string(body))
	}
	r.wantRefusal(ask(string(r.cluster.Manifest.Bytes())), 403, service.Denied, "")
	r.until("it was refused for its weight", func() bool {
		return strings.Contains(ask(strings.Repeat("[[party]]\n", 20_000)).Message, "too much under way")
	})
}

type noPoller struct{ service.Poller }
