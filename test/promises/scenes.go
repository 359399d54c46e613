package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// scene is one second at one coordinator, or at the SDK.
type scene struct {
	via node
	at  time.Duration
}

func sceneOf(via node, at time.Duration) scene { return scene{via, at.Truncate(time.Second)} }
func (s scene) String() string                 { return fmt.Sprint(s.via, " at ", s.at) }

// place counts a failure under the first scene or call that its description names.
func (v *verdict) place(described []any) {
	for _, part := range described {
		s, named := part.(scene)
		if c, isCall := part.(*call); isCall && c != nil {
			s, named = sceneOf(c.Via, c.Time.From), true
		}
		if named {
			if v.scenes == nil {
				v.scenes = map[scene]int{}
			}
			v.scenes[s]++
			return
		}
	}
}

// printScenes joins failures that came close together at one node, and shows the largest groups with the faults in force.
func (h *history) printScenes(out io.Writer, scenes map[scene]int, most int) {
	type group struct {
		via      node
		time     span
		failures int
	}
	var groups []group
	for _, s := range slices.SortedFunc(maps.Keys(scenes), func(a, b scene) int { return cmp.Or(cmp.Compare(a.via, b.via), cmp.Compare(a.at, b.at)) }) {
		if n := len(groups); n == 0 || groups[n-1].via != s.via || s.at > groups[n-1].time.To+prompt {
			groups = append(groups, group{via: s.via, time: span{From: s.at}})
		}
		g := &groups[len(groups)-1]
		g.time.To, g.failures = s.at+time.Second, g.failures+scenes[s]
	}
	slices.SortStableFunc(groups, func(a, b group) int { return b.failures - a.failures })
	for _, g := range groups[:min(most, len(groups))] {
		fmt.Fprintf(out, "  where: %d via %v from %v to %v; in force: %v%v\n", g.failures, g.via, g.time.From, g.time.To, h.inForce(g.time), stretch{h, g.time})
	}
	if len(groups) > most {
		fmt.Fprintf(out, "  where: %d smaller groups\n", len(groups)-most)
	}
}

// inForce lists the nodes of each kind of fault in s. A link is listed under its higher end.
func (h *history) inForce(s span) (list []string) {
	hit := map[faultKind][]node{}
	for _, f := range h.Faults {
		if f.Kind != restored && f.Time.overlaps(s) && !slices.Contains(hit[f.Kind], f.Node) {
			hit[f.Kind] = append(hit[f.Kind], f.Node)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(hit)) {
		list = append(list, fmt.Sprintf("%s %v", kind, slices.Sorted(slices.Values(hit[kind]))))
	}
	if h.LoadEnd > 0 && s.To > h.LoadEnd {
		list = append(list, "the closing sweep")
	}
	return list
}
