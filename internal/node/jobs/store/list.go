package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/ncruces/go-sqlite3"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/mark"
)

// EndOfTime is the latest time that a listing takes. PostgreSQL multiplies intervals in floating point.
const EndOfTime = 1 << 53

// Position is an ended job's place in a listing, which never changes.
type Position struct {
	Ended int64 // by the store's clock, in Unix microseconds
	Name  string
}

// Span is the jobs that one page of a listing may have.
type Span struct {
	Key   *ident.Key // whose jobs are wanted, with its children's; nil for all
	Path  string     // of the one child whose jobs are
	After Position
	Until int64 // is outside it
	Limit int
}

// Page is some jobs that have ended, or whose rows are lost, in order. Next is the After of the page that follows, or nil.
type Page struct {
	Jobs []Position
	Next *Position
}

// listingsAtOnce leaves connections for jobs.
const listingsAtOnce = connections / 2

// List reads one page from an index, in a copy of the store that has every required mark. It returns by the time that ctx
// ends. What it has found may not be durable yet, so each job must be read with [Store.Swap] before it is shown.
func (s *Store) List(ctx context.Context, namespace string, span Span) (Page, error) {
	var page Page
	done := make(chan error, 1)
	select {
	case s.listing <- struct{}{}:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), transactionLimit)
			defer cancel()
			var err error
			if page, err = s.db.list(ctx, s.writers.witness.Required(), namespace, span); err != nil {
				s.health.warn("a listing of jobs failed", err)
			}
			<-s.listing
			done <- err
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return page, err
	case <-ctx.Done():
		return Page{}, ctx.Err()
	}
}

// twinsInPage bounds the work of a page whose span began far more jobs than it ended.
const twinsInPage = 4096

// list leaves the planner only the index that has the page's order. The jobs of one transaction have one time, and only those are sorted.
//
// An index scan passes over a row that is lost. So it also reads the twins up to the page's end, and lists any that is alone, at the time that its job began.
func (p *postgres) list(ctx context.Context, required []mark.Mark, namespace string, span Span) (page Page, _ error) {
	index, whose, key := indexes[0], "", []byte{}
	if span.Key != nil {
		if index, whose, key = indexes[1], ` AND key = $5`, span.Key[:]; span.Path != "" {
			index, whose = indexes[2], whose+` AND path = $6`
		}
	}
	const after, until = `timestamptz 'epoch' + $2 * interval '1 microsecond'`, `timestamptz 'epoch' + $4 * interval '1 microsecond'`
	from := func(kind, indexed string) string {
		return `SELECT written, namespace, name FROM ` + table + ` WHERE kind = '` + kind + `' AND namespace = $1 AND ` + indexed + whose +
			` AND written < ` + until + ` AND written >= ` + after + ` AND (written > ` + after + ` OR name > $3)`
	}
	var batch pgconn.Batch
	batch.ExecParams(`SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
	set_config('enable_sort', 'off', true), set_config('jit', 'off', true), `+p.checkOurs(), nil, nil, nil, nil)
	// A row says whether it is listed, and whether the page must end there. Once a zeroed page has been used
	// again, the indexes lead to other jobs than their own, and so out of order. A twin then finds another name.
	batch.ExecParams(fmt.Sprintf(`WITH ended AS (%[1]s ORDER BY written, name LIMIT %[2]d),
twins AS (%[3]s AND written <= (SELECT CASE count(*) WHEN %[2]d THEN max(written) ELSE 'infinity' END FROM ended) ORDER BY written, name LIMIT %[4]d)
SELECT (extract(epoch FROM written) * 1e6)::bigint, name, listed, last, fault FROM (
	SELECT written, name, true, false, NULL FROM ended
	UNION ALL SELECT w.written, w.name, j.name IS NULL, row_number() OVER () = %[4]d, CASE WHEN j.name <> w.name THEN '`+badPageState+`' END FROM twins AS w
		LEFT JOIN LATERAL (SELECT name FROM %[5]s WHERE kind IN ('ended', 'open') AND namespace = w.namespace AND name = w.name LIMIT 1) AS j ON true
	UNION ALL SELECT NULL, NULL, true, true, '`+lostState+`' FROM unnest($7) AS m WHERE substr(m, 25) >= int8send(coalesce(%[6]s, 0)) AND %[7]s IS NULL
	OFFSET 0) AS found (written, name, listed, last, fault) WHERE listed OR last OR fault IS NOT NULL`,
		from("ended", index.ended), span.Limit, from("twin", index.twin), twinsInPage, table, timeOf("accepted"), reached("ended")),
		[][]byte{[]byte(namespace), numberOf(span.After.Ended), append([]byte{}, span.After.Name...), numberOf(span.Until), key, append([]byte{}, span.Path...), arrayOf(required)},
		[]uint32{bytea, bigint, bytea, bigint, bytea, bytea, byteaArray}, inBinary, inBinary)
	var rows [][][]byte
	err := p.use(ctx, func(conn *pgconn.PgConn) error {
		results, err := conn.ExecBatch(ctx, &batch).ReadAll()
		if err == nil {
			rows = results[1].Rows
		}
		return err
	})
	if err != nil {
		return page, p.explain(ctx, err)
	}
	for _, row := range rows {
		if row[4] != nil {
			return Page{}, causes[string(row[4])]
		}
		at := Position{int64(binary.BigEndian.Uint64(row[0])), string(row[1])}
		if row[2][0] != 0 {
			page.Jobs = append(page.Jobs, at)
		}
		if row[3][0] != 0 {
			page.Next = &at
		}
	}
	page.Jobs = slices.DeleteFunc(page.Jobs, func(at Position) bool { return page.Next != nil && at.compare(*page.Next) > 0 })
	if slices.SortFunc(page.Jobs, Position.compare); len(page.Jobs) >= span.Limit {
		page.Jobs, page.Next = page.Jobs[:span.Limit], &page.Jobs[span.Limit-1]
	}
	return page, nil
}

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Ended, other.Ended), strings.Compare(p.Name, other.Name))
}

