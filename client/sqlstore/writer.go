package sqlstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/gather"
	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/trust/mark"
)

// The parties witness the table by rule 40. Each process is a writer, whose row's digest is the number of its latest mark.
// The digest of the table's own mark, in descent.go, is when a loss was last accepted. That excuses
// the marks made before, and ends the writers born before. These numbers are 8 bytes, so they compare as bytes.
const (
	// identity gives the key of every copy of the table. It and nextBirth are expressions on the table's own mark. It begins as that of the
	// server which the mark names, and is then kept in a row for dumps to carry. A dump's mark is older than a table that was made for it.
	identity = `coalesce((SELECT min(encode(digest, 'escape')) FROM oncesig_jobs WHERE ` + isIdentity + `),
	concat_ws(' ', coalesce(substring(request_id FROM '^-?[0-9]+ [0-9]+'), ` + server + `), job))`
	identityPrefix = `rpad('oncesigidentity', 101, '0')`
	isIdentity     = `job BETWEEN ` + identityPrefix + ` AND ` + identityPrefix + ` || 'z'`
	keepIdentity   = `INSERT INTO oncesig_jobs (job, digest, request_id, signature) SELECT ` + identityPrefix + ` || substr(job, 102), textsend(` + identity + `), '', ''
FROM oncesig_jobs WHERE ` + isMark + ` AND NOT EXISTS (SELECT FROM oncesig_jobs WHERE ` + isIdentity + `) ORDER BY job LIMIT 1 ON CONFLICT DO NOTHING;`

	clock     = `(extract(epoch FROM clock_timestamp()) * 1e6)::bigint`
	nextBirth = `greatest(` + clock + `, ('x' || encode(digest, 'hex'))::bit(64)::bigint + 1)`
	readBirth = `SELECT ` + identity + `, ` + nextBirth + `, ` + clock + `, (SELECT count(*) FROM oncesig_jobs WHERE ` + isIdentity + `) FROM oncesig_jobs WHERE ` + isMark

	// lacks is a condition on that row too: the table lacks one of some marks.
	lacks = `EXISTS (SELECT FROM (VALUES ('', ''::bytea, ''::bytea)%s) AS m (writer, number, made) WHERE m.made > oncesig_jobs.digest
	AND NOT EXISTS (SELECT FROM oncesig_jobs AS w WHERE w.job = m.writer AND w.digest >= m.number))`

	// storeMark fails with outdated unless the table has some jobs' states or later ones, and is all that the writer knew it to be.
	storeMark = durable.Begin + `DO $$ BEGIN
	IF NOT EXISTS (SELECT FROM oncesig_jobs WHERE ` + isMark + ` AND digest < %s AND NOT %s)
	OR EXISTS (SELECT FROM (VALUES %s) AS e (job, id, signature) WHERE NOT EXISTS (SELECT FROM oncesig_jobs AS j
		WHERE j.job = e.job AND e.id = ANY (j.earlier_request_ids || j.request_id) AND e.signature IN ('', j.signature))) THEN
		RAISE USING ERRCODE = '` + outdated + `', MESSAGE = 'oncesig_jobs has just lost or deleted rows; send the job again';
	END IF;
END $$;` + keepIdentity + `
INSERT INTO oncesig_jobs (job, digest, request_id, signature) VALUES (%s, %s, '', '') ON CONFLICT (job) DO UPDATE SET digest = greatest(oncesig_jobs.digest, excluded.digest);`
	outdated = "OS002"

	// spoil has guard refuse every worker, even one of an earlier release.
	spoil = durable.Begin + `UPDATE oncesig_jobs SET request_id = 'lost' WHERE ` + isMark + ` AND %s; COMMIT;` + durable.Begin + `%s COMMIT`
)

// roundLimit is a little more than standbys are waited for.
const roundLimit = 6 * time.Second

// errUnheard ends a round, and no call that has more time.
var errUnheard = errors.New("the parties or the database did not answer")

var errMerged = errors.New("oncesig_jobs has the rows of two stores, and only one can be witnessed; stop every other copy of both for good, " +
	"and delete all but one of the rows whose job begins with oncesigidentity")

// idleAfter is how long a writer goes by the parties' last word. It is too short for a restore, and long enough for a busy writer never to ask twice.
const idleAfter = 250 * time.Millisecond

// jobsPerConn may begin at once for each connection of the program's pool. A round waits for that pool too, among them all.
// With more than mostJobs, the server's own queue takes their time.
const jobsPerConn, mostJobs = 16, 512

// clockLife is how long a writer tells the server's time by its own clock.
const clockLife = time.Minute

// row is a job's state, as one copy of the table had it.
type row struct {
	job string
	client.JobState
}

// writer has the jobs of one client and database witnessed, in rounds that many share.
type writer struct {
	*Store
	parties *durable.Parties
	rounds  gather.Queue[row, struct{}]
	room    *semaphore.Weighted // for jobs to begin

	// The rest belongs to the round.
	born   bool
	birth  int64 // by the server's clock, in microseconds, as is the next
	clock  int64
	read   time.Time // when the server was asked for that
	polled time.Time
	key    *mark.Key
	own    mark.Mark
	known  map[mark.Writer]mark.Mark // the parties' last word, which the table has been seen to have
}

