package caller

import "time"

// Judging a coordinator.
const (
	// promise is how long a call may take.
	promise = 250 * time.Millisecond
	// comfortable is the usual time above which a coordinator's slower calls miss the promise.
	comfortable = 180 * time.Millisecond
	// margin is how much two times may differ and still count as alike.
	margin = 25 * time.Millisecond
	// heartbeat is the longest that a coordinator which owes answers goes without a batch.
	heartbeat = 50 * time.Millisecond
	// guess stands in for the time at a coordinator that reports none.
	guess = 75 * time.Millisecond
	// memory is about how long a coordinator's answers count for or against it.
	memory = time.Second
	// tolerated is the share of a coordinator's calls that may be late or refused. It is above
	// the share of repeats, which can be slow through no fault of the coordinator.
	tolerated = 0.03
	// A round trip counts as distance only as fast as time passes, divided by creep.
	creep = 100
	// excuseEvery is how often a coordinator may put a second of late answers down to its parties.
	excuseEvery = 4 * time.Second
	// turnCalls go to one of several equal coordinators before the next has its turn. A message costs far
	// more than a call in it, and dealing calls out singly multiplies messages just when machines are short.
	turnCalls = 128
	// After a hiccup a coordinator gets its calls back over as long as it was away. After too many
	// late calls that takes minRamp, and each relapse doubles it. After a long absence it takes
	// restock, to lease nonces for the load.
	minRamp, restock, maxRamp = 500 * time.Millisecond, 3 * time.Second, 8 * time.Second
)

// Moving a call.
const (
	// stuck is longer than a sound coordinator goes without a signature when three parties fail.
	stuck = 300 * time.Millisecond
	// overdue is longer than an honest coordinator takes to answer.
	overdue = 1200 * time.Millisecond
	// The pauses between a call's tries, after its second.
	firstPause, maxPause = 100 * time.Millisecond, 500 * time.Millisecond
)

// Taking turns.
const (
	// maxFresh calls may be on their first try. More would only queue at the coordinator.
	maxFresh = 8192
	// Of the calls that wait for another try, one in retryPer has a turn, and at least
	// minRetries. While no coordinator serves, only probes have.
	retryPer, minRetries, probes = 8, 256, 16
	// After an outage, each tick gives a stamp to one in stampPer of those who wait for one, and at least minStamps.
	stampPer, minStamps = 256, 64
)

// Holding back. A try after a call's first is paid for, so that a cluster in trouble gets little more than
// the load that its callers offer, however many they are.
const (
	// Each new call earns a part of a try, and each second earns trickle tries.
	earning, trickle = 0.1, 5
	// A retry that is signed earns more than it cost, so that a sound cluster soon clears a backlog. It earns nothing
	// while first tries are refused too, since it then only takes their place, and the overload would never end.
	refund = 1.5
	// A caller saves up to minSavings tries and as many as it makes in savedFor, which is what a failure catches in flight.
	minSavings, savedFor = 32, 400 * time.Millisecond
	// In a jam, a link is sent what it can work off in maxQueue, and at least minQueue bytes.
	maxQueue, minQueue = 400 * time.Millisecond, 2 * firstWindow
)

// Keeping connections.
const (
	// A quiet caller has one coordinator in use and one standing by. A busy one can lose three
	// at once. Either may hold spareLinks more that do not serve.
	quietLinks, busyLinks, spareLinks = 2, 4, 2
	// busyRate is in calls a second. It ties the cluster's connections to its load.
	busyRate = 20
	// An idle connection is pinged once for each callsPerPing calls, within these bounds.
	callsPerPing, minPing, maxPing = 250, 50 * time.Millisecond, 3 * time.Second
	// deadAfter is the silence after which a connection is replaced, because one
	// that was cut off may take minutes to fail or to recover.
	deadAfter = 1500 * time.Millisecond
	// A ping may also wait thinByte for each byte of the driver's own calls, as at 0.5 Mbit/s.
	thinByte = 16 * time.Microsecond
	// The pause before a redial grows up to maxRedial, or to idleTick if no coordinator serves.
	minRedial, maxRedial = 20 * time.Millisecond, 4 * time.Second
	// A connection outlasts the need for it by lingerFor. One that was given up makes way for restFor.
	lingerFor, restFor = 5 * time.Second, 30 * time.Second
	// neededFor is how long a connection is kept after the driver has asked for it.
	neededFor = time.Minute
	// firstWindow is what a connection may send in a round trip when it has been idle, and about
	// what it keeps on a lossy path: ten packets. A link has up to maxStripes connections.
	firstWindow, maxStripes = 14 << 10, 32
)

// Keeping time.
const (
	// The machine looks at its links once in a tick while anything is owed, and else in an idleTick.
	tick, idleTick = 10 * time.Millisecond, 500 * time.Millisecond
	// Frozen is a gap in time after which nothing that the machine knew is trusted, stamps least of all.
	Frozen = 5 * time.Second
)
