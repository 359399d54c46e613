package oncall

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"

	"keelway.example/oncesig/internal/trust/manifest"
)

func TestAClusterThatCannotBeReachedIsNotCalledStopped(t *testing.T) {
	m := &manifest.Manifest{Contents: manifest.Contents{Cells: []manifest.Cell{{Addresses: []string{"first", "second", "last"}}}}}
	refused := &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	for _, last := range []error{refused, context.DeadlineExceeded, syscall.ENETUNREACH, &net.DNSError{IsNotFound: true}, nil} {
		stopped := allRefuse(t.Context(), m, func(_ context.Context, _, address string) (net.Conn, error) {
			if address != "last" {
				return nil, refused
			}
			conn, _ := net.Pipe()
			return conn, last
		})
		if stopped != (last == error(refused)) { //nolint:errorlint // it is the same value
			t.Errorf("when the last party's address gives %v, stopped is %v", last, stopped)
		}
	}
}
