package job

import (
	"crypto/rand"
	"math"
	"strconv"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// A store keeps one request ID for a job, so that ID carries all else that workers must share.
// Its name is <prefix>/<history><time>-<random>. Release 0.2.0 wrote only the random part after
// the slash, and its successors wrote a history and no time.

// history is what is proved of the IDs that a job had before one. No value is a character of rand.Text.
type history string

const (
	noneSigned history = "1" // there were none, or each was cancelled with never_signed
	unproved   history = "0"
)

// newName makes the name of a job's next request ID. A prefix of 100 bytes leaves 85 random bits.
func newName(prefix string, earlier history, now time.Time) string {
	name := prefix + "/" + string(earlier) + strconv.FormatInt(now.UnixMilli(), 36) + "-" + strings.ToLower(rand.Text())
	return name[:min(len(name), ident.MaxName)]
}

func nameOf(id string) string {
	_, name, _ := strings.Cut(id, ".")
	return name
}

// historyOf is what is proved of the IDs that a job had before this one.
func historyOf(prefix, id string) history {
	if strings.HasPrefix(nameOf(id), prefix+"/"+string(noneSigned)) {
		return noneSigned
	}
	return unproved
}

// ageOf is how long ago a job's ID was made. It decides only how long a worker waits. An ID with no time
// counts as old, and so does one from far in the future, or a bad clock could keep its job waiting for ever.
func ageOf(prefix, id string, now time.Time) time.Duration {
	const old = time.Duration(math.MaxInt64 / 2)
	text, _, timed := strings.Cut(strings.TrimPrefix(nameOf(id), prefix+"/"), "-")
	if !timed || text == "" {
		return old
	}
	made, err := strconv.ParseInt(text[len(unproved):], 36, 64)
	if err != nil {
		return old
	}
	return min(now.Sub(time.UnixMilli(made)).Abs(), old)
}

// mark stands in place of a stored ID's dot. It tells other workers why the ID is being cancelled,
// so that they can finish the work. No worker of any release can send an ID that has lost its dot.
type mark string

const (
	inUse   mark = "."
	givenUp mark = "!" // it is to be replaced
	closing mark = "$" // the job takes no other ID
	closed  mark = "#" // nor a signature; release 0.7.0 wrote this, and has told callers so
)

func (m mark) on(id string) string { return strings.Replace(id, ".", string(m), 1) }

// readStoredID returns the ID that a stored text stands for.
func readStoredID(stored string) (id string, _ mark) {
	at := strings.IndexAny(stored, string(inUse+givenUp+closing+closed))
	if at < 0 || mark(stored[at:at+1]) == inUse {
		return stored, inUse
	}
	return stored[:at] + "." + stored[at+1:], mark(stored[at : at+1])
}

// BlankID is stored when no real ID is to be had, or needed. No party knows its
// stamp, so nothing is ever signed under it, and a worker of any release replaces it.
var BlankID = ident.RequestID{Name: "blank"}.String()
