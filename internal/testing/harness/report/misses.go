package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/trace"
)

// Misses says when and why requests were not signed in time.
type Misses struct {
	LateSpells     []Spell `json:"late_spells"`
	UnsignedSpells []Spell `json:"unsigned_spells"`

	missed []missedCall
}

// Spell is a stretch of the run in which the requests that were due missed their time.
// Its shares and means are of a sample, if there were very many.
type Spell struct {
	From  float64 `json:"from_s"`
	To    float64 `json:"to_s"`
	Calls int64   `json:"calls"`
	// A spell of late calls has these, by stage.
	Longest map[string]float64 `json:"share_that_waited_longest_in,omitempty"`
	Mean    map[string]float64 `json:"mean_ms,omitempty"`
	// One of unsigned calls has these.
	Refusals        map[string]float64 `json:"share_by_last_refusal,omitempty"`
	SignedAfterLoad float64            `json:"share_signed_after_the_load,omitempty"`
}

// missedCall is one line of the file that SaveMisses writes.
type missedCall struct {
	Due             float64            `json:"due_s"`
	Stream          string             `json:"stream"`
	Took            float64            `json:"took_ms,omitempty"`
	Longest         string             `json:"waited_longest_in,omitempty"`
	Stages          map[string]float64 `json:"stages_ms,omitempty"`
	Unsigned        bool               `json:"unsigned,omitempty"`
	SignedAfterLoad bool               `json:"signed_after_the_load,omitempty"`
	Refusal         string             `json:"last_refusal,omitempty"`
	Events          []string           `json:"events"`
	ID              string             `json:"id"`
}

// spellGap is the time without a miss that ends a spell.
const spellGap = 3 * load.Tenth

// spellsOf groups counts by tenths of a second into spells.
func spellsOf(counts load.Counts) []Spell {
	spells := []Spell{}
	var end time.Duration
	for i, n := range counts {
		if n == 0 {
			continue
		}
		from := time.Duration(i) * load.Tenth
		if len(spells) == 0 || from-end >= spellGap {
			spells = append(spells, Spell{From: from.Seconds()})
		}
		end = from + load.Tenth
		last := &spells[len(spells)-1]
		last.To = end.Seconds()
		last.Calls += n
	}
	return spells
}

// of picks the spell's stories from all of them, which are in order of time.
func (s *Spell) of(stories []trace.Story) []trace.Story {
	byDue := func(story trace.Story, second float64) int { return cmp.Compare(story.Due.Seconds(), second) }
	from, _ := slices.BinarySearchFunc(stories, s.From, byDue)
	to, _ := slices.BinarySearchFunc(stories, s.To, byDue)
	return stories[from:to]
}

func (s *Spell) explainLate(stories []trace.Story) {
	var mean trace.Times
	for i := range stories {
		for stage, took := range stories[i].Times {
			mean[stage] += took / time.Duration(len(stories))
		}
	}
	s.Mean = byStage(&mean)
	s.Longest = sharesBy(stories, func(story *trace.Story) string { return story.Times.Longest().String() })
}

func (s *Spell) explainUnsigned(stories []trace.Story) {
	s.Refusals = sharesBy(stories, func(story *trace.Story) string { return cmp.Or(story.Refusal, "no answer") })
	signed := 0
	for i := range stories {
		if stories[i].SignedAfterLoad {
			signed++
		}
	}
	s.SignedAfterLoad = float64(signed) / float64(max(len(stories), 1))
}

func sharesBy(stories []trace.Story, kind func(*trace.Story) string) map[string]float64 {
	shares := map[string]float64{}
	for i := range stories {
		shares[kind(&stories[i])]++
	}
	for name := range shares {
		shares[name] /= float64(len(stories))
	}
	return shares
}

