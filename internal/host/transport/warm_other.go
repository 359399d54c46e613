//go:build !linux

package transport

func (*socket) window() window { return window{} }

func (*socket) makeRoom(int) {}
