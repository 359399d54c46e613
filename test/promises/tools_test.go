package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASearchFindsEachFormAnywhere(t *testing.T) {
	secret := message{1, 32}.bytes()
	var n needles
	n.add("the secret", secret)
	for _, at := range []int{0, searchBuffer - 5, 2*searchBuffer - 40} {
		for _, form := range [][]byte{nil, secret, hex.AppendEncode(nil, secret), base64.StdEncoding.AppendEncode(nil, secret)} {
			found, err := n.find(bytes.NewReader(append(message{2, at}.bytes(), form...)))
			if err != nil || (found != "") != (form != nil) {
				t.Errorf("%q at %d: found %q, %v", form, at, found, err)
			}
		}
	}
}

func TestTicksAreThoseOfTheAllowedCores(t *testing.T) {
	got := parseTicks("Name:\tx\nCpus_allowed_list:\t1-2,4\nMems_allowed:\t1\n", `cpu 9 9 9 9 9 9 9 9 0 0
cpu0 9 9 9 9 9 9 9 9 0 0
cpu1 1 0 1 2 1 0 0 5 0 0
cpu2 1 0 1 2 1 0 0 5 0 0
cpu3 9 9 9 9 9 9 9 9 0 0
cpu4 0 0 0 9 0 0 0 1 0 0
`)
	if want := (ticks{All: 30, Idle: 15, Stolen: 11}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestACutHoldsBytesUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, from := net.Pipe()
		to, receiver := net.Pipe()
		var delay atomic.Int64
		delay.Store(int64(never))
		go carry(context.Background(), func() { to.Close() }, from, to, &delay)
		time.AfterFunc(time.Second, func() { delay.Store(0) })
		sent := time.Now()
		if _, err := sender.Write([]byte("held")); err != nil {
			t.Fatal(err)
		}
		sender.Close()
		if got, _ := io.ReadAll(receiver); string(got) != "held" || time.Since(sent) < time.Second {
			t.Errorf("got %q after %v", got, time.Since(sent))
		}
	})
}

func TestTheRecorderKeepsEveryCall(t *testing.T) {
	rec := newRecorder(1)
	const count = 5000 // more than one piece of the spool holds
	for i := range count {
		rec.add(&call{Message: message{Size: i}, Signature: make([]byte, 500)})
	}
	calls := rec.finish().Calls
	if len(calls) != count || calls[count-1].Message.Size != count-1 {
		t.Errorf("%d of %d calls are left", len(calls), count)
	}
}
