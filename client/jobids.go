package client

import (
	"crypto/rand"
	"math"
	"strconv"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// A JobStore keeps one request ID for a job, so that ID carries all else that workers must share.
// Its name is <job>/<history><time>-<random>. Release 0.2.0 wrote only the random part after
// the slash, and its successors wrote a history and no time.

// history is what is proved of the IDs that a job had before one. No value is a character of rand.Text.
type history string

const (
	noneSigned history = "1" // there were none, or each was cancelled with never_signed
	unproved   history = "0"
)

// jobName makes the name of a job's next request ID. The longest leaves 85 random bits.
func jobName(job string, earlier history, now time.Time) string {
	name := job + "/" + string(earlier) + strconv.FormatInt(now.UnixMilli(), 36) + "-" + strings.ToLower(rand.Text())
	return name[:min(len(name), MaxName)]
}

// historyOf is what is proved of the IDs that a job had before this one.
func historyOf(job string, id RequestID) history {
	if strings.HasPrefix(id.Name(), job+"/"+string(noneSigned)) {
		return noneSigned
	}
	return unproved
}

// ageOf is how long ago a job's ID was made. It decides only how long a worker waits. An ID with no time
// counts as old, and so does one from far in the future, or a bad clock could keep its job waiting for ever.
func ageOf(job string, id RequestID, now time.Time) time.Duration {
	const old = time.Duration(math.MaxInt64 / 2)
	text, _, timed := strings.Cut(strings.TrimPrefix(id.Name(), job+"/"), "-")
	if !timed || text == "" {
		return old
	}
	made, err := strconv.ParseInt(text[len(unproved):], 36, 64)
	if err != nil {
		return old
	}
	return min(now.Sub(time.UnixMilli(made)).Abs(), old)
}

// An ID that is about to be cancelled and replaced is stored with this in place of its dot. Other workers then
// know that the cancel is not the job's, and finish the work. No worker of any release can send such a text.
const givenUpMark = "!"

func markGivenUp(id RequestID) RequestID {
	return RequestID(strings.Replace(string(id), ".", givenUpMark, 1))
}

// readStoredID returns the ID that a stored text stands for.
func readStoredID(stored RequestID) (id RequestID, givenUp bool) {
	stamp, name, marked := strings.Cut(string(stored), givenUpMark)
	if !marked || strings.Contains(stamp, ".") {
		return stored, false
	}
	return Stamp(stamp).ID(name), true
}

// blankID is offered to the store, which has no plain read, when no real ID can be. No party knows
// its stamp, so nothing is ever signed under it, and a worker of any release replaces it.
var blankID = RequestID(ident.RequestID{Name: "blank"}.String())
