// Package hindrance names what is holding a lane up, for refusals and status.
// It goes by the members' own word, and steers nothing.
package hindrance

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
)

const (
	// harmfulLoss is more than a link's parity repairs in time.
	harmfulLoss = 0.03
	// outlier is how many times slower than the quickest member a slow one is.
	outlier = 4
	// syncedDisks is how many members' disks a batch waits for (rule 10).
	syncedDisks = 2
)

// Member is what is known of one member of a lane.
type Member struct {
	Party ident.Party
	Delay time.Duration // from a batch's arrival until it is ready to sign
	Disk  time.Duration // for one sync
	// The rest is of the coordinator's link to it, or of its links to most other members, whichever is worse.
	Loss      float64
	RoundTrip time.Duration // with any lag
	// TCP says that the coordinator's link has had to do without datagrams.
	TCP bool
	// Dry says that the member has no nonces leased to this coordinator.
	Dry bool
}

// DiskWait is how long a batch waits for members whose syncs take these times. It sorts them.
func DiskWait(disks []time.Duration) time.Duration {
	slices.Sort(disks)
	return disks[syncedDisks-1]
}

// Name returns the likeliest cause, or nothing if the members are all equally busy or idle.
func Name(members []Member) string {
	those := func(test func(Member) bool) string {
		var set ident.PartySet
		for _, m := range members {
			if test(m) {
				set = set.With(m.Party)
			}
		}
		return spell(set)
	}
	least := slices.MinFunc(members, func(a, b Member) int { return cmp.Compare(a.Delay, b.Delay) }).Delay
	lossiest := slices.MaxFunc(members, func(a, b Member) int { return cmp.Compare(a.Loss, b.Loss) }).Loss
	var disks []time.Duration
	for _, m := range members {
		disks = append(disks, m.Disk)
	}
	if DiskWait(disks) > timing.QueueTarget {
		return "the disk is slow at " + those(func(m Member) bool { return m.Disk > timing.QueueTarget })
	}
	if who := those(func(m Member) bool { return m.Delay > max(timing.QueueTarget/2, outlier*least) }); who != "" {
		return "signing is slow at " + who
	}
	if lossiest > harmfulLoss {
		who := those(func(m Member) bool { return m.Loss > max(harmfulLoss, lossiest/2) })
		return fmt.Sprintf("the network loses up to %.0f%% of the packets of %s", 100*lossiest, who)
	}
	if least > timing.QueueTarget/2 {
		return "" // a busy party's beats are late too, and so are its nonces
	}
	slow := func(m Member) bool { return m.RoundTrip > timing.LongestTrip+timing.Slack }
	if who := those(func(m Member) bool { return slow(m) && m.TCP }); who != "" {
		return "the link to " + who + " is slow, and is on TCP, which bears no packet loss"
	}
	if who := those(slow); who != "" {
		return "the network is slow or full at " + who
	}
	if who := those(func(m Member) bool { return m.Dry }); who != "" {
		return "nonces are running short at " + who
	}
	return ""
}

func spell(set ident.PartySet) (text string) {
	rest := set.Len()
	for p := range set.All() {
		switch rest--; {
		case text == "" && rest == 0:
			text = "party "
		case text == "":
			text = "parties "
		case rest == 0:
			text += " and "
		default:
			text += ", "
		}
		text += fmt.Sprint(p)
	}
	return text
}
