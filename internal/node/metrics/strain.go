package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"keelway.example/oncesig/internal/node/holdup"
)

func (s scrape) strain(w *holdup.Watch) {
	counts := w.Counts()
	for _, place := range holdup.Places {
		s.with("where", string(place)).counter("held_up", "Times that the node was held up for over 100 ms.", counts[place])
	}
	for number, steps := range w.Steps() {
		cell := s.with("cell", strconv.Itoa(int(number)))
		cell.counter("steps", "Steps of the state machine.", steps.Steps)
		cell.emit(prometheus.CounterValue, "step_busy_seconds_total", "Time spent in steps, which run one at a time.", steps.Busy.Seconds())
		cell.emit(prometheus.CounterValue, "step_wait_seconds_total", "Time for which steps waited for their turn.", steps.Wait.Seconds())
	}
}
