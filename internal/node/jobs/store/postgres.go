package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/mark"
)

// connections is the most transactions that a gateway runs at once.
const connections = 4

// postgres is the table of schema.go, and the routines of routines.go.
type postgres struct{ pool }

func newPostgres(cfg config.Jobs) *postgres {
	return &postgres{pool{dialer: dialer{cfg: cfg, failed: map[string]bool{}}}}
}

func literal(value string) string {
	return "decode('" + hex.EncodeToString([]byte(value)) + "', 'hex')"
}

func hashOf(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:])
}

// checkOurs is an expression that fails unless the store is ours, and keeps its commits.
func (p *postgres) checkOurs() string { return checkStore + `(` + literal(hashOf(p.cfg.ID)) + `)` }

// send returns the first row of the last statement that has one.
func (p *postgres) send(ctx context.Context, message string) (row [][]byte, _ error) {
	err := p.use(ctx, func(conn *pgconn.PgConn) error {
		results, err := conn.Exec(ctx, message).ReadAll()
		for _, result := range results {
			if len(result.Rows) > 0 {
				row = result.Rows[0]
			}
		}
		return err
	})
	return row, err
}

// administer commits a command's statement, if the store is ours.
func (p *postgres) administer(ctx context.Context, statement string) ([][]byte, error) {
	row, err := p.send(ctx, durable.Begin+`SELECT `+p.checkOurs()+`;`+statement+`;`+commit)
	return row, p.explain(ctx, err)
}

// explain tells a store of an earlier release from a database that has none of ours.
func (p *postgres) explain(ctx context.Context, err error) error {
	if errors.Is(err, ErrEarlier) {
		if row, err := p.send(ctx, identity); err != nil || len(row) == 0 || string(row[0]) != p.cfg.ID {
			return cmp.Or(err, ErrForeign)
		}
	}
	return err
}

func (p *postgres) create(ctx context.Context) (string, error) {
	row, err := p.send(ctx, create)
	if err != nil {
		return "", needsRights(err)
	}
	p.cfg.ID = string(row[0])
	if _, err = p.administer(ctx, ""); errors.Is(err, ErrEarlier) { // whose gateways may be running
		err = nil
	}
	return p.cfg.ID, err
}

func (p *postgres) migrate(ctx context.Context) error {
	_, err := p.send(ctx, migrate)
	return needsRights(err)
}

func needsRights(err error) error {
	const insufficientPrivilege, noSchema = "42501", "3F000"
	if state := stateOf(err); state == insufficientPrivilege || state == noSchema {
		return fmt.Errorf("run this as a user that may create tables, such as the database's owner, and that owns %s if that exists: %w", table, err)
	}
	return err
}

// trialJobs fill some pages of the table and of its indexes, so that a full volume shows.
const trialJobs = 256

func (p *postgres) check(ctx context.Context, w *writer, thorough bool) error {
	if thorough {
		writes := make([]*Write, trialJobs)
		for i := range writes {
			name := strings.Repeat(rand.Text(), 4)
			writes[i] = &Write{namespace: "?", Name: name, Next: Row{State: job.State{ID: name, End: []byte(name)}}}
		}
		if _, err := p.call(ctx, w, writes, true); err != nil {
			return err
		}
	}
	_, err := p.call(ctx, w, nil, false)
	return err
}

func (p *postgres) verify(ctx context.Context, w *writer) error {
	_, err := p.call(ctx, w, nil, true)
	return err
}

func (p *postgres) acceptLoss(ctx context.Context) error {
	_, err := p.administer(ctx, `INSERT INTO `+table+` (kind, namespace, name)
VALUES ('accepted', '#', int8send(greatest(`+clock+`, `+timeOf("accepted")+` + 1, `+timeOf("lacked")+` + 1)))`)
	return err
}

