package ballot

import (
	"strings"
	"testing"
)

// This is a model of the designs that would outvote a memory clone by numbers alone. The coordinator that
// opened a stamp signs once so many seats are for it, and any other once so many are. A seat is for one of
// the two at most, unless it is cloned, so whatever the order of events, a run ends with a letter for each party:
//
//	o  for the opener    a  for another coordinator    2  cloned, and for both    -  down, or cut off
type design struct{ opener, another int }

// trace returns the first end of a run, with so many clones, that passes a test.
func trace(clones int, test func(forOpener, forAnother int) bool) string {
	const letters = "oa2-"
	for code := range 1 << (2 * seven.Parties) {
		end := make([]byte, seven.Parties)
		for i := range end {
			end[i] = letters[code>>(2*i)&3]
		}
		count := func(letter string) int { return strings.Count(string(end), letter) }
		if count("2") == clones && test(count("o")+clones, count("a")+clones) {
			return string(end)
		}
	}
	return ""
}

func (d design) signsTwice(clones int) string {
	return trace(clones, func(forOpener, forAnother int) bool { return forOpener >= d.opener && forAnother >= d.another })
}

// stops looks for a run in which four parties are up, only one of the coordinators is, and it cannot sign.
func (d design) stops() string {
	return trace(0, func(forOpener, forAnother int) bool {
		return forAnother == 0 && forOpener >= quorum && forOpener < d.opener || forOpener == 0 && forAnother >= quorum && forAnother < d.another
	})
}

func TestNoCountOfSeatsOutvotesACloneAndLetsAnyFourSign(t *testing.T) {
	for opener := quorum; opener <= seven.Parties; opener++ {
		for another := quorum; another <= seven.Parties; another++ {
			if d := (design{opener, another}); d.signsTwice(1) == "" && d.stops() == "" {
				t.Errorf("%+v does", d)
			}
		}
	}
}

func TestFiveSeatsForOtherCoordinatorsOutvoteOneCloneAndStopFourParties(t *testing.T) {
	d := design{opener: 4, another: 5}
	if one, two, stop := d.signsTwice(1), d.signsTwice(2), d.stops(); one != "" || two != "22aaaoo" || stop != "---aaaa" {
		t.Errorf("one clone signs twice in %q, two do in %q, and it stops in %q", one, two, stop)
	}
}
