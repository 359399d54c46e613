package stage

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// placeDatabase puts PostgreSQL at the site of c1, and returns its address for each coordinator that is elsewhere.
// Those paths have delay and no loss, and no fault touches them.
func (s *Stage) placeDatabase() (map[workload.Node]string, error) {
	address, addresses := s.cfg.Gateways.Postgres, map[workload.Node]string{}
	for _, n := range workload.All() {
		trip := s.cfg.Workload.Cluster.RoundTrip(n, workload.CoordinatorNode(1))
		if address == "" || !n.Coordinator || trip == 0 {
			continue
		}
		server, err := pgconn.ParseConfig(address)
		if err != nil {
			return nil, err
		}
		socket := filepath.Join(s.cfg.Scratch.Dir, fmt.Sprint(".s.PGSQL.", n.Number))
		_ = os.Remove(socket) // an earlier run's
		listener, err := net.Listen("unix", socket)
		if err != nil {
			return nil, err
		}
		s.relays = append(s.relays, listener)
		addresses[n] = fmt.Sprintf("host=%s port=%d user=%s dbname=%s", s.cfg.Scratch.Dir, n.Number, server.User, server.Database)
		go relay(listener, server, trip/2)
	}
	return addresses, nil
}

func relay(listener net.Listener, server *pgconn.Config, delay time.Duration) {
	for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
		network, address := pgconn.NetworkAddress(server.Host, server.Port)
		far, err := net.Dial(network, address)
		if err != nil {
			near.Close()
			continue
		}
		go pass(near, far, delay)
		go pass(far, near, delay)
	}
}

func pass(to, from net.Conn, delay time.Duration) {
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 256)
	defer close(pieces)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // the other way ends too
		}
	}()
	for read := make([]byte, 1<<16); ; {
		n, err := from.Read(read)
		if err != nil {
			return
		}
		pieces <- piece{time.Now().Add(delay), bytes.Clone(read[:n])}
	}
}
