package ident_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

var fourOfSeven = ident.Cluster{Threshold: 4, Parties: 7}

// Rule 5, by trying every pair of quorums in every shape of cluster.
func TestAnyTwoDrawQuorumsShareAnHonestSeat(t *testing.T) {
	for n := 3; n <= ident.MaxParties; n++ {
		for threshold := n/2 + 1; threshold < n; threshold++ {
			c := ident.Cluster{Threshold: threshold, Parties: n}
			var quorums []ident.PartySet
			for set := range c.Everyone() + 1 {
				if c.Everyone().Without(1).Covers(set) && set.Len() == c.DrawQuorum() {
					quorums = append(quorums, set)
				}
			}
			if len(quorums) == 0 {
				t.Errorf("%d-of-%d has no quorum", threshold, n)
			}
			for _, a := range quorums {
				if i := slices.IndexFunc(quorums, func(b ident.PartySet) bool { return (a & b).Len() < threshold }); i >= 0 {
					t.Fatalf("%d-of-%d: %v and %v may share only liars", threshold, n, a, quorums[i])
				}
			}
		}
	}
}

func TestPartySet(t *testing.T) {
	set := fourOfSeven.Everyone().Without(2).Without(7).With(9)
	if got := slices.Collect(set.All()); !slices.Equal(got, []ident.Party{1, 3, 4, 5, 6, 9}) || set.Len() != 6 || set.String() != "{1,3,4,5,6,9}" {
		t.Errorf("got %v, %v", got, set)
	}
	if set.Has(0) || set.Has(200) || set.Covers(fourOfSeven.Everyone()) || !set.Covers(set.Without(9)) {
		t.Errorf("%v has the wrong members", set)
	}
}

func panelOf(kind ident.Kind, owner ident.Party, parties ...ident.Party) *ident.Panel {
	p := &ident.Panel{Kind: kind, Owner: owner}
	for _, party := range parties {
		p.Seats = append(p.Seats, ident.Seat{Party: party, Number: 1})
	}
	return p
}

func TestPanelShapes(t *testing.T) {
	for want, panels := range map[bool][]*ident.Panel{
		true: {
			panelOf(ident.KindLane, 0, 1, 3, 5, 7), panelOf(ident.KindStamp, 0, 1, 2, 3, 4),
			panelOf(ident.KindStamp, 0, 1, 2, 3, 4, 5, 6, 7), panelOf(ident.KindReserve, 3, 1, 2, 4, 5, 6),
		},
		false: {
			panelOf(ident.KindLane, 0, 1, 2, 3), panelOf(ident.KindLane, 0, 1, 2, 3, 4, 5), panelOf(ident.KindLane, 0, 1, 2, 2, 3),
			panelOf(ident.KindLane, 0, 2, 1, 3, 4), panelOf(ident.KindLane, 0, 0, 1, 2, 3), panelOf(ident.KindLane, 0, 1, 2, 3, 8),
			panelOf(ident.KindLane, 7, 1, 2, 3, 4), panelOf(ident.KindStamp, 0, 1, 2, 3), panelOf(0, 0, 1, 2, 3, 4),
			panelOf(ident.KindReserve, 3, 1, 2, 4, 5), panelOf(ident.KindReserve, 3, 1, 2, 3, 4, 5),
			panelOf(ident.KindReserve, 0, 1, 2, 3, 4, 5), panelOf(ident.KindReserve, 8, 1, 2, 3, 4, 5),
		},
	} {
		for _, p := range panels {
			if p.Valid(fourOfSeven) != want {
				t.Errorf("Valid is %v for kind %d, owner %d, seats %v", !want, p.Kind, p.Owner, p.Seats)
			}
		}
	}
}

