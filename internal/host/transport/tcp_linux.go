package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// recovering is the first of the kernel's congestion states in which it is repairing a loss.
const recovering = 3

// tcpInfo is zero if the connection has ended.
func tcpInfo(s *socket) (info unix.TCPInfo) {
	_ = s.Raw.Control(func(fd uintptr) {
		got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *got
		}
	})
	return info
}

// sendRoom is the bytes that TCP would send at once. It is below zero if some already wait.
func sendRoom(s *socket) int {
	info := tcpInfo(s)
	room := (int(info.Snd_cwnd)-int(info.Unacked))*int(info.Snd_mss) - int(info.Notsent_bytes)
	if info.Ca_state >= recovering {
		return min(room, 0) - maxInline
	}
	return room
}

// roundTrip is the kernel's measure, or zero.
func roundTrip(s *socket) time.Duration { return time.Duration(tcpInfo(s).Rtt) * time.Microsecond }
