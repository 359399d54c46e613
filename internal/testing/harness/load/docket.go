package load

import (
	"bytes"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

const (
	folioBytes = 1 << 20
	// maxDeferred is how many folios are left for after the load: five minutes of the peak, or all of speed/100k.json.
	maxDeferred = 4096
)

// ended is a request that will get no more answers.
type ended struct {
	id               string
	stream, key      int
	first            int // the number of the coordinator that it was first sent to
	due              time.Duration
	changed, unknown bool
	doubted          bool
	replies          []reply
	retries          []retry
}

// retry is an attempt that a retry rule sent.
type retry struct {
	first         int           // the number of the coordinator that it was first sent to
	due, conflict time.Duration // conflict is when it got id_conflict, or never
}

// reply is a signature that has yet to be verified.
type reply struct {
	from, retry        int // as in attempt
	message, signature []byte
	arrived            time.Duration
}

func (e *ended) fields(c *codec.Codec) {
	c.String(&e.id, math.MaxInt32)
	for _, n := range [...]*int{&e.stream, &e.key, &e.first} {
		codec.Uint(c, n)
	}
	codec.Uint(c, &e.due)
	c.Bool(&e.changed)
	c.Bool(&e.unknown)
	c.Bool(&e.doubted)
	codec.List(c, &e.replies, math.MaxInt32, func(r *reply, c *codec.Codec) {
		codec.Uint(c, &r.from)
		codec.Uint(c, &r.retry)
		c.Bytes(&r.message, math.MaxInt32)
		c.Bytes(&r.signature, math.MaxInt32)
		codec.Uint(c, &r.arrived)
	})
	codec.List(c, &e.retries, math.MaxInt32, func(r *retry, c *codec.Codec) {
		codec.Uint(c, &r.first)
		codec.Uint(c, &r.due)
		codec.Uint(c, &r.conflict)
	})
}

// docket keeps ended requests until the load is over, since verifying would take a fifth as
// many cores as the cluster. They lie in folios outside the heap, which would otherwise grow to
// several times their size. Past a limit, the oldest are judged meanwhile.
type docket struct {
	cfg      *Config
	limit    int
	folios   []folio // the last is being filled
	encoded  []byte
	toJudge  chan folio
	verdicts []*Record // one for each judge
	judges   sync.WaitGroup
}

type folio struct {
	bytes []byte
	sizes []uint32
}

func newDocket(cfg *Config, limit int) *docket {
	// The channel is long, since a wait for it would count as latency.
	d := &docket{cfg: cfg, limit: limit, toJudge: make(chan folio, maxDeferred)}
	for range runtime.GOMAXPROCS(0) {
		verdict := newRecord(cfg.Workload)
		d.verdicts = append(d.verdicts, verdict)
		d.judges.Go(func() {
			for f := range d.toJudge {
				d.judgeAll(verdict, f)
			}
		})
	}
	return d
}

func (d *docket) add(e *ended) {
	d.encoded = codec.Append(d.encoded[:0], e.fields)
	if n := len(d.folios); n == 0 || len(d.folios[n-1].bytes)+len(d.encoded) > folioBytes {
		room, err := unix.Mmap(-1, 0, max(folioBytes, len(d.encoded)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			panic(err) // out of memory
		}
		if d.folios = append(d.folios, folio{bytes: room[:0]}); n >= d.limit {
			d.toJudge <- d.folios[0]
			d.folios = d.folios[1:]
		}
	}
	last := &d.folios[len(d.folios)-1]
	last.bytes, last.sizes = append(last.bytes, d.encoded...), append(last.sizes, uint32(len(d.encoded)))
}

// close judges what is left, and returns the verdicts in parts.
func (d *docket) close() []*Record {
	for _, f := range d.folios {
		d.toJudge <- f
	}
	close(d.toJudge)
	d.judges.Wait()
	return d.verdicts
}

func (d *docket) judgeAll(verdict *Record, f folio) {
	rest := f.bytes
	for _, size := range f.sizes {
		var e ended
		if err := codec.Decode(rest[:size], e.fields); err != nil {
			panic(err) // add wrote it
		}
		d.judge(verdict, &e)
		rest = rest[size:]
	}
	_ = unix.Munmap(f.bytes[:cap(f.bytes)]) // fails only for other memory
}

func (d *docket) judge(verdict *Record, e *ended) {
	pass, stream := &d.cfg.Workload.Pass, &d.cfg.Workload.Streams[e.stream]
	key, path := ident.Key(d.cfg.Keys[e.key]), pathOf(stream, client.RequestID(e.id))
	firstReply, signedAt, differs := never, never, false
	served := make([]time.Duration, len(e.retries)) // when each got a signature, or a refusal that is its due
	for i, r := range e.retries {
		if served[i] = never; e.changed {
			served[i] = r.conflict
		}
	}
	for _, r := range e.replies {
		firstReply, differs = min(firstReply, r.arrived), differs || !bytes.Equal(r.signature, e.replies[0].signature)
		if verdict.Verified++; solver.Verify(d.cfg.Binding, key, path, r.message, r.signature) {
			if signedAt = min(signedAt, r.arrived); r.retry > 0 {
				served[r.retry-1] = min(served[r.retry-1], r.arrived)
			}
		} else {
			verdict.violation(workload.Valid).add(pass.Waives(workload.Valid, r.arrived),
				"%v gave an invalid signature for %s at %.3f s", coordinator(r.from), e.id, r.arrived.Seconds())
		}
	}
	if differs {
		verdict.violation(workload.OneSignature).add(pass.Waives(workload.OneSignature, firstReply),
			"%s got different signatures, the first at %.3f s", e.id, firstReply.Seconds())
	}
	for i, r := range e.retries {
		inTime := served[i]-r.due <= verdict.Within
		at(&verdict.Streams, e.stream).Retries.Add(r.due, inTime)
		verdict.serve(pass, workload.Retries, r.due, coordinator(r.first), stream, inTime)
	}
	if verdict.Requests++; signedAt != never {
		verdict.sign(signedAt)
	}
	if e.changed {
		return
	}
	if signedAt == never {
		verdict.Unsigned.add(false, "%s, due at %.3f s", e.id, e.due.Seconds())
		if e.unknown {
			verdict.OutcomeUnknown++
		} else if e.doubted {
			verdict.InDoubt++
		}
	}
	inTime := signedAt-e.due <= verdict.Within
	verdict.judge(e.stream, e.due, signedAt, inTime)
	verdict.serve(pass, workload.Requests, e.due, coordinator(e.first), stream, inTime)
}

func coordinator(number int) workload.Node { return workload.CoordinatorNode(uint16(number)) }