func TestAPanelsIDCoversAllOfIt(t *testing.T) {
	seen := map[ident.PanelID]int{}
	for i, change := range []func(*ident.Panel){
		func(*ident.Panel) {},
		func(p *ident.Panel) { p.Kind++ },
		func(p *ident.Panel) { p.Cell++ },
		func(p *ident.Panel) { p.Owner++ },
		func(p *ident.Panel) { p.Seats = p.Seats[1:] },
		func(p *ident.Panel) { p.Seats[3].Party++ },
		func(p *ident.Panel) { p.Seats[3].Incarnation[31]++ },
		func(p *ident.Panel) { p.Seats[3].Number += 1 << 60 },
	} {
		p := panelOf(ident.KindLane, 0, 1, 2, 3, 4)
		change(p)
		if j, known := seen[p.ID()]; known {
			t.Errorf("changes %d and %d give one ID", j, i)
		}
		seen[p.ID()] = i
	}
}

func TestASeatBelongsToOneIncarnationInOneCell(t *testing.T) {
	p := panelOf(ident.KindLane, 0, 1, 2, 3, 4)
	holder := p.Peer(2)
	heir, abroad := holder, holder
	heir.Incarnation[0], abroad.Cell = 1, 1
	if p.Index(holder) != 2 || p.Index(heir) >= 0 || p.Index(abroad) >= 0 {
		t.Errorf("indexes are %d, %d and %d", p.Index(holder), p.Index(heir), p.Index(abroad))
	}
}

func TestBallotsAreOrderedByRoundFirst(t *testing.T) {
	rising := []ident.Ballot{{}, {Serial: 1}, {Serial: 9}, {Serial: 1, Owner: ident.Incarnation{1}}, {Round: 1}}
	for i, a := range rising {
		for j, b := range rising {
			if got := a.Compare(b); got < 0 != (i < j) || got == 0 != (i == j) {
				t.Errorf("ballot %d against %d gives %d", i, j, got)
			}
		}
	}
}

var stamp = ident.Stamp{Cell: 258, Panel: ident.PanelID{1, 2, 3, 23: 0xff}}

const stampText = "aebagaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab7ybai"

func TestRequestIDsAsPeopleTypeThem(t *testing.T) {
	if stamp.String() != stampText {
		t.Errorf("the stamp is written %s", stamp)
	}
	for text, name := range map[string]string{
		stampText + ".job 1":                      "job 1",
		strings.ToUpper(stampText) + ".Job.1":     "Job.1",
		stampText + "." + strings.Repeat("é", 64): strings.Repeat("é", 64),
	} {
		if id, err := ident.ParseRequestID(text); err != nil || id != (ident.RequestID{Stamp: stamp, Name: name}) {
			t.Errorf("%q gave %v, %v", text, id, err)
		}
	}
	for _, text := range []string{"", "job", "a.b", stampText, stampText[1:] + ".x", stampText[:41] + "j.x", stampText[:41] + "1.x", stampText[:40] + "\r\n.x"} {
		if _, err := ident.ParseRequestID(text); !errors.Is(err, ident.ErrNoStamp) {
			t.Errorf("%q gave %v", text, err)
		}
	}
	for _, name := range []string{"", "job\r", "a\nb", "\xff", strings.Repeat("x", ident.MaxName+1)} {
		if _, err := ident.ParseRequestID(stampText + "." + name); err == nil || errors.Is(err, ident.ErrNoStamp) {
			t.Errorf("the name %q gave %v", name, err)
		}
	}
}

// An ID that had two spellings could be stored by a caller as two jobs.
func FuzzParseRequestID(f *testing.F) {
	f.Add(stampText + ".job")
	f.Add(strings.ToUpper(stampText) + ".é.")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ident.ParseRequestID(text)
		if err != nil {
			return
		}
		if token, name, _ := strings.Cut(text, "."); id.String() != strings.ToLower(token)+"."+name {
			t.Errorf("%q is written back as %q", text, id)
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(" " + strings.Repeat("aB", 32) + "\r\n")
	f.Add("abc")
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ident.ParseKey(text); err == nil && key.String() != strings.ToLower(strings.TrimSpace(text)) {
			t.Errorf("%q is written back as %v", text, key)
		}
	})
}