// signerOf is what a job's key in signers has between its namespace and its time.
func signerOf(key ident.Key, path string) []byte {
	return slices.Concat(key[:], []byte{byte(len(path))}, []byte(path))
}

func (f *file) list(ctx context.Context, required []mark.Mark, namespace string, span Span) (Page, error) {
	return reading(ctx, f, required, func(t *chain) (Page, error) { return t.page(namespace, span) })
}

// page passes over the open jobs that ages has too, and may so be short. A file's times are whole milliseconds.
func (t *chain) page(namespace string, span Span) (page Page, _ error) {
	index, prefix := "ages", keyOf(namespace, "")
	if span.Key != nil {
		index, prefix = "signers", append(prefix, signerOf(*span.Key, span.Path)...)
	}
	at := func(micros int64, name string) []byte {
		return slices.Concat(prefix, numberOf((micros+999)/1000), []byte(name))
	}
	var read []Position
	err := t.run("SELECT key FROM "+index+" WHERE key > ? AND key < ? ORDER BY key LIMIT "+strconv.Itoa(span.Limit), func(row *sqlite3.Stmt) error {
		place, sound := bytes.CutPrefix(row.ColumnBlob(0, nil), prefix)
		if !sound || len(place) < 8 {
			return ErrDamaged
		}
		read = append(read, Position{1000 * int64(binary.BigEndian.Uint64(place)), string(place[8:])})
		return nil
	}, at(span.After.Ended, span.After.Name), at(span.Until, ""))
	if err != nil {
		return page, err
	}
	for _, position := range read {
		_, r, err := t.job(keyOf(namespace, position.Name))
		if err == nil && int64(r.written) != position.Ended/1000 {
			return Page{}, ErrDamaged
		}
		if t.failed = nil; err != nil || len(r.End) > 0 { // whoever reads that job will meet the error
			page.Jobs = append(page.Jobs, position)
		}
	}
	if len(read) == span.Limit {
		page.Next = &read[span.Limit-1]
	}
	return page, nil
}
