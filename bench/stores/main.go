// Command stores runs one party's result workload against our store, pebble or
// bbolt, and prints what it cost.
//
//	go run . -store pebble -records 3000000 -put 64
//
// Only ours also answers Has, which the others would need a table in memory for.
package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/results"
	"keelway.example/oncesig/internal/seal"
	"keelway.example/oncesig/internal/wire"
)

const perStamp = 64_000

type store interface {
	put(stamp ident.PanelID, recs []results.Record)
	get(stamp ident.PanelID, name results.Name) bool
	close()
}

var box = seal.NewBox(&seal.Key{}, 1, 0)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func locate(i int) (stamp ident.PanelID, name results.Name) {
	source := rand.NewPCG(uint64(i/perStamp), 1)
	binary.BigEndian.PutUint64(stamp[:], source.Uint64())
	source.Seed(uint64(i), 2)
	binary.BigEndian.PutUint64(name[:], source.Uint64())
	binary.BigEndian.PutUint64(name[8:], source.Uint64())
	return stamp, name
}

func usage() (cpu time.Duration, rssMiB, written int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	wchar := regexp.MustCompile(`wchar: (\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/io")))[1]
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss >> 10, must(strconv.ParseInt(string(wchar), 10, 64))
}

// cost is the CPU time, in microseconds, for each of n things that f does.
func cost(n int, f func()) float64 {
	before, _, _ := usage()
	f()
	after, _, _ := usage()
	return float64(after-before) / 1e3 / float64(n)
}

func load(s store, records, size int) {
	message, reads := make([]byte, 250), 0
	for i := 0; i < records; i += size {
		recs := make([]results.Record, size)
		stamp, _ := locate(i)
		for k := range recs {
			if _, recs[k].Name = locate(i + k); (i+k)%7 < 4 {
				recs[k].Result = wire.Result{HasMessage: true, Message: message}
			}
		}
		s.put(stamp, recs)
		for ; reads < i/50; reads++ {
			if !s.get(locate(i - rand.IntN(min(i, 30_000)))) {
				log.Fatal("lost a result")
			}
		}
	}
	s.close()
}

func main() {
	kind := flag.String("store", "ours", "ours, pebble, bbolt, or none for the load alone")
	records := flag.Int("records", 3_200_000, "results to store")
	size := flag.Int("put", 64, "results in one put; must divide 64,000")
	flag.Parse()
	dir := must(os.MkdirTemp("", "stores"))
	defer os.RemoveAll(dir)
	open := map[string]func(string) store{"ours": openOurs, "pebble": openPebble, "bbolt": openBolt, "none": openNone}[*kind]

	private := ed25519.NewKeyFromSeed(make([]byte, 32))
	public, signature := ed25519.PublicKey(private[32:]), ed25519.Sign(private, nil)
	v := cost(2000, func() {
		for range 2000 {
			ed25519.Verify(public, nil, signature)
		}
	})
	each := cost(*records, func() { load(open(dir), *records, *size) })
	_, rss, written := usage()
	start := time.Now()
	s := open(dir)
	reopen := time.Since(start)
	cold := cost(20_000, func() {
		for range 20_000 {
			if !s.get(locate(rand.IntN(*records))) {
				log.Fatal("lost an old result")
			}
		}
	})
	s.close()
	fmt.Printf("%-6s put=%-4d cpu %.2f us/record, wrote %d B/record, peak %d MiB, reopen %v, old read %.1f us, V %.0f us\n",
		*kind, *size, each, written/int64(*records), rss, reopen.Round(time.Millisecond/10), cold, v)
}
