package load

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// never is later than any run.
const never = time.Duration(math.MaxInt64)

// arrivals is a Poisson process whose rate follows straight lines.
type arrivals struct {
	points [][]float64
	scale  float64
	now    float64
}

// next walks along the curve until the area under it equals an exponential draw.
func (a *arrivals) next(random *rand.Rand) time.Duration {
	area := random.ExpFloat64()
	for ; len(a.points) >= 2; a.points = a.points[1:] {
		from, to := a.points[0], a.points[1]
		a.now = max(a.now, from[0])
		left := to[0] - a.now
		if left <= 0 {
			continue
		}
		slope := a.scale * (to[1] - from[1]) / (to[0] - from[0])
		rate := a.scale*from[1] + slope*(a.now-from[0])
		if rest := left * (rate + slope*left/2); rest <= area {
			area, a.now = area-rest, to[0]
			continue
		}
		a.now += 2 * area / (rate + math.Sqrt(max(0, rate*rate+2*slope*area)))
		return workload.Seconds(a.now).Duration()
	}
	return never
}

// weights picks an index with a probability proportional to its weight.
type weights []float64 // running totals

func newWeights(n int, weight func(i int) float64) weights {
	w, total := make(weights, n), 0.0
	for i := range w {
		total += weight(i)
		w[i] = total
	}
	return w
}

func (w weights) pick(random *rand.Rand) int {
	i, _ := slices.BinarySearch(w, (1-random.Float64())*w[len(w)-1])
	return i
}

// ranking maps ranks to keys. Keys are random in themselves, so a random start
// and stride serve as a shuffle, and take no time however many keys there are.
type ranking struct{ start, stride, keys int }

func newRanking(random *rand.Rand, keys int) ranking {
	for {
		r := ranking{random.IntN(keys), 1 + random.IntN(keys), keys}
		a, b := r.stride, keys
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return r
		}
	}
}

func (r ranking) key(rank int) int { return (r.start + rank*r.stride) % r.keys }

// order is one attempt that the schedule calls for.
type order struct {
	due     time.Duration
	request *request
	message []byte
	changed bool
	rule    *workload.Retry // nil for the original
	pick    uint32          // random, for choosing a coordinator
}

type orderHeap []order

func (h orderHeap) Len() int           { return len(h) }
func (h orderHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h orderHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *orderHeap) Push(x any)        { *h = append(*h, x.(order)) }

func (h *orderHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = order{}, (*h)[:len(*h)-1]
	return last
}

// schedule makes every random choice of one stream. It depends on the seed
// alone, never on what the cluster answers.
type schedule struct {
	spec     *workload.Stream
	end      time.Duration
	sessions int
	keys     int
	rankSeed [2]uint64 // the same on every machine

	bytes    *rand.ChaCha8
	random   *rand.Rand
	arrivals arrivals
	ranks    weights
	sizes    weights
	ranking  ranking
	epoch    time.Duration

	nextArrival time.Duration
	previous    []byte
	retries     orderHeap
}

func newSchedule(w *workload.Workload, index int, part Part) *schedule {
	spec := &w.Streams[index]
	var seed [32]byte
	for i, v := range []uint64{uint64(w.Seed), uint64(index), uint64(part.Index)} {
		binary.LittleEndian.PutUint64(seed[8*i:], v)
	}
	s := &schedule{
		spec: spec, end: w.Duration.Duration(), keys: int(w.Cluster.Keys), epoch: -1,
		sessions: part.sessions(spec),
		rankSeed: [2]uint64{uint64(w.Seed), uint64(index) << 32},
		bytes:    rand.NewChaCha8(seed),
		arrivals: arrivals{points: spec.Rate, scale: 1 / float64(spec.Clump) / float64(part.Of)},
		ranks:    newWeights(int(spec.Keys.Among), func(i int) float64 { return math.Pow(float64(i+1), -spec.Keys.Zipf) }),
		sizes:    newWeights(len(spec.Bytes), func(i int) float64 { return spec.Bytes[i][0] }),
	}
	s.random = rand.New(s.bytes)
	s.advance()
	return s
}

func (s *schedule) advance() {
	if s.nextArrival = s.arrivals.next(s.random); s.nextArrival >= s.end {
		s.nextArrival = never
	}
}

// next is when the next order is due.
func (s *schedule) next() time.Duration {
	if len(s.retries) > 0 {
		return min(s.nextArrival, s.retries[0].due)
	}
	return s.nextArrival
}

// appendNext appends the orders of the next instant.
func (s *schedule) appendNext(orders []order) []order {
	if s.next() < s.nextArrival {
		return append(orders, heap.Pop(&s.retries).(order))
	}
	due, session := s.nextArrival, s.random.IntN(s.sessions)
	for range s.spec.Clump {
		if s.previous == nil || s.random.Float64() >= s.spec.Copy {
			s.previous = s.message()
		}
		r := &request{due: due, session: session, key: s.key(due), message: s.previous, open: 1}
		orders = append(orders, order{due: due, request: r, message: r.message})
		for i := range s.spec.Retries {
			if rule := &s.spec.Retries[i]; s.random.Float64() < rule.Share {
				s.planRetries(r, rule)
			}
		}
	}
	s.advance()
	return orders
}

func (s *schedule) planRetries(r *request, rule *workload.Retry) {
	due := r.due
	for range *rule.Times {
		if due += (rule.After[0] + workload.Millis(s.random.Float64())*(rule.After[1]-rule.After[0])).Duration(); due > s.end {
			return
		}
		o := order{due: due, request: r, message: r.message, rule: rule, pick: s.random.Uint32()}
		if s.random.Float64() < rule.Changed {
			o.message = s.message()
			o.changed = !bytes.Equal(o.message, r.message)
		}
		r.open++
		heap.Push(&s.retries, o)
	}
}

func (s *schedule) key(at time.Duration) int {
	var epoch time.Duration
	if period := s.spec.Keys.Reshuffle.Duration(); period > 0 {
		epoch = at / period
	}
	if epoch != s.epoch {
		s.epoch, s.ranking = epoch, newRanking(rand.New(rand.NewPCG(s.rankSeed[0], s.rankSeed[1]+uint64(epoch))), s.keys)
	}
	if s.spec.Keys.Hot > 0 && s.random.Float64() < s.spec.Keys.Hot {
		return s.ranking.key(0)
	}
	return s.ranking.key(s.ranks.pick(s.random))
}

func (s *schedule) message() []byte {
	row := s.spec.Bytes[s.sizes.pick(s.random)]
	message := make([]byte, int(row[1])+s.random.IntN(int(row[2]-row[1])+1))
	_, _ = s.bytes.Read(message) // never fails
	return message
}
