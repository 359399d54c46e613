package store

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"strings"

	"keelway.example/oncesig/internal/caller/job/durable"
)

// Each transaction is one message, so no row is ever locked while the server waits for a gateway that may be
// paused or dead, and a pooler cannot change servers within it. Such a message takes no parameters, so
// every value in it is written in hex or base64. Names are bytes, which no encoding or collation can change.

const table = "oncesig_gateway_jobs"

// schema keeps the store's identity as the name of the one row that has no namespace. IF NOT EXISTS
// alone looks only in the first schema of the search path, and would hide a store in a later one.
const schema = `SELECT pg_advisory_xact_lock(hashtext('` + table + `'));
DO $$ BEGIN IF to_regclass('` + table + `') IS NULL THEN CREATE TABLE IF NOT EXISTS ` + table + ` (
	written             timestamptz NOT NULL DEFAULT now(),
	namespace           bytea NOT NULL,
	name                bytea NOT NULL,
	digest              bytea NOT NULL,
	key                 bytea NOT NULL,
	path                bytea NOT NULL,
	request_id          bytea NOT NULL,
	outcome             bytea NOT NULL,
	earlier_request_ids bytea[],
	PRIMARY KEY (namespace, name)
); END IF; END $$;`

const columns = "namespace, name, digest, key, path, request_id, outcome"

// begin frees the server of a statement that its gateway has given up on.
const begin = durable.Begin + ` SET LOCAL statement_timeout = '5s';`

const end = `COMMIT; ` + durable.AwaitStandbys

var errDamagedRow = errors.New("a job's row is damaged")

// query is the statements of one transaction.
type query struct {
	strings.Builder
	isOurs string // an SQL condition
}

func literal(value string) string {
	return "decode('" + hex.EncodeToString([]byte(value)) + "', 'hex')"
}

func markOf(id string) durable.Mark {
	return durable.Mark{Table: table, Column: "path", Type: "bytea", Row: `namespace = '' AND name = ` + literal(id), Noted: true}
}

func newQuery(id string) *query {
	return &query{isOurs: `EXISTS (SELECT FROM ` + table + ` WHERE ` + markOf(id).Row + `)`}
}

func checkServer(row [][]byte) error {
	standby := errors.New("the database is a standby, which may lack the latest jobs")
	for i, err := range []error{ErrForeign, standby, durable.ErrNoFsync, durable.ErrUnlogged} {
		if string(row[i]) != "t" {
			return err
		}
	}
	return nil
}

func (q *query) add(parts ...string) {
	for _, part := range parts {
		q.WriteString(part)
	}
}

// fields are the values of a write: those of columns, in order, and then Was, which is left out if it is the ID.
var fields = []struct {
	name   string
	append func([]byte, *Write) []byte
}{
	{"namespace", func(b []byte, w *Write) []byte { return append(b, w.namespace...) }},
	{"name", func(b []byte, w *Write) []byte { return append(b, w.Name...) }},
	{"digest", func(b []byte, w *Write) []byte { return append(b, w.Next.Digest[:]...) }},
	{"key", func(b []byte, w *Write) []byte { return append(b, w.Next.Key[:]...) }},
	{"path", func(b []byte, w *Write) []byte { return append(b, w.Next.Path...) }},
	{"request_id", func(b []byte, w *Write) []byte { return append(b, w.Next.ID...) }},
	{"outcome", func(b []byte, w *Write) []byte { return append(b, w.Next.End...) }},
	{"was", func(b []byte, w *Write) []byte {
		if w.Was == w.Next.ID {
			return b
		}
		return append(b, w.Was...)
	}},
}

// with begins a statement with the table w, which has each write's first fields and its place from 1, in order.
func (q *query) with(writes []*Write, count int) {
	q.Grow(len(writes) * count * 50)
	q.add("WITH w AS (SELECT ")
	for _, field := range fields[:count] {
		q.add("decode(", field.name, ", 'base64') AS ", field.name, ", ")
	}
	q.add("place FROM unnest(")
	for i, field := range fields[:count] {
		if i > 0 {
			q.add(", ")
		}
		q.array(writes, field.append)
	}
	q.add(") WITH ORDINALITY AS spelled (")
	for _, field := range fields[:count] {
		q.add(field.name, ", ")
	}
	q.add("place))")
}

// array begins with a space, which base64 ignores, or one empty value would make an empty array.
func (q *query) array(writes []*Write, field func([]byte, *Write) []byte) {
	var value, spelled []byte
	q.add("string_to_array(' ")
	for i, w := range writes {
		if i > 0 {
			q.add(",")
		}
		value = field(value[:0], w)
		spelled = base64.StdEncoding.AppendEncode(spelled[:0], value)
		q.Write(spelled)
	}
	q.add("', ',')")
}

// passedOver ends a write with the places, from 1, of the jobs that it did not change. That is little enough
// for a socket's buffer, so the server reaches its commit even if the gateway has stopped reading.
const passedOver = ` RETURNING namespace, name)
SELECT string_agg(place::text, ' ') FROM w WHERE (namespace || ' ' || name) NOT IN (SELECT namespace || ' ' || name FROM made);`

// insert begins the jobs that are new. It neither locks nor writes the others.
func (q *query) insert(writes []*Write) {
	q.with(writes, len(fields)-1)
	q.add(`, made AS (INSERT INTO `, table, ` (`, columns, `) SELECT `, columns, ` FROM w WHERE `, q.isOurs, ` ON CONFLICT DO NOTHING`, passedOver)
}

// update is a compare-and-swap of each job. It is an upsert because that locks rows in the order
// given, whatever the planner thinks. Was can reach the comparison only as a column of the row.
func (q *query) update(writes []*Write) {
	q.with(writes, len(fields))
	q.add(`, made AS (INSERT INTO `, table, ` AS j (`, columns, `, earlier_request_ids)
SELECT `, columns, `, ARRAY[coalesce(nullif(was, ''), request_id)] FROM w WHERE `, q.isOurs, `
ON CONFLICT (namespace, name) DO UPDATE SET request_id = excluded.request_id, outcome = excluded.outcome, written = now(),
	earlier_request_ids = CASE j.request_id WHEN excluded.request_id THEN j.earlier_request_ids ELSE j.earlier_request_ids || j.request_id END
WHERE j.request_id = excluded.earlier_request_ids[1] AND j.outcome = ''`, passedOver)
}

// read gives a row for each write, in order, for readRow.
func (q *query) read(writes []*Write) {
	q.with(writes, 2)
	q.add(` SELECT encode(digest, 'hex'), encode(key, 'hex'), encode(path, 'hex'), encode(request_id, 'hex'), encode(outcome, 'hex') FROM w
LEFT JOIN LATERAL (SELECT * FROM `, table, ` WHERE namespace = w.namespace AND name = w.name LIMIT 1) AS j ON true ORDER BY place;`)
}

func readRow(spelled [][]byte) (row Row, _ error) {
	if spelled[0] == nil {
		return row, nil
	}
	var values [5][]byte
	for i := range values {
		value, err := hex.AppendDecode(nil, spelled[i])
		if err != nil {
			return row, err
		}
		values[i] = value
	}
	if len(values[0]) != len(row.Digest) || len(values[1]) != len(row.Key) || len(values[3]) == 0 {
		return row, errDamagedRow
	}
	copy(row.Digest[:], values[0])
	copy(row.Key[:], values[1])
	row.Path = string(values[2])
	row.ID = string(values[3])
	row.End = values[4]
	return row, nil
}
