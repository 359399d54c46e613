package daemon

import (
	"errors"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ownerOnly keeps out the host's users who could not signal the node either.
func ownerOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		served, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
		switch user, err := userOf(r.RemoteAddr, served.String()); {
		case err != nil:
			http.Error(w, "it cannot tell which user is calling: "+err.Error(), http.StatusForbidden)
		case user != 0 && user != os.Geteuid():
			http.Error(w, "only root or the party's own user may do that; begin with `sudo -u oncesig`", http.StatusForbidden)
		default:
			next(w, r)
		}
	}
}

// userOf returns who owns this host's end of a connection. Linux shows a closed one as root's, so it must be open.
//
//nolint:staticcheck // procfs would have us use netlink, which the systemd units forbid
func userOf(from, to string) (int, error) {
	proc, err := procfs.NewFS("/proc/self")
	if err != nil {
		return 0, err
	}
	four, err := proc.NetTCP()
	if err != nil {
		return 0, err
	}
	six, err := proc.NetTCP6()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	address := func(ip net.IP, port uint64) string {
		return net.JoinHostPort(ip.String(), strconv.FormatUint(port, 10))
	}
	for _, s := range append(four, six...) {
		if s.St == unix.BPF_TCP_ESTABLISHED && s.Inode != 0 && address(s.LocalAddr, s.LocalPort) == from && address(s.RemAddr, s.RemPort) == to {
			return int(s.UID), nil
		}
	}
	return 0, errors.New("the caller has no open connection on this host")
}
