package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// remote is the options for a cluster that runs elsewhere, and whose faults someone else makes.
type remote struct {
	urls, exports                   []string
	near                            []node
	manifest, secret, tokenFile, ca string
	name, out, faultLog             string
	start                           int64
	failover                        time.Duration
}

func (r *remote) flags() {
	list := func(name, usage string, into *[]string) {
		flag.Func(name, usage, func(s string) error { *into = strings.Split(s, ","); return nil })
	}
	list("urls", "run no cluster, but record calls to this `list` of gateways with a job store, c1 first", &r.urls)
	flag.Func("near", "with -urls: the coordinators at this site, a `list` such as c1,c2 (default all)", func(s string) (err error) {
		r.near, err = parseNodes(s)
		return err
	})
	flag.StringVar(&r.manifest, "manifest", "", "with -urls: the cluster's manifest `file`")
	flag.StringVar(&r.secret, "client", "", "with -urls: a client's secret `file`")
	flag.StringVar(&r.tokenFile, "token-file", "", "with -urls: the `file` with the gateways' token")
	flag.StringVar(&r.ca, "ca", "", "with -urls: a `file` of certificates to trust")
	flag.StringVar(&r.name, "name", "", "with -urls: a `prefix` that keeps this client's names apart from others'")
	flag.Int64Var(&r.start, "start", 0, "with -urls: begin at this Unix `time` (default now)")
	flag.DurationVar(&r.failover, "failover", failover, "with -urls: the SDK's setting")
	flag.StringVar(&r.out, "out", "record.gob.gz", "with -urls: the `file` for the record")
	flag.StringVar(&r.faultLog, "fault-log", "", "with -record: a `file` of the faults that were made from outside")
	list("exports", "only look for a nonce used twice in this `list` of plain audit exports", &r.exports)
}

// visit plays the clients of a remote cluster, and saves their record.
func visit(o options) error {
	if len(o.urls) > maxNodes-parties || len(o.near) > 0 && int(slices.Max(o.near)) > parties+len(o.urls) {
		return fmt.Errorf("-urls takes at most %d coordinators, and -near only those", maxNodes-parties)
	}
	o.dir = filepath.Dir(o.out)
	rec := newRecorder(o.seed)
	rec.Coordinators, rec.Remote, rec.Failover, rec.Start = len(o.urls), true, o.failover, time.Now()
	if o.start != 0 {
		rec.Start = rec.Start.Add(time.Until(time.Unix(o.start, 0))) // which keeps the monotonic clock
	}
	c := &cluster{options: o, rec: rec, Manifest: o.manifest, Client: o.secret, Token: strings.TrimSpace(string(must(os.ReadFile(o.tokenFile))))}
	c.cells = []*cell{{}}
	for _, url := range o.urls {
		c.Coordinators = append(c.Coordinators, &process{URL: url})
	}
	if o.ca != "" {
		c.tls = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
		if !c.tls.RootCAs.AppendCertsFromPEM(must(os.ReadFile(o.ca))) {
			return errors.New(o.ca + " holds no certificate")
		}
	}
	enough := make(chan os.Signal, 1)
	signal.Notify(enough, syscall.SIGUSR1)
	tell := func(what string) { fmt.Fprintf(os.Stderr, "%6.1fs %s\n", rec.now().Seconds(), what) }
	l := newLoad(c)
	defer l.close()
	time.Sleep(-rec.now())
	l.during(func() {
		select {
		case <-enough:
		case <-time.After(o.duration):
		}
	})
	tell("the load has ended")
	var stuck string
	if !await(func() bool { stuck = l.unwell(l.keyCount()); return stuck == "" }) {
		rec.edit(func(r *record) { r.Deaths = append(r.Deaths, "the cluster never became whole: "+stuck) })
	}
	l.sweep(1 + l.keyCount()/500) // at a distance, a few clients would take minutes
	l.settle()
	l.visitCells()
	tell("asking again, as the stamps close")
	l.askAfterClosing()
	tell("saving the record")
	return rec.finish().save(o.out)
}

func parseNodes(list string) (nodes []node, err error) {
	for name := range strings.SplitSeq(list, ",") {
		n := node(1)
		for n <= maxNodes && n.String() != name {
			n++
		}
		if n > maxNodes {
			return nil, fmt.Errorf("%q is no node such as p1 or c1", name)
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// addFaults reads a log of faults. Each line is "KIND NODES FROM TO BLUR", in Unix seconds, with "NODES/NODES" for
// the two sides of a cut, and "alarm" at its end if peers must notice. The kind "stopped" is a planned stop,
// and "died" is for a node that nobody stopped.
func (r *record) addFaults(log string) error {
	for line := range strings.Lines(log) {
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := r.addFault(fields); err != nil {
				return fmt.Errorf("fault %q: %w", strings.TrimSpace(line), err)
			}
		}
	}
	slices.SortStableFunc(r.Faults, func(a, b fault) int { return cmp.Compare(a.Time.To, b.Time.To) })
	slices.SortStableFunc(r.Episodes, func(a, b episode) int { return cmp.Compare(a.Time.From, b.Time.From) })
	return nil
}

func (r *record) addFault(fields []string) (err error) {
	defer catch(&err)
	if fields[0] == "died" {
		r.Deaths = append(r.Deaths, strings.Join(fields[1:], " "))
		return nil
	}
	if len(fields) != 5 && (len(fields) != 6 || fields[5] != "alarm") {
		return errors.New("want KIND NODES FROM TO BLUR [alarm]")
	}
	seconds := func(s string) time.Duration {
		return time.Duration(must(strconv.ParseFloat(s, 64)) * float64(time.Second))
	}
	origin := time.Duration(r.Start.UnixNano())
	f := fault{Kind: faultKind(fields[0]), Time: span{seconds(fields[2]) - origin, seconds(fields[3]) - origin}, Blur: seconds(fields[4]), AlarmDue: len(fields) == 6}
	if f.Kind == "stopped" {
		f.Kind, f.Drained = killed, true
	}
	near, far, cut := strings.Cut(fields[1], "/")
	if !slices.Contains([]faultKind{killed, paused, restored, forked, dragged, limping, severed}, f.Kind) || cut != (f.Kind == severed) || f.Time.length() < 0 {
		return errors.New("no such kind, nodes that do not suit it, or an end before the start")
	}
	if cut {
		for _, w := range outward(must(parseNodes(near)), must(parseNodes(far))) {
			f.Node, f.Peer = max(w.from, w.to), min(w.from, w.to)
			r.Faults = append(r.Faults, f)
		}
	} else {
		for _, f.Node = range must(parseNodes(near)) {
			r.Faults = append(r.Faults, f)
		}
	}
	if f.Kind != restored { // its span is of the past
		r.Episodes = append(r.Episodes, episode{Name: fields[0] + " " + fields[1], Time: f.Time, Healed: f.Time.To})
	}
	return nil
}

// judgeExports is "nonce-once" alone. Nonces are a party's own, so each operator can run it on the exports of its disks.
func judgeExports(out io.Writer, paths []string) error {
	rec, v := &recorder{}, &verdict{examples: make([]string, 0, 5)}
	each(paths, func(path string) {
		shares := readShares(path)
		if len(shares) == 0 {
			check(errors.New(path + " shows no share"))
		}
		rec.edit(func(r *record) { r.Shares = append(r.Shares, shares...) })
	})
	noncesUsedOnce(&history{record: &rec.record}, v)
	if v.print(out, "nonce-once") {
		return errors.New("broken: nonce-once")
	}
	return nil
}
