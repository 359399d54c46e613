package report

import (
	"bytes"
	"fmt"
	"html"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// The page's geometry, in pixels.
const (
	pageWidth   = 1100
	plotLeft    = 70
	plotWidth   = pageWidth - plotLeft - 30
	plotHeight  = 150
	panelHeight = plotHeight + 58
	faultRow    = 15
	faultRows   = 3
)

// colours can be told apart with the common kinds of colour blindness.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#555555"}

// series has a value for each second, or NaN.
type series struct {
	name   string
	values []float64
}

type panel struct {
	title       string
	logarithmic bool
	series      []series
}

func (r *Report) series(name string, value func(*Moment) (float64, bool)) series {
	s := series{name: name}
	for i := range r.Timeline {
		v, known := value(&r.Timeline[i])
		if !known {
			v = math.NaN()
		}
		s.values = append(s.values, v)
	}
	return s
}

func (r *Report) panels() []panel {
	pool, nodes := panel{title: "Nonces in each party's pool"}, map[string]int{}
	for _, m := range r.Timeline {
		maps.Copy(nodes, m.Pool)
	}
	for _, node := range slices.SortedFunc(maps.Keys(nodes), func(a, b string) int { return strings.Compare(fmt.Sprintf("%20s", a), fmt.Sprintf("%20s", b)) }) {
		pool.series = append(pool.series, r.series(node, func(m *Moment) (float64, bool) {
			n, known := m.Pool[node]
			return float64(n), known
		}))
	}
	return []panel{
		{"Requests a second", false, []series{
			r.series("signed", func(m *Moment) (float64, bool) { return float64(m.Signed), true }),
			r.series("refused", func(m *Moment) (float64, bool) { return float64(m.Refused), true }),
			r.series("offered", func(m *Moment) (float64, bool) { return float64(m.Due), true }),
		}},
		{"Latency in ms (at the top edge: missed)", true, []series{
			r.series("p50", func(m *Moment) (float64, bool) { return m.P50, m.Due > 0 }),
			r.series("p99", func(m *Moment) (float64, bool) { return m.P99, m.Due > 0 }),
		}},
		pool,
		{"MiB held by the largest node", false, []series{
			r.series("party memory", func(m *Moment) (float64, bool) { return m.RSS[role(true)], m.RSS[role(true)] > 0 }),
			r.series("coordinator memory", func(m *Moment) (float64, bool) { return m.RSS[role(false)], m.RSS[role(false)] > 0 }),
			r.series("party disk", func(m *Moment) (float64, bool) { return m.Disk, m.Disk > 0 }),
		}},
	}
}

type page struct {
	bytes.Buffer
	seconds float64
}

func (p *page) x(second float64) float64 { return plotLeft + plotWidth*second/p.seconds }

func (p *page) text(x, y float64, style, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(strings.Map(printable, text)))
}

// printable keeps out the control characters that XML forbids.
func printable(r rune) rune { return max(r, ' ') }

func (p *page) line(x1, y1, x2, y2 float64, style string) {
	fmt.Fprintf(p, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" %s/>`+"\n", x1, y1, x2, y2, style)
}

// SavePage draws the run as one SVG file.
func (r *Report) SavePage(path string) error {
	p, panels := &page{seconds: r.Duration}, r.panels()
	top := 68.0 + faultRow*float64(min(len(r.Faults), faultRows))
	height := top + panelHeight*float64(len(panels))
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%.0f" font-family="sans-serif" font-size="12">`+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n", pageWidth, height)
	p.text(plotLeft, 26, `font-size="18" font-weight="bold"`, r.Workload+": "+Verdict(r.Passed))
	p.text(plotLeft, 46, "", r.headline())
	p.text(plotLeft, 62, `fill="#666"`, r.conditions())
	p.faults(r, top, len(panels))
	for i, panel := range panels {
		p.panel(&panel, top+panelHeight*float64(i)+26)
	}
	p.WriteString("</svg>\n")
	return os.WriteFile(path, p.Bytes(), 0o644)
}

