package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/node/config"
)

// connections is how many transactions a gateway runs at once.
const connections = 4

// undefinedTable is the SQLSTATE that an empty database gives.
const undefinedTable = "42P01"

type postgres struct {
	dialer
	id      string
	witness *witness
	slots   chan int      // that are free
	settled atomic.Uint64 // the latest start of the server that the other gateways have had their time to check

	mu     sync.Mutex
	idle   []*pgconn.PgConn
	closed bool
}

// selected is the rows that one statement gave.
type selected = [][][]byte

func newPostgres(cfg config.Jobs, w *witness) (*postgres, error) {
	p := &postgres{dialer: dialer{cfg: cfg, failed: map[string]bool{}}, id: cfg.ID, witness: w}
	p.slots = make(chan int, connections)
	for slot := range connections {
		p.slots <- slot
	}
	_, err := p.parse()
	return p, err
}

func (p *postgres) create(ctx context.Context, id string) (string, error) {
	const identity = ` FROM ` + table + ` WHERE namespace = ''`
	results, err := p.send(ctx, fixed(begin+schema+`INSERT INTO `+table+` (`+columns+`) SELECT '', `+literal(id)+`, '', '', '', '', ''
WHERE NOT EXISTS (SELECT`+identity+`); SELECT encode(name, 'escape')`+identity+`;`+end))
	if err != nil {
		return "", err
	}
	p.id = string(results[len(results)-1][0][0])
	_, err = p.run(ctx, newQuery(p.id))
	return p.id, err
}

// trialJobs fill some pages of the table and of its index, so that a full volume shows.
const trialJobs = 256

func (p *postgres) check(ctx context.Context, thorough bool) error {
	q := newQuery(p.id)
	if thorough {
		writes := make([]*Write, trialJobs)
		for i := range writes {
			name := strings.Repeat(rand.Text(), 4)
			writes[i] = &Write{namespace: "?", Name: name, Next: Row{Path: name}}
		}
		q.add(`SAVEPOINT trial;`)
		q.insert(writes)
		q.update(writes)
		q.add(`ROLLBACK TO trial;`)
	}
	_, err := p.run(ctx, q)
	return err
}

func (p *postgres) acceptLoss(ctx context.Context) error {
	if err := p.check(ctx, false); !errors.Is(err, ErrLost) && err != nil {
		return err
	}
	mark := markOf(p.id)
	_, err := p.send(ctx, fixed(begin+`UPDATE `+table+` SET path = '',
	request_id = greatest((extract(epoch FROM now()) * 1e6)::bigint, `+acceptedAt+` + 1, `+strconv.FormatUint(p.witness.lastAccepted()+1, 10)+`)::text::bytea WHERE `+mark.Row+`;`+
		mark.Guard("false", "")+`UPDATE `+table+` SET path = `+thisRun+` WHERE namespace = '#' AND path <> `+thisRun+`;`+end))
	return err
}

