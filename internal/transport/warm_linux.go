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
