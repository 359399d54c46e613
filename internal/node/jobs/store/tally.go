package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/caller/job/durable"
)

// In PostgreSQL each gateway counts its own commits, so that no other's can take a restored store past its note.
// It has a row for each slot, which one transaction holds at a time, so that none waits for another's commit.
// A row's name is the gateway's, the slot's digit and the count. So the index leads straight to the latest,
// however many old versions a long transaction keeps. The row's path is when the server started that
// it was last written in, and written is when that first happened.
const (
	tallies = table + ` WHERE namespace = '#'`
	thisRun = durable.Started + `::bytea`
	// acceptedAt is an expression on the row with the identity.
	acceptedAt = `('0' || encode(request_id, 'escape'))::bigint`
	// othersTime is for the other gateways to compare their notes with a server that has just started. It is two of their probeGaps.
	othersTime = `interval '2s'`
)

var (
	errOthersUnheard = errors.New("PostgreSQL has just started, and the other gateways have two seconds to see that it has their jobs")
	// ErrUnwitnessed means that nobody has yet seen that a server which has started anew has its earlier jobs.
	ErrUnwitnessed = errors.New("no gateway that used the store has reached it since PostgreSQL started, and this one has no note of it, or only a copied one, " +
		"so it may be an old copy; start one that has its jobs.note, or " + acceptLoss)
)

// tallyOf is the name of the row that has a prefix, or null.
func tallyOf(prefix string) string {
	return `(SELECT name FROM ` + tallies + ` AND name > ` + literal(prefix) + ` AND name < ` + literal(prefix+"~") + ` ORDER BY name DESC LIMIT 1)`
}

func countIn(name string) string { return `right(encode(` + name + `, 'escape'), 19)::bigint` }

// undone is a condition on the row with the identity: the store lacks a commit that the gateway has seen.
func undone(w *witness) string {
	name, seen := w.furthest()
	var short []string
	for slot, p := range seen {
		short = append(short, fmt.Sprintf(`(%s, coalesce(%s, 0)) < (%d, %d)`, acceptedAt, countIn(tallyOf(name+strconv.Itoa(slot))), p.accepted, p.commits))
	}
	return strings.Join(short, " OR ")
}

// count ends each of a gateway's transactions, even a read: it may show a commit that nobody else has noted.
// A primary whose synchronous standby has been promoted thus answers nothing. The last row is for noteCount.
func (p *postgres) count(name string, slot int) string {
	const witnessed = `(%[4]t OR (SELECT coalesce(bool_or(path = ` + thisRun + `), true) FROM ` + tallies + `))`
	name += strconv.Itoa(slot)
	return fmt.Sprintf(`SELECT pg_advisory_xact_lock(hashtext(%[1]s::text));
INSERT INTO `+table+` (`+columns+`) SELECT '#', %[1]s || repeat('0', 19)::bytea, '', '', `+thisRun+`, '', ''
WHERE %[3]s AND %[2]s IS NULL AND `+witnessed+`;
UPDATE `+table+` SET name = %[1]s || lpad((`+countIn("name")+` + 1)::text, 19, '0')::bytea,
	path = `+thisRun+`, written = CASE path WHEN `+thisRun+` THEN written ELSE now() END
WHERE namespace = '#' AND name = %[2]s AND %[3]s AND `+witnessed+`;
SELECT `+acceptedAt+`, CASE WHEN `+witnessed+` THEN `+countIn("%[2]s")+` END, `+durable.Started+`, CASE `+durable.Started+` WHEN '%[5]d' THEN true ELSE (
	SELECT bool_and(reached IS NOT NULL) OR min(reached) NOT BETWEEN now() - `+othersTime+` AND clock_timestamp()
	FROM (SELECT min(written) FILTER (WHERE path = `+thisRun+`) AS reached FROM `+tallies+` GROUP BY left(encode(name, 'escape'), -20)) AS gateways
) END FROM `+table+` WHERE %[6]s;`, literal(name), tallyOf(name), newQuery(p.id).isOurs, p.witness.vouches(), p.settled.Load(), markOf(p.id).Row)
}

// noteCount fails if the gateway may not yet believe the server.
func (p *postgres) noteCount(name string, slot int, rows selected) error {
	if len(rows) == 0 {
		return ErrForeign
	}
	row := rows[0]
	if row[1] == nil {
		return ErrUnwitnessed
	}
	var numbers [3]uint64
	for i := range numbers {
		var err error
		if numbers[i], err = strconv.ParseUint(string(row[i]), 10, 64); err != nil {
			return err
		}
	}
	if string(row[3]) != "t" {
		return errOthersUnheard
	}
	p.witness.see(name, slot, progress{numbers[0], numbers[1]})
	p.settled.Store(numbers[2])
	return nil
}