// swap needs another round only for a job that has several writes, of which the first changed nothing.
func (p *postgres) swap(ctx context.Context, writes []Write) ([]Row, error) {
	rows := make([]Row, len(writes))
	left := make([]int, len(writes))
	for i := range left {
		left[i] = i
	}
	// All gateways lock jobs in this order, so they cannot deadlock.
	slices.SortFunc(left, func(a, b int) int { return cmp.Or(compareJobs(&writes[a], &writes[b]), a-b) })
	for len(left) > 0 {
		firsts := make([]*Write, len(left)) // for each write, the first to its job
		for n, i := range left {
			firsts[n] = &writes[i]
			if n > 0 && compareJobs(firsts[n-1], firsts[n]) == 0 {
				firsts[n] = firsts[n-1]
			}
		}
		found, err := p.swapDistinct(ctx, slices.Compact(slices.Clone(firsts)))
		if err != nil {
			return nil, err
		}
		var again []int
		for n, i := range left {
			row, read := found[firsts[n]]
			if !read {
				row = firsts[n].Next
			}
			rows[i] = row
			if firsts[n] != &writes[i] && writes[i].replaces(&row) {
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

// swapDistinct makes writes to different jobs. It reads back and returns only the rows of those that changed nothing.
func (p *postgres) swapDistinct(ctx context.Context, writes []*Write) (map[*Write]Row, error) {
	var reads, inserts, updates []*Write
	for _, w := range writes {
		switch {
		case w.Next.ID == "":
			reads = append(reads, w)
		case w.Was == "":
			inserts = append(inserts, w)
		default:
			updates = append(updates, w)
		}
	}
	lost, err := p.write(ctx, inserts, updates)
	if err != nil {
		return nil, err
	}
	return p.read(ctx, append(reads, lost...))
}

// write returns the writes that changed nothing.
func (p *postgres) write(ctx context.Context, inserts, updates []*Write) (lost []*Write, _ error) {
	// Inserts go first. They may wait for another's update, but hold no row that an update waits for.
	q := newQuery(p.id)
	var statements [][]*Write
	if len(inserts) > 0 {
		q.insert(inserts)
		statements = append(statements, inserts)
	}
	if len(updates) > 0 {
		q.update(updates)
		statements = append(statements, updates)
	}
	if len(statements) == 0 {
		return nil, nil
	}
	results, err := p.run(ctx, q)
	if err != nil {
		return nil, err
	}
	for i, writes := range statements {
		for text := range strings.FieldsSeq(string(results[i][0][0])) {
			place, err := strconv.Atoi(text)
			if err != nil {
				return nil, err
			}
			lost = append(lost, writes[place-1])
		}
	}
	return lost, nil
}

func (p *postgres) read(ctx context.Context, writes []*Write) (map[*Write]Row, error) {
	if len(writes) == 0 {
		return nil, nil
	}
	q := newQuery(p.id)
	q.read(writes)
	results, err := p.run(ctx, q)
	if err != nil {
		return nil, err
	}
	rows := make(map[*Write]Row, len(writes))
	for i, w := range writes {
		rows[w], err = readRow(results[0][i])
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (p *postgres) prune(ctx context.Context, namespace, after string, age time.Duration) (string, int, error) {
	q := newQuery(p.id)
	fmt.Fprintf(q, `WITH page AS (SELECT name FROM %[1]s WHERE namespace = %[2]s AND name > %[3]s AND %[4]s ORDER BY name LIMIT %[5]d),
gone AS (DELETE FROM %[1]s WHERE namespace = %[2]s AND name = ANY (ARRAY(TABLE page)) AND written <= now() - make_interval(secs => %[6]f) RETURNING 1)
SELECT (SELECT encode(name, 'hex') FROM page ORDER BY name DESC LIMIT 1), count(*) FROM gone;`,
		table, literal(namespace), literal(after), q.isOurs, rowsInTransaction, age.Seconds())
	results, err := p.run(ctx, q)
	if err != nil {
		return "", 0, err
	}
	last, nameErr := hex.AppendDecode(nil, results[0][0][0])
	deleted, countErr := strconv.Atoi(string(results[0][0][1]))
	return string(last), deleted, errors.Join(nameErr, countErr)
}

// run commits a query, and returns what its own statements gave, if the server is to be trusted with jobs.
func (p *postgres) run(ctx context.Context, q *query) ([]selected, error) {
	name, _ := p.witness.furthest()
	mark, slot := markOf(p.id), <-p.slots
	defer func() { p.slots <- slot }()
	results, err := p.send(ctx, func() string {
		message := begin + mark.Guard(undone(p.witness), ErrLost.Error()) + `SELECT ` + q.isOurs + `, NOT pg_is_in_recovery(), ` + durable.Settings(table) + `;`
		if !p.witness.command {
			return message + q.String() + p.count(name, slot) + end
		}
		return message + q.String() + end
	})
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok {
		switch refused.Code {
		case undefinedTable:
			return nil, p.leave(ErrForeign)
		case durable.Lost:
			if p.witness.command { // whose doubt must stop no gateway
				return nil, p.leave(ErrLost)
			}
			_, err := p.send(ctx, fixed(begin+mark.Remember(undone(p.witness))))
			return nil, p.leave(errors.Join(ErrLost, err))
		}
	}
	if err != nil && ctx.Err() != nil {
		return nil, p.leave(err)
	}
	if err != nil {
		return nil, err
	}
	if err := checkServer(results[1][0]); err != nil {
		return nil, p.leave(err)
	}
	if !p.witness.command {
		err = p.noteCount(name, slot, results[len(results)-1])
	}
	return results[2:], err
}

// leave has the next transaction try the other addresses first, since one may lead to the right server.
func (p *postgres) leave(why error) error {
	p.dropIdle()
	if address := p.passOver(); address != "" {
		return &leftError{address, why}
	}
	return why
}

// leftError is the fault of the server at one address.
type leftError struct {
	address string
	why     error
}

func (e *leftError) Error() string { return fmt.Sprintf("at %s: %v", e.address, e.why) }
func (e *leftError) Unwrap() error { return e.why }

func fixed(message string) func() string { return func() string { return message } }

// send returns the rows of each SELECT in a message. After a restart of the server, every idle
// connection is broken, so it then sends the message again on a new one. All are safe to repeat.
// A message is made once it has a connection, so that it knows of all that the previous server has confirmed.
func (p *postgres) send(ctx context.Context, message func() string) ([]selected, error) {
	if conn := p.takeIdle(); conn != nil {
		results, broken, err := p.sendOn(ctx, conn, message())
		if !broken {
			return results, err
		}
		p.dropIdle()
		if ctx.Err() != nil {
			return nil, err
		}
	}
	conn, err := p.connect(ctx)
	if err != nil {
		return nil, err
	}
	results, _, err := p.sendOn(ctx, conn, message())
	return results, err
}

// sendOn keeps the connection for the next message. After an error it closes it, which rolls back.
func (p *postgres) sendOn(ctx context.Context, conn *pgconn.PgConn, message string) (rows []selected, broken bool, _ error) {
	results, err := conn.Exec(ctx, message).ReadAll()
	if err != nil {
		broken = conn.IsClosed()
		hangUp(conn)
		return nil, broken, err
	}
	p.putIdle(conn)
	for _, result := range results {
		if result.CommandTag.Select() {
			rows = append(rows, result.Rows)
		}
	}
	return rows, false, nil
}

func hangUp(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), stall)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed either way
}

func (p *postgres) takeIdle() *pgconn.PgConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	conn := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return conn
}

func (p *postgres) putIdle(conn *pgconn.PgConn) {
	p.mu.Lock()
	p.idle = append(p.idle, conn)
	closed := p.closed
	p.mu.Unlock()
	if closed {
		p.dropIdle()
	}
}

func (p *postgres) dropIdle() {
	for conn := p.takeIdle(); conn != nil; conn = p.takeIdle() {
		hangUp(conn)
	}
}

func (p *postgres) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dropIdle()
}
