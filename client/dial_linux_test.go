package client_test

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

// deafAddress neither accepts a connection nor refuses it, like a machine that is off: its backlog is full.
func deafAddress(t *testing.T) string {
	fd := must[int](t)(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	t.Cleanup(func() { syscall.Close(fd) })
	want(t, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), nil)
	want(t, syscall.Listen(fd, 0), nil)
	bound, _ := must[syscall.Sockaddr](t)(syscall.Getsockname(fd)).(*syscall.SockaddrInet4)
	address := fmt.Sprint("127.0.0.1:", bound.Port)
	filler := must[net.Conn](t)(net.Dial("tcp", address))
	t.Cleanup(func() { filler.Close() })
	return address
}

func TestANamesSecondAddressIsReached(t *testing.T) {
	cluster := apitest.NewCluster(t)
	names := manual.NewBuilderWithScheme("dns")
	names.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: deafAddress(t)}, {Addr: cluster.Start(t, 1).Address}}})
	defer resolver.Register(resolver.Get("dns"))
	resolver.Register(names)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stream, err := client.OpenStream(ctx, "http://localhost:1", client.StreamConfig{Access: gateway})
	if err != nil {
		t.Fatal(err)
	}
	stream.Close()
}

// slowNames answers only after the time that a coordinator gets to accept a connection.
type slowNames struct{ address string }

func (slowNames) Scheme() string                        { return "dns" }
func (slowNames) ResolveNow(resolver.ResolveNowOptions) {}
func (slowNames) Close()                                {}

func (s slowNames) Build(_ resolver.Target, cc resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	time.AfterFunc(line.DialTimeout+time.Second, func() {
		_ = cc.UpdateState(resolver.State{Addresses: []resolver.Address{{Addr: s.address}}})
	})
	return s, nil
}

func TestASlowNameServerIsWaitedFor(t *testing.T) {
	cluster := apitest.NewCluster(t)
	defer resolver.Register(resolver.Get("dns"))
	resolver.Register(slowNames{cluster.Start(t, 1).Address})
	c := must[*client.Client](t)(client.New(client.Config{Access: gateway, Coordinators: []string{"http://localhost:1"}, Timeout: patience}))
	defer c.Close()
	want(t, sign(t.Context(), c, keyOf(cluster), "x"), nil)
}