// swap needs another round only for a job that has several writes, or that has changed or gone just now.
func (p *postgres) swap(ctx context.Context, w *writer, writes []Write) ([]Row, error) {
	rows := make([]Row, len(writes))
	left := make([]int, len(writes))
	for i := range left {
		left[i] = i
	}
	// All gateways lock jobs in this order, so they do not deadlock.
	slices.SortFunc(left, func(a, b int) int { return cmp.Or(compareJobs(&writes[a], &writes[b]), a-b) })
	for len(left) > 0 {
		var firsts []*Write // for each job
		places := make([]int, len(left))
		for n, i := range left {
			if n == 0 || compareJobs(firsts[len(firsts)-1], &writes[i]) != 0 {
				firsts = append(firsts, &writes[i])
			}
			places[n] = len(firsts) - 1
		}
		unchanged, err := p.call(ctx, w, firsts, false)
		if err != nil {
			return nil, err
		}
		var again []int
		for n, i := range left {
			first := firsts[places[n]]
			row, read := unchanged[first]
			if !read {
				row = first.Next
			}
			if rows[i] = row; (read || first != &writes[i]) && writes[i].replaces(&row) {
				writes[i].Was, writes[i].at = row.ID, place{}
				again = append(again, i)
			}
		}
		left = again
	}
	return rows, nil
}

func compareJobs(a, b *Write) int {
	return cmp.Or(strings.Compare(a.namespace, b.namespace), strings.Compare(a.Name, b.Name))
}

const (
	callSwap = `CALL ` + swapJobs + `($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, NULL, NULL, NULL, NULL)`
	// A write has three values that name it, then those of its row, and a hint. A row that is found has its place before its values.
	rowValues, writeValues = 6, 3 + rowValues + 1
	// These are PostgreSQL's numbers for types.
	bytea, bigint, tid, byteaArray = 17, 20, 27, 1001
)

var inBinary = []int16{1}

// call makes writes to different jobs, and returns the rows of those that changed nothing. A trial is rolled back.
func (p *postgres) call(ctx context.Context, w *writer, writes []*Write, trial bool) (map[*Write]Row, error) {
	arrays := &w.arrays
	for i := range arrays {
		arrays[i] = appendArray(arrays[i][:0], bytea, len(writes))
	}
	arrays[9] = appendArray(arrays[9][:0], tid, len(writes))
	for _, write := range writes {
		arrays[0], arrays[1], arrays[2] = appendElement(arrays[0], write.namespace), appendElement(arrays[1], write.Name), appendElement(arrays[2], write.Was)
		r := &write.Next
		arrays[3], arrays[4], arrays[5] = appendElement(arrays[3], r.Digest[:]), appendElement(arrays[4], r.Key[:]), appendElement(arrays[5], r.Path)
		arrays[6], arrays[7] = appendElement(arrays[6], r.ID), appendElement(arrays[7], r.End)
		arrays[8], arrays[9] = appendElement(arrays[8], w.checksum(write, r)), appendElement(arrays[9], write.at[:])
	}
	isTrial := []byte{0}
	if trial {
		isTrial[0] = 1
	}
	var found, begun [][]byte
	err := p.use(ctx, func(conn *pgconn.PgConn) error {
		return w.try(len(writes) > 0 && !trial, func(own *mark.Mark, required []mark.Mark) error {
			head := [][]byte{[]byte(hashOf(p.cfg.ID)), own.Writer[:], numberOf(own.Number), arrayOf(required), isTrial}
			result := conn.ExecParams(ctx, callSwap, append(head, arrays[:]...), nil, inBinary, inBinary).Read()
			if result.Err != nil {
				return result.Err
			}
			for i, number := range elementsOf(result.Rows[0][3]) {
				if len(number) == 8 {
					required[i].Number = binary.BigEndian.Uint64(number)
				}
			}
			if !trial {
				found, own.Time = elementsOf(result.Rows[0][0]), int64(binary.BigEndian.Uint64(result.Rows[0][1]))
				begun = elementsOf(result.Rows[0][2])
			}
			return nil
		})
	})
	if err != nil {
		return nil, p.explain(ctx, err)
	}
	unchanged := map[*Write]Row{}
	for values := range slices.Chunk(found, 1+rowValues) {
		write := writes[binary.BigEndian.Uint32(values[0])-1]
		unchanged[write] = w.readRow(write, [rowValues][]byte(values[1:]))
	}
	for _, write := range writes {
		if _, read := unchanged[write]; !read && write.Was == "" && len(write.Next.End) == 0 && len(begun) > 0 {
			write.Next.at, begun = place(begun[0]), begun[1:]
		}
	}
	return unchanged, nil
}

