package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// window is zero for a socket that has been closed.
func (s *socket) window() (w window) {
	_ = s.Raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			w = window{
				size:      int(min(info.Snd_cwnd*info.Snd_mss, info.Snd_wnd)),
				used:      int(info.Unacked*info.Snd_mss + info.Notsent_bytes),
				growing:   info.Snd_cwnd < info.Snd_ssthresh && info.Total_retrans == 0,
				roundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			}
		}
	})
	return w
}

// makeRoom enlarges the receive buffer, which padding that fits the window often
// fails to do. Linux grows it to hold a low-water mark, and leaves it so. Unlike
// SO_RCVBUF, that is not capped at 208 KiB and does not end the automatic tuning.
func (s *socket) makeRoom(size int) {
	_ = s.Raw.Control(func(fd uintptr) { // on failure the first burst is merely slower
		if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) == nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		}
	})
}
