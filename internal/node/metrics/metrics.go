// Package metrics shows a node's status to Prometheus. Nothing is counted twice:
// each scrape reads the same structs that `oncesig status` prints.
//
// party_nonces_burned_total leaves out what the reserve loses. A coordinator does not count malformed
// or unauthenticated calls, and its refusals that reached no cell have cell="none". alarm_age_seconds
// is absent while there is no alarm.
package metrics

import (
	"context"
	"maps"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/node/holdup"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
)

// refusalCodes are exported even at zero, so that a rate can see the first one.
var refusalCodes = []service.Code{
	service.Retry, service.Conflict, service.OutcomeUnknown, service.Denied, service.UnknownKey, service.Invalid, service.NotFound,
	service.Cancelled, service.MessageNeeded, service.MessageDropped,
}

// scrape collects metrics that share some labels.
type scrape struct {
	out    chan<- prometheus.Metric
	prefix string
	labels prometheus.Labels
}

type collector func(chan<- prometheus.Metric)

func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

func handler(reloadFailed func() bool, own prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(own, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector(func(out chan<- prometheus.Metric) {
			scrape{out: out}.gauge("reload_failed", "Whether a manifest, policy or certificate file is refused.", flag(reloadFailed()))
			scrape{out: out}.with("version", status.Version).gauge("build_info", "Always 1, with the node's release.", 1)
			scrape{out: out}.counter("log_lines_lost", "Lines that the log's reader was too slow for.", console.LostLines())
			scrape{out: out}.strain(&holdup.Process)
		}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// with adds a label.
func (s scrape) with(name, value string) scrape {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, s.labels)
	s.labels = labels
	return s
}

func (s scrape) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("oncesig_"+s.prefix+name, help, nil, s.labels)
}

func (s scrape) emit(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), kind, value)
}

func (s scrape) gauge(name, help string, value float64) {
	s.emit(prometheus.GaugeValue, name, help, value)
}

func (s scrape) counter(name, help string, value uint64) {
	s.emit(prometheus.CounterValue, name+"_total", help, float64(value))
}

func flag(on bool) float64 {
	if on {
		return 1
	}
	return 0
}

// peers reports by party and not by incarnation, so that restarts add no series.
func (s scrape) peers(c ident.Cluster, self int, links []status.Link, alarms []status.Alarm) {
	s.prefix = ""
	slowest := map[int]status.Link{}
	for _, l := range links {
		if l.Alive && l.RoundTripMS >= slowest[l.Party].RoundTripMS {
			slowest[l.Party] = l
		}
	}
	present := len(slowest)
	if self != 0 {
		present++
	}
	s.gauge("parties_missing", "Parties of the cell that this node does not hear from.", float64(c.Parties-present))
	s.gauge("parties_spare", "Parties present beyond the threshold.", float64(present-c.Threshold))
	for party, l := range slowest {
		peer := s.with("peer", strconv.Itoa(party))
		peer.gauge("round_trip_seconds", "Round trip to a party.", l.RoundTripMS/1000)
		peer.gauge("datagram_bytes", "Size of the datagrams to a party, or 0 if the link is on TCP.", float64(l.DatagramBytes))
		peer.gauge("packet_loss_ratio", "Share of the datagrams to or from a party that were lately lost.", l.Loss)
	}

	type subject struct {
		kind  status.AlarmKind
		party int
	}
	ages := map[subject]float64{}
	for _, a := range alarms {
		if age, seen := ages[subject{a.Kind, a.Party}]; !seen || a.AgeSeconds < age {
			ages[subject{a.Kind, a.Party}] = a.AgeSeconds
		}
	}
	for about, age := range ages {
		s.with("kind", string(about.kind)).with("peer", strconv.Itoa(about.party)).
			gauge("alarm_age_seconds", "Time since this node last saw the condition in a party.", age)
	}
}