func arrayOf(marks []mark.Mark) []byte {
	array := appendArray(nil, bytea, len(marks))
	for _, m := range marks {
		array = appendElement(array, slices.Concat(m.Writer[:], numberOf(m.Number), numberOf(m.Time)))
	}
	return array
}

// summed is what a checksum covers: a job's name and its row. It lasts until the next.
func (w *writer) summed(write *Write, r *Row) []byte {
	all := appendElement(appendElement(w.scratch[:0], write.namespace), write.Name)
	all = appendElement(appendElement(appendElement(all, r.Digest[:]), r.Key[:]), r.Path)
	w.scratch = appendElement(appendElement(all, r.ID), r.End)
	return w.scratch
}

func (w *writer) checksum(write *Write, r *Row) []byte {
	all := w.summed(write, r)
	return binary.BigEndian.AppendUint32(all[:0], crc32.ChecksumIEEE(all))
}

// readRow takes a row with no values for that of an unknown job, and a twin by itself for a damaged one.
func (w *writer) readRow(write *Write, values [rowValues][]byte) (r Row) {
	sum := values[rowValues-1]
	switch {
	case values[0] == nil && values[3] == nil:
		return r
	case string(sum) == prunedSum:
		return Row{Fault: ErrPruned}
	}
	r = Row{State: job.State{ID: string(values[3]), End: values[4]}, Path: string(values[2])}
	sound := copy(r.Digest[:], values[0]) == len(r.Digest) && copy(r.Key[:], values[1]) == len(r.Key) && r.ID != ""
	if len(sum) == crc32.Size {
		sound = sound && bytes.Equal(sum, w.checksum(write, &r))
	} else {
		migrated := sha256.Sum256(w.summed(write, &r))
		sound = sound && bytes.Equal(sum, migrated[:8])
	}
	if !sound {
		return Row{Fault: ErrDamagedRow}
	}
	return r
}

// An array in PostgreSQL's binary form has its number of dimensions, a flag, and the type of its elements; a length
// and a lower bound for each dimension; and each element after its size, which is negative for a null.
func appendArray(array []byte, of, length int) []byte {
	for _, word := range []int{1, 0, of, length, 1} {
		array = binary.BigEndian.AppendUint32(array, uint32(word))
	}
	return array
}

func appendElement[Text []byte | string](array []byte, element Text) []byte {
	return append(binary.BigEndian.AppendUint32(array, uint32(len(element))), element...)
}

func elementsOf(array []byte) (elements [][]byte) {
	if array == nil {
		return nil
	}
	for rest := array[12+8*binary.BigEndian.Uint32(array):]; len(rest) > 0; {
		var element []byte
		if size := int32(binary.BigEndian.Uint32(rest)); size >= 0 {
			element = rest[4 : 4+size : 4+size]
		}
		elements, rest = append(elements, element), rest[4+len(element):]
	}
	return elements
}

// leastPage is worth a transaction's fixed cost.
const leastPage = 32

// prunePage is how many jobs a prune takes at once. Every gateway's commit waits for the log that those have made, and in a large
// table each makes several pages of it. So a page may take only commitGap longer than the quickest, which shows the server's distance.
type prunePage struct {
	rows     int
	quickest time.Duration
}

