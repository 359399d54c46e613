// Package udp is the links' datagram sockets, which move many datagrams in one system call.
package udp
