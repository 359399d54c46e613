package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

type alarms []struct {
	Kind, Detail string
	Party        node
	Age          float64 `json:"age_seconds"`
}

type cellStatus struct {
	Coordinator struct {
		Cell   int
		Ready  bool
		Alarms alarms
	}
	Parties []struct {
		Party         node
		Ready         bool
		Keys          int
		JournalLength float64 `json:"journal_length"`
		Alarms        alarms
	}
}

// status asks one coordinator, and records the alarms that it shows. It gives each cell by its number, or none if there is no answer.
func (a *api) status(via node) map[int]cellStatus {
	rec := a.cluster.rec
	asked := rec.now()
	_, text, err := a.exchange(via, a.bearer(), "/v1/status", nil)
	var s struct{ Cells []cellStatus }
	if err != nil || json.Unmarshal(text, &s) != nil {
		return nil
	}
	cells := map[int]cellStatus{}
	for _, cell := range s.Cells {
		cells[cell.Coordinator.Cell] = cell
		shown := cell.Coordinator.Alarms
		for _, p := range cell.Parties {
			shown = append(shown, p.Alarms...)
		}
		rec.edit(func(r *record) {
			for _, s := range shown {
				age := time.Duration(s.Age * float64(time.Second))
				r.addAlarm(alarm{s.Kind, cell.Coordinator.Cell, s.Party, s.Detail, span{asked - age, rec.now() - age}})
			}
		})
	}
	return cells
}

// addAlarm keeps one entry for each raising, with the tightest bounds on its time.
func (r *record) addAlarm(a alarm) {
	for i := range r.Alarms {
		if b := &r.Alarms[i]; a.Kind == b.Kind && a.Cell == b.Cell && a.Party == b.Party && a.Detail == b.Detail && a.Raised.overlaps(b.Raised) {
			b.Raised = span{max(a.Raised.From, b.Raised.From), min(a.Raised.To, b.Raised.To)}
			return
		}
	}
	r.Alarms = append(r.Alarms, a)
}

func (a *api) journalLengths() map[node]uint64 {
	lengths := map[node]uint64{}
	for _, p := range a.status(coordinator(0))[0].Parties {
		lengths[p.Party] = uint64(p.JournalLength)
	}
	return lengths
}

// unwell says why the cluster is not yet whole, with at least so many keys at each party.
func (a *api) unwell(keys int) string {
	for _, n := range a.cluster.all() {
		shown := a.status(n)
		for _, listed := range a.cluster.cells {
			cell := shown[listed.number]
			if !cell.Coordinator.Ready || len(cell.Parties) != parties {
				return fmt.Sprintf("%v is ready=%v and hears %d parties of cell %d", n, cell.Coordinator.Ready, len(cell.Parties), listed.number)
			}
			for _, p := range cell.Parties {
				if !p.Ready || p.Keys < keys {
					return fmt.Sprintf("%v of cell %d is ready=%v with %d of %d keys", p.Party, listed.number, p.Ready, p.Keys, keys)
				}
			}
		}
	}
	return ""
}

// askReady records a coordinator's answer to /readyz, if it gives one.
func (a *api) askReady(via node) {
	rec := a.cluster.rec
	asked := rec.now()
	if response, text, err := a.exchange(via, nil, "/readyz", nil); err == nil {
		p := probe{via, span{asked, rec.now()}, response.StatusCode == http.StatusOK, strings.TrimSpace(string(text))}
		rec.edit(func(r *record) { r.Probes = append(r.Probes, p) })
	}
}