// byStage gives the stages that took any time, in milliseconds.
func byStage(times *trace.Times) map[string]float64 {
	stages := map[string]float64{}
	for stage := range trace.Stages {
		if times[stage] > 0 {
			stages[stage.String()] = round(times[stage].Seconds() * 1000)
		}
	}
	return stages
}

func (m *Misses) explain(e *Evidence) {
	misses := &e.Record.Misses
	late := e.Batches.Explain(misses.LateCalls, e.Record.Start)
	m.LateSpells = spellsOf(misses.Late)
	for i := range m.LateSpells {
		spell := &m.LateSpells[i]
		spell.explainLate(spell.of(late))
	}
	unsigned := e.Batches.Explain(misses.UnsignedCalls, e.Record.Start)
	m.UnsignedSpells = spellsOf(misses.Unsigned)
	for i := range m.UnsignedSpells {
		spell := &m.UnsignedSpells[i]
		spell.explainUnsigned(spell.of(unsigned))
	}
	for _, story := range slices.Concat(unsigned, late) {
		call := missedCall{
			Due: story.Due.Round(time.Millisecond).Seconds(), Stream: e.Workload.Streams[story.Stream].Name, ID: string(story.ID),
			Unsigned: story.Signed == 0, SignedAfterLoad: story.SignedAfterLoad, Refusal: story.Refusal, Events: story.Events,
		}
		if !call.Unsigned {
			call.Took = round((story.Signed - story.Due).Seconds() * 1000)
			call.Longest = story.Times.Longest().String()
			call.Stages = byStage(&story.Times)
		}
		m.missed = append(m.missed, call)
	}
}

// SaveMisses writes a line of JSON for each call that was unsigned, and then for each that was late.
func (m *Misses) SaveMisses(path string) error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for i := range m.missed {
		if err := encoder.Encode(&m.missed[i]); err != nil {
			return fmt.Errorf("encoding the misses: %w", err)
		}
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// describeSpells gives a line for each of the largest spells, in order of time, and one for all the others.
func describeSpells(spells []Spell, most int, why func(*Spell) string) (lines []string) {
	spells = slices.Clone(spells)
	slices.SortStableFunc(spells, func(a, b Spell) int { return cmp.Compare(b.Calls, a.Calls) })
	largest := spells[:min(most, len(spells))]
	slices.SortFunc(largest, func(a, b Spell) int { return cmp.Compare(a.From, b.From) })
	for i := range largest {
		s := &largest[i]
		lines = append(lines, fmt.Sprintf("%d due %.1f-%.1f s%s", s.Calls, s.From, s.To, why(s)))
	}
	var rest int64
	for _, s := range spells[len(largest):] {
		rest += s.Calls
	}
	if rest > 0 {
		lines = append(lines, fmt.Sprintf("%d in %d smaller spells", rest, len(spells)-len(largest)))
	}
	return lines
}

// commonest lists the names with the largest shares first.
func commonest(shares map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(shares), func(a, b string) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b)) })
}

func (s *Spell) whyLate() string {
	if len(s.Longest) == 0 {
		return ""
	}
	var longest, means []string
	stages := commonest(s.Longest)
	for _, stage := range stages[:min(len(stages), 2)] {
		longest = append(longest, fmt.Sprintf("%s %.0f%%", stage, 100*s.Longest[stage]))
	}
	for stage := range trace.Stages {
		if ms := s.Mean[stage.String()]; ms >= 1 {
			means = append(means, fmt.Sprintf("%v %.0f", stage, ms))
		}
	}
	return fmt.Sprintf(", longest in %s; mean ms: %s", strings.Join(longest, ", "), strings.Join(means, " "))
}

func (s *Spell) whyUnsigned() string {
	if len(s.Refusals) == 0 {
		return ""
	}
	refusal := commonest(s.Refusals)[0]
	return fmt.Sprintf(", %.0f%% signed after the load; %.0f%% last got %.100q", 100*s.SignedAfterLoad, 100*s.Refusals[refusal], refusal)
}
