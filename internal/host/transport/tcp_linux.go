package transport

import "golang.org/x/sys/unix"

// recovering is the first of the kernel's congestion states in which it is repairing a loss.
const recovering = 3

// sendRoom is the bytes that TCP would send at once. It is below zero if some already wait.
func sendRoom(s *socket) (room int) {
	_ = s.Raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			room = (int(info.Snd_cwnd)-int(info.Unacked))*int(info.Snd_mss) - int(info.Notsent_bytes)
			if info.Ca_state >= recovering {
				room = min(room, 0) - maxInline
			}
		}
	})
	return room
}
