package apiserver

import (
	"strings"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/h2"
)

const grpcType = "application/grpc"

// services are the gRPC methods, by path. Generated code registers with them.
type services struct {
	api     *api
	methods map[string]method
	info    map[string]grpc.ServiceInfo
}

// method is one or the other.
type method struct {
	unary  unary
	stream func(*rpc)
}

func newServices(a *api) *services {
	s := &services{api: a, methods: map[string]method{}, info: map[string]grpc.ServiceInfo{}}
	pb.RegisterSignerServer(s, a)
	grpc_health_v1.RegisterHealthServer(s, health{api: a})
	reflection.Register(s)
	s.methods[pb.Signer_SignStream_FullMethodName] = method{stream: a.openStream}
	return s
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *services) RegisterService(desc *grpc.ServiceDesc, service any) {
	s.info[desc.ServiceName] = grpc.ServiceInfo{Metadata: desc.Metadata}
	for _, m := range desc.Methods {
		path := "/" + desc.ServiceName + "/" + m.MethodName
		s.methods[path] = method{unary: s.api.unaryAt(path, service, m.Handler)}
	}
	for _, m := range desc.Streams {
		s.methods["/"+desc.ServiceName+"/"+m.StreamName] = method{stream: func(c *rpc) { startThread(c, service, m.Handler) }}
	}
}

// GetServiceInfo implements reflection.ServiceInfoProvider.
func (s *services) GetServiceInfo() map[string]grpc.ServiceInfo { return s.info }

// public reports whether a method needs no Authorization header.
func public(method string) bool {
	return method == pb.Signer_GetCoordinator_FullMethodName || !strings.HasPrefix(method, "/"+pb.Signer_ServiceDesc.ServiceName+"/")
}

var notGRPC = h2.NewBlock(":status", "415", "grpc-status", "3", "grpc-message", "HTTP/2 is for gRPC only; use HTTP/1.1 for JSON")

// openRPC takes a call through the door, when only its headers have been read.
func (w *wire) openRPC(s *h2.Stream, headers *http2.MetaHeadersFrame) {
	path := headers.PseudoValue("path")
	m, known := w.server.services.methods[path]
	c := &rpc{Stream: s, most: pb.MaxRequestBytes + messagePrefix}
	var no *refusal
	switch {
	case headers.Truncated:
		c.finish(headersTooLarge())
		return
	case headers.PseudoValue("method") != "POST" || !strings.HasPrefix(first(headers, "content-type"), grpcType):
		s.Finish(notGRPC)
		return
	case !known:
		c.finish(status.Errorf(codes.Unimplemented, "there is no method %.200q", path))
		return
	}
	if c.pass, no = w.admit(first(headers, "authorization"), public(path)); no != nil {
		c.finish(no)
		return
	}
	c.pass.idempotencyKey = first(headers, "idempotency-key", "x-idempotency-key")
	if s.Accept(c); c.pass.caller == nobody {
		c.most = freeBytes
	}
	if m.unary != nil {
		c.Expect(readTimeout)
		c.handler = &once{rpc: c, start: m.unary}
	} else if c.streaming = true; w.conn.streams.Add(1) > maxStreamsPerConn {
		c.finish(invalid("stream", "a connection carries at most %d at once", maxStreamsPerConn))
	} else {
		m.stream(c)
	}
}

func first(headers *http2.MetaHeadersFrame, names ...string) string {
	for _, name := range names {
		for _, field := range headers.Fields {
			if field.Name == name {
				return field.Value
			}
		}
	}
	return ""
}
