package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// call makes one call to a host's tap, on a connection of its own.
func (f *Fleet) call(ctx context.Context, h *Host, method string, argument, reply any) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: 5 * time.Second}, Config: f.tls}
	conn, err := dialer.DialContext(ctx, "tcp", h.Tap)
	if err == nil {
		client := rpc.NewClient(conn)
		defer client.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		err = client.Call("Tap."+method, argument, reply)
	}
	if err != nil {
		return fmt.Errorf("the tap on %s: %w", h.Name, err)
	}
	return nil
}

// callAny tries the taps in turn, since any machine may be down.
func (f *Fleet) callAny(ctx context.Context, method string, argument, reply any) error {
	var errs []error
	for _, h := range f.Hosts {
		err := f.call(ctx, h, method, argument, reply)
		if errs = append(errs, err); err == nil {
			return nil
		}
	}
	return errors.Join(errs...)
}

// callEach makes the same call to several taps at once.
func callEach[Reply any](ctx context.Context, f *Fleet, hosts []*Host, method string, argument any) ([]Reply, []error) {
	replies, errs := make([]Reply, len(hosts)), make([]error, len(hosts))
	var calls sync.WaitGroup
	for i, h := range hosts {
		calls.Go(func() { errs[i] = f.call(ctx, h, method, argument, &replies[i]) })
	}
	calls.Wait()
	return replies, errs
}

// source is a tap's capture, as seen from another machine.
type source struct {
	ctx   context.Context
	fleet *Fleet
	host  *Host
	Finished
}

func (s *source) call(method string, argument, reply any) error {
	return s.fleet.call(s.ctx, s.host, method, argument, reply)
}

func (s *source) Finish() (capture.Tally, error) { return s.Tally, nil }

func (s *source) Marks(part capture.Part, yield func([]capture.Mark)) error {
	var raw []byte
	err := s.call("Marks", part, &raw)
	for marks := make([]capture.Mark, 1<<16); len(raw) > 0; {
		n := copy(capture.MarkBytes(marks), raw)
		yield(marks[:n/len(marks[0])])
		raw = raw[n:]
	}
	return err
}

func (s *source) Uses(nonces []solver.Nonce) ([]solver.Use, error) {
	var sent []Use
	errs := []error{s.call("Uses", nonces, &sent)}
	uses := make([]solver.Use, len(sent))
	for i, in := range sent {
		u := &uses[i]
		u.Nonce, u.Unknown, u.Curve = in.Nonce, in.Unknown, in.Curve
		if !u.Curve.SetBytes(&u.Rho, &in.Rho) || !u.Curve.SetBytes(&u.Weight, &in.Weight) || !u.Curve.SetBytes(&u.Z, &in.Z) {
			errs = append(errs, solver.ErrInputs)
		}
	}
	return uses, errors.Join(errs...)
}