func (p *prunePage) took(d time.Duration) {
	if p.quickest = min(p.quickest, d); d-p.quickest > commitGap {
		p.rows = max(p.rows/2, leastPage)
	} else {
		p.rows = min(p.rows+leastPage, rowsInTransaction)
	}
}

// prune first reads the few open jobs, by name, and then only the old ended ones, by time. Only to forget does it read every name.
func (p *postgres) prune(ctx context.Context, namespace string, age time.Duration, forget bool) (total int, _ error) {
	row, err := p.administer(ctx, `SELECT `+clock)
	if err != nil {
		return 0, err
	}
	// After damage an index may lead to other rows than its own. So each condition comes again, in a form that no index serves.
	old := fmt.Sprintf(`namespace = %[1]s AND namespace || '' = %[1]s AND written <= %[2]s AND written + interval '0' <= %[2]s`,
		literal(namespace), fmt.Sprintf(`timestamptz 'epoch' + (%s - %d) * interval '1 microsecond'`, row[0], age.Microseconds()))
	type pass struct{ rows, from, next, last string }
	byName := func(rows string) pass {
		return pass{rows, `name > decode('%s', 'hex') ORDER BY name`, `max(encode(name, 'hex') COLLATE "C")`, ""}
	}
	passes := []pass{byName(`kind = 'open' AND request_id <> ''`), {
		`kind = 'ended' AND request_id <> ''`, `written >= timestamptz 'epoch' + %s * interval '1 microsecond' ORDER BY written`,
		`(extract(epoch FROM max(written)) * 1e6)::bigint - 1`, "0",
	}}
	if forget {
		passes = append(passes, byName(`kind = 'ended' AND checksum = '`+prunedSum+`'`))
	}
	// Where ended is split, a ctid may also be another job's, which goes only if it is old enough too. IS TRUE has the names hashed, and not joined.
	const statement = `SET LOCAL enable_seqscan = off; SET LOCAL jit = off;
WITH page AS (SELECT ctid AS at, name, written FROM ` + table + ` WHERE %[1]s AND %[2]s LIMIT %[3]d),
gone AS (DELETE FROM ` + table + ` WHERE %[1]s AND ctid = ANY (ARRAY(SELECT at FROM page)) AND %[4]s RETURNING name),
bare AS (UPDATE ` + table + ` SET (kind, digest, key, path, request_id, outcome, earlier_request_ids, checksum) = ('ended', '', '', '', '', '', NULL, '` + prunedSum + `')
	WHERE %[1]s AND ctid = ANY (ARRAY(SELECT at FROM page)) AND NOT %[4]s RETURNING name),
gone_twins AS (DELETE FROM ` + table + ` WHERE kind = 'twin' AND namespace = %[5]s AND name = ANY (ARRAY(TABLE gone))
	AND (namespace || name IN (SELECT %[5]s || name FROM gone)) IS TRUE),
bare_twins AS (UPDATE ` + table + ` SET (key, path, checksum) = ('', '', '') WHERE kind = 'twin' AND namespace = %[5]s AND name = ANY (ARRAY(TABLE bare))
	AND (namespace || name IN (SELECT %[5]s || name FROM bare)) IS TRUE)
SELECT %[6]s, (SELECT count(*) FROM gone) + (SELECT count(*) FROM bare) FROM page`
	goes := fmt.Sprintf(`(%t OR substr(name, 1, 1) = %s)`, forget, literal(ContentMark))
	for _, s := range passes {
		page := prunePage{rows: leastPage, quickest: math.MaxInt64}
		for {
			began := time.Now()
			row, err := p.administer(ctx, fmt.Sprintf(statement, s.rows+" AND "+old, fmt.Sprintf(s.from, s.last), page.rows, goes, literal(namespace), s.next))
			page.took(time.Since(began))
			if err != nil {
				return total, err
			}
			if row[0] == nil {
				break
			}
			pruned, err := strconv.Atoi(string(row[1]))
			if total, s.last = total+pruned, string(row[0]); err != nil {
				return total, err
			}
		}
	}
	return total, nil
}
