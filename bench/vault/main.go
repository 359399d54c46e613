// Command vault times Transit's API on a tuned Vault and on `oncesig dev`, one after
// the other, with the same load generator, keys and cores. It verifies every signature.
//
//	go -C bench/vault run . -oncesig ../../bin/oncesig -vault vault
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"
)

var (
	oncesigPath = flag.String("oncesig", "../../bin/oncesig", "the oncesig command")
	vaultPath   = flag.String("vault", "vault", "the vault command, or nothing to time oncesig alone")
	postgres    = flag.String("postgres", "", "the `ADDRESS` of an empty database for oncesig's jobs, in place of a file; its CPU is not counted")
	port        = flag.Int("port", 18200, "the first of 200 free loopback ports")
	keyCount    = flag.Int("keys", 10000, "keys, which are picked by Zipf's law")
	duration    = flag.Duration("duration", 10*time.Second, "of each row")
	rows        = flag.String("rows", "10000x1,30000x1,60000x1,300x100,1000x100", "each `CALLSxBATCH`: calls a second, and signatures in a call")
	size        = flag.Int("bytes", 250, "of each message")
)

func main() {
	flag.Parse()
	fmt.Println("| Server | Offered | Signed a second | p50 | p99 | CPU a signature |\n|---|---|---|---|---|---|")
	starts := []func(dir string) (*server, error){startVault, startOncesig}
	if *vaultPath == "" {
		starts = starts[1:]
	}
	for _, start := range starts {
		if err := measure(start); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(start func(dir string) (*server, error)) error {
	dir, err := os.MkdirTemp("", "transit-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := start(dir)
	if s != nil {
		defer s.stop()
	}
	if err != nil {
		return err
	}
	keys, err := s.makeKeys(*keyCount)
	if err != nil {
		return err
	}
	for i, row := range strings.Split("5000x1,"+*rows, ",") { // the first warms caches and connections
		calls, batch, _ := strings.Cut(row, "x")
		l := load{server: s, keys: keys}
		l.rate, _ = strconv.Atoi(calls)
		if l.batch, _ = strconv.Atoi(batch); l.rate <= 0 || l.batch <= 0 {
			return fmt.Errorf("-rows: %q is not CALLSxBATCH", row)
		}
		r, err := l.run()
		if err != nil {
			return err
		}
		if i > 0 {
			fmt.Printf("| %s | %d calls of %d | %.0f | %s | %s | %.0f µs |\n", s.name, l.rate, l.batch, r.rate, r.p50, r.p99, r.cpu)
		}
	}
	return nil
}