// Party serves a party's metrics.
func Party(cluster ident.Cluster, dataDir string, read func() status.Party, reloadFailed func() bool) http.Handler {
	exports := exportTimes(dataDir)
	return handler(reloadFailed, collector(func(out chan<- prometheus.Metric) {
		p := read()
		s := scrape{out: out, prefix: "party_"}.with("cell", strconv.Itoa(p.Cell)).with("party", strconv.Itoa(p.Party))
		s.gauge("ready", "Whether the party will sign.", flag(p.Ready))
		s.gauge("draining", "Whether the party is being drained.", flag(p.Draining))
		s.gauge("keys", "Keys that the party holds shares of.", float64(p.Keys))
		s.gauge("keys_memory_bytes", "RAM that the keys take.", float64(p.KeysMemoryBytes))
		s.gauge("keys_room_bytes", "RAM that the keys may take before no more are made.", float64(p.KeysRoomBytes))
		s.gauge("policy_version", "Version of the policy in force.", float64(p.PolicyVersion))
		s.gauge("lanes", "Lanes that the party sits in.", float64(p.Lanes))
		s.gauge("lane_nonces", "Unspent nonces in lanes.", float64(p.LaneNonces))
		s.gauge("reserve_nonces", "Sealed nonces that witnesses confirm.", float64(p.Reserve.Nonces))
		s.gauge("reserve_unconfirmed_nonces", "Sealed nonces awaiting their witnesses.", float64(p.Reserve.Unconfirmed))
		s.gauge("reserve_witnesses", "Live seats of the reserve's panel.", float64(p.Reserve.Witnesses))
		s.gauge("reserve_whole", "Whether the reserve outlasts any one restart.", flag(p.Reserve.Whole))
		s.gauge("pool_nonces", "Nonces in lanes and reserve.", float64(p.Pool))
		s.gauge("pool_target_nonces", "The pool that refill aims for.", float64(p.PoolTarget))
		s.gauge("stamps", "Open stamps with a seat here.", float64(p.Stamps))
		s.gauge("stamp_life_seconds", "How long a stamp now stays open here, given the room in memory and on disk.", p.StampLifeSeconds)
		s.gauge("names", "Request names in memory.", float64(p.Names))
		s.gauge("journal_claims", "Length of the journal.", float64(p.JournalLength))
		s.gauge("disk_bytes", "Size of the data directory.", float64(p.DiskBytes))
		s.storage(p.Storage)
		exports(s)
		s.counter("spends", "Batches claimed.", p.SpendsTotal)
		s.counter("shares", "Signature shares released.", p.SharesTotal)
		s.counter("nonces_generated", "Nonces made.", p.GeneratedTotal)
		s.counter("nonces_drawn", "Nonces moved from the reserve to lanes.", p.DrawnTotal)
		s.counter("nonces_burned", "Nonces destroyed unused.", p.BurnedTotal)
		s.peers(cluster, p.Party, p.Links, p.Alarms)
	}))
}

// Epochs is where a coordinator's metrics come from.
type Epochs interface {
	Cluster(ident.Cell) ident.Cluster
	Local() []status.Coordinator
	Ready() bool
	Survivors() []status.Survivor
}

// API is where the metrics of its callers come from.
type API interface {
	Usage() map[ident.Client]service.Usage
	JobsFailing(context.Context) string
}

// Coordinator serves a coordinator's metrics.
func Coordinator(source Epochs, latency *Latency, unrouted *service.Tally, api API, reloadFailed func() bool) http.Handler {
	return handler(reloadFailed, collector(func(out chan<- prometheus.Metric) {
		all := scrape{out: out, prefix: "coordinator_"}
		all.gauge("ready", "Whether a signature would succeed.", flag(source.Ready()))
		all.gauge("old_parties", "Parties of a retired epoch that still answer.", float64(len(source.Survivors())))
		all.gauge("jobs_failing", "Whether every job fails here, whatever the parties could sign.", flag(api.JobsFailing(context.Background()) != ""))
		all.latency(latency)
		refused := unrouted.Counts()
		for _, code := range refusalCodes {
			all.with("cell", "none").with("code", string(code)).counter("refused", "Refusals.", refused[code])
		}
		for client, used := range api.Usage() {
			s := scrape{out: out, prefix: "gateway_"}.with("client", client.String())
			s.counter("requests", "Requests of a client that were taken up.", used.Requests)
			s.counter("limited", "Requests that a client's rate limit refused.", used.Limited)
			s.counter("signatures", "Answers to a client that had a signature, new or stored.", used.Signatures)
		}
		for _, c := range source.Local() {
			s := all.with("cell", strconv.Itoa(c.Cell))
			s.gauge("cell_ready", "Whether the cell can sign.", flag(c.Ready))
			s.gauge("lanes", "Lanes that it could sign on now.", float64(c.Lanes))
			s.gauge("in_flight", "Requests not yet answered.", float64(c.InFlight))
			s.counter("signed", "New signatures.", c.SignedTotal)
			s.counter("recalled", "Signatures returned again.", c.RecalledTotal)
			s.counter("batches", "Batches sent to lanes.", c.BatchesTotal)
			s.counter("hedges", "Attempts repeated on another lane.", c.HedgesTotal)
			s.counter("takeovers", "Names taken over from another coordinator.", c.TakeoversTotal)
			for _, code := range refusalCodes {
				s.with("code", string(code)).counter("refused", "Refusals.", c.RefusedTotal[string(code)])
			}
			s.peers(source.Cluster(ident.Cell(c.Cell)), 0, c.Links, c.Alarms)
		}
	}))
}