// faults draws a line through the plots for each fault, and a dashed one for its undoing.
func (p *page) faults(r *Report, top float64, panels int) {
	var free [faultRows]float64 // where each row of labels ends
	for _, f := range r.Faults {
		x, style := p.x(f.Planned), `stroke="#b00020" stroke-opacity="0.6"`
		if f.Undo {
			style = `stroke="#777" stroke-opacity="0.7" stroke-dasharray="3 3"`
		}
		for i := range panels {
			y := top + panelHeight*float64(i) + 26
			p.line(x, y, x, y+plotHeight, style)
		}
		width := 6.5 * float64(len(f.What))
		left := min(x, pageWidth-width-6)
		if row := slices.IndexFunc(free[:], func(end float64) bool { return end < left }); row >= 0 && !f.Undo {
			y := top - faultRow*float64(row)
			p.line(x, y-10, x, y+2, style)
			p.text(left+3, y, `fill="#b00020"`, f.What)
			free[row] = left + width + 6
		}
	}
}

// step is a round number that cuts a range into at most n parts.
func step(span float64, n int) float64 {
	for unit := math.Pow(10, math.Floor(math.Log10(span/float64(n)))); ; unit *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*unit*float64(n) >= span {
				return factor * unit
			}
		}
	}
}

// axis returns the values to label, and a value's height from 0 to 1.
func (panel *panel) axis() (ticks []float64, height func(float64) float64) {
	if panel.logarithmic {
		return []float64{1, 10, 100, 250, 1000}, func(v float64) float64 { return min(1, max(0, math.Log(v/0.5)/math.Log(2000/0.5))) }
	}
	most := 1.0
	for _, s := range panel.series {
		for _, v := range s.values {
			if v > most {
				most = v
			}
		}
	}
	for v := 0.0; v <= most*1.1; v += step(most, 5) {
		ticks = append(ticks, v)
	}
	return ticks, func(v float64) float64 { return v / (most * 1.1) }
}

func (p *page) panel(panel *panel, top float64) {
	ticks, height := panel.axis()
	y := func(v float64) float64 { return top + plotHeight*(1-height(v)) }
	p.text(plotLeft, top-6, `font-weight="bold"`, panel.title)
	for _, v := range ticks {
		p.line(plotLeft, y(v), plotLeft+plotWidth, y(v), `stroke="#000" stroke-opacity="0.1"`)
		p.text(plotLeft-6, y(v)+4, `text-anchor="end" fill="#666"`, humanize.Commaf(round(v)))
	}
	for t := 0.0; t <= p.seconds; t += step(p.seconds, 12) {
		p.text(p.x(t), top+plotHeight+15, `text-anchor="middle" fill="#666"`, humanize.FtoaWithDigits(t, 3)+" s")
	}
	fmt.Fprintf(p, `<rect x="%d" y="%.1f" width="%d" height="%d" fill="none" stroke="#999"/>`+"\n", plotLeft, top, plotWidth, plotHeight)
	legend := plotLeft + 300.0
	for i, s := range panel.series {
		if width := 16 + 7.6*float64(len(s.name)); legend+width < pageWidth {
			p.text(legend, top-6, `font-weight="bold" fill="`+colours[i%len(colours)]+`"`, s.name)
			legend += width
		}
	}
	for i, s := range slices.Backward(panel.series) {
		fmt.Fprintf(p, `<path fill="none" stroke-width="1.5" stroke-linecap="round" stroke="%s" stroke-dasharray="%s" d="`,
			colours[i%len(colours)], []string{"none", "2 4"}[min(1, i/len(colours))])
		for second, v := range s.values {
			x := p.x(min(float64(second)+0.5, p.seconds))
			if !math.IsNaN(v) && (second == 0 || math.IsNaN(s.values[second-1])) {
				fmt.Fprintf(p, "M%.1f %.1f", x, y(v))
			}
			if !math.IsNaN(v) {
				fmt.Fprintf(p, "L%.1f %.1f", x, y(v))
			}
		}
		p.WriteString("\"/>\n")
	}
}