func (s *Store) writerFor(parties *durable.Parties) *writer {
	w, found := parties.Writers.Load(s.db)
	if !found {
		conns := cmp.Or(s.db.Stats().MaxOpenConnections, mostJobs)
		made := &writer{Store: s, parties: parties, room: semaphore.NewWeighted(int64(min(jobsPerConn*conns, mostJobs)))}
		made.rounds = gather.Queue[row, struct{}]{Serve: made.serve, Rounds: 1, Batch: 1024, Backlog: 1 << 20, Stall: 2 * roundLimit}
		w, _ = parties.Writers.LoadOrStore(s.db, made)
	}
	return w.(*writer)
}

// admit waits for room to begin a job, but only while that leaves it the time to end.
func (w *writer) admit(ctx context.Context) (leave func(), _ error) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	if err := w.room.Acquire(ctx, 1); err != nil {
		return nil, errors.Join(&client.Refusal{Code: client.ErrRetry, Message: "more jobs are waiting than the database's connections can take in time"}, err)
	}
	return func() { w.room.Release(1) }, nil
}

// settle returns nil once no copy of the table that lacks the state can sign or end the job.
func (w *writer) settle(ctx context.Context, r row) error {
	_, err := w.rounds.Do(ctx, "", []row{r})
	for errors.Is(err, errUnheard) && ctx.Err() == nil {
		_, err = w.rounds.Do(ctx, "", []row{r})
	}
	if err != nil && ctx.Err() != nil {
		return errors.Join(&client.Refusal{Code: client.ErrRetry, Message: "the parties have not yet witnessed the job"}, err)
	}
	return err
}

func (w *writer) serve(rows []row) ([]struct{}, error) {
	ctx, cancel := context.WithTimeout(context.Background(), roundLimit)
	defer cancel()
	err := w.round(ctx, rows)
	if sqlState(err) == outdated {
		w.born = false
		err = w.round(ctx, rows)
	}
	if err != nil && ctx.Err() != nil {
		err = errors.Join(errUnheard, err)
	}
	return make([]struct{}, len(rows)), err
}

func (w *writer) round(ctx context.Context, rows []row) error {
	if !w.born || time.Since(w.polled) > idleAfter || time.Since(w.read) > clockLife {
		if err := w.begin(ctx); err != nil {
			return err
		}
	}
	values := make([]string, len(rows))
	for i, r := range rows {
		values[i] = "(" + textLiteral(r.job) + ", " + textLiteral(r.RequestID) + ", " + bytesLiteral(r.Signature) + ")"
	}
	w.own.Number++
	err := w.exec(ctx, fmt.Sprintf(storeMark, numberLiteral(w.birth), lacking(w.known),
		strings.Join(values, ", "), rowOf(w.own.Writer), numberLiteral(w.own.Number))+commit)
	if err != nil {
		return err
	}
	w.own.Time = max(w.own.Time, w.clock+time.Since(w.read).Microseconds())
	signed := w.key.Sign(w.own, slices.Collect(maps.Values(w.known)))
	w.known[w.own.Writer] = w.own
	if err = w.poll(ctx, &signed); err != nil {
		w.born = false // so that it asks again what to name, which may make room
	}
	return err
}

// begin has a writer that is new or has been idle ask the parties first, since a mark in a stale copy would stop the sound one too.
func (w *writer) begin(ctx context.Context) error {
	type birth struct {
		identity    string
		time, clock int64
		identities  int
		asked       time.Time
	}
	born, err := inSession(ctx, w.db, func(ctx context.Context, conn *sql.Conn) (b birth, err error) {
		b.asked = time.Now() // so that a stall dates no mark too early
		if err = scanIn(ctx, conn, readBirth, nil, &b.identity, &b.time, &b.clock, &b.identities); err == nil {
			_, err = conn.ExecContext(ctx, commit)
		}
		return b, err
	})
	if err != nil {
		return err
	}
	if born.identities > 1 {
		return errMerged
	}
	w.clock, w.read = born.clock, born.asked
	if key := mark.NewKey(born.identity); !w.born || key.Store() != w.key.Store() {
		w.key, w.known, w.birth = key, nil, born.time
		w.own = mark.Mark{Writer: mark.Writer{len(mark.Run{}): mark.ClientSlot}, Time: born.time}
		rand.Read(w.own.Writer[:len(mark.Run{})])
	}
	err = w.poll(ctx, nil)
	w.born = err == nil
	return err
}

// poll shows the parties a mark, and holds the table to all those that they have.
func (w *writer) poll(ctx context.Context, own *mark.Signed) error {
	heard, err := w.parties.Show(ctx, w.key.Store(), own)
	if err != nil {
		return err
	}
	latest, news := map[mark.Writer]mark.Mark{}, false
	if own != nil {
		latest[own.Writer] = own.Mark
	}
	for _, m := range heard {
		if !latest[m.Writer].Reaches(m.Mark) && w.key.Made(&m) {
			latest[m.Writer], news = m.Mark, news || !w.known[m.Writer].Reaches(m.Mark)
		}
	}
	if w.known, w.polled = latest, time.Now(); !news {
		return nil
	}
	return w.exec(ctx, fmt.Sprintf(spoil, lacking(latest), guard))
}

func lacking(marks map[mark.Writer]mark.Mark) string {
	var rows strings.Builder
	for _, m := range marks {
		fmt.Fprintf(&rows, ", (%s, %s, %s)", rowOf(m.Writer), numberLiteral(m.Number), numberLiteral(m.Time))
	}
	return fmt.Sprintf(lacks, rows.String())
}

func rowOf(w mark.Writer) string { return fmt.Sprintf(`rpad('oncesigwriter', 101, '0') || '%x'`, w[:]) }

func numberLiteral[N int64 | uint64](n N) string {
	return bytesLiteral(binary.BigEndian.AppendUint64(nil, uint64(n)))
}
