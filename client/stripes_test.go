package client_test

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestADistantLinkStripesItsCallsAndOutlivesAStripe(t *testing.T) {
	const streams, calls = 4, 8
	cluster := apitest.NewCluster(t)
	co, arrived, tries := cluster.Start(t, 1), make(chan *service.Call, calls), make(chan client.Try, calls)
	co.Handle(func(call *service.Call) { arrived <- call })
	send, closeOne := client.Striped(t, client.Config{
		Coordinators: []string{co.URL}, Access: gateway, Failover: time.Minute, OnTry: func(try client.Try) { tries <- try },
	}, streams)
	var held []*service.Call
	shares := map[service.Caller]int{}
	for i := range calls {
		send(client.Request{ID: client.Stamp(cluster.Stamp().String()).ID(fmt.Sprint(i)), Key: keyOf(cluster)})
		call := <-arrived
		held, shares[call.Caller] = append(held, call), shares[call.Caller]+1
	}
	if len(shares) != streams || co.Connections.Load() != streams {
		t.Fatalf("the calls came on %d streams of %d connections", len(shares), co.Connections.Load())
	}
	closeOne()
	for i := range calls {
		if i == calls/streams {
			for _, call := range held {
				cluster.Serve(call)
			}
		}
		if try := <-tries; try.Answered != (i >= calls/streams) || try.Answered != (try.Err == nil) {
			t.Errorf("try %d ended as %+v", i, try)
		}
	}
}
