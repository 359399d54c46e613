// Package store keeps the jobs of gateways, in PostgreSQL or in a file (rule 34).
//
// A store's identity is kept among its jobs, and every transaction looks for it. So a database that
// is absent, empty or another gives an error, even if it takes the right one's place under a running gateway.
//
// In PostgreSQL, oncesig_gateway_jobs has a row for each namespace and name. Text is kept as bytes.
// earlier_request_ids has what request_id held before. The one row with no namespace has the store's
// identity as its name, and a durable.Mark as its path. The name of the table gives the version.
//
// A file has the same, but for the earlier IDs. It is SQLite's, with user_version 2, a checksum on each page
// and a journal beside it. Its one table has a key and a value for each job; chain.go and file.go have their
// layouts. The first job or prune migrates a file of version 1, which was bbolt's.
//
// A job has the SHA-256 of its key, its path's length, its path and its message; its key and path; its
// request ID; and an outcome, which is empty, a signature, or cancelled: and a word. The ID has ! for
// its dot while it is being replaced, and # once a cancel has closed the job. The name of a Transit
// call is the byte 1 and its digest.
package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/gather"
)

const (
	// rowsInTransaction keeps a transaction to tens of milliseconds.
	rowsInTransaction = 1024
	// commitGap is worth its wait, since a transaction costs PostgreSQL as much as thirty rows.
	commitGap = 10 * time.Millisecond
	// backlog is for each namespace: about a quarter of a second's writes at the peak.
	backlog = 16 << 10
	stall   = time.Second
	// patience leaves a job the rest of its second to be signed, and stored again.
	patience = 300 * time.Millisecond
	// A transaction outlasts its callers, since interrupting it costs a connection and its work.
	transactionLimit = 5 * time.Second
	// logGap is the least time between two lines about failures.
	logGap = 10 * time.Second
)

// ErrForeign means that the database does not hold the store that the configuration names.
var ErrForeign = errors.New("the database is empty, or is not the one that jobs.id names")

const acceptLoss = "stop whatever could send the lost jobs again, and run `oncesig jobs accept-loss`"

var (
	// ErrLost means that the store may lack jobs that it has taken.
	ErrLost = errors.New("the store was restored, or its standby promoted, and it may lack the latest jobs; go back to the one that has them, or " + acceptLoss)
	// ErrDamaged means that some part of a file of jobs cannot be believed.
	ErrDamaged = errors.New("the file of jobs is damaged; keep a copy, " + acceptLoss)
)

// Row is what is kept for one job. That of an unknown job has no ID.
type Row struct {
	job.State
	// Key and Path say whose leave it takes to read the row.
	Key  ident.Key
	Path string
}

// Write offers Next for a job. It is stored if the job has no row, or an unfinished one whose
// ID is Was. If Next has no ID, the row is only read.
type Write struct {
	Name string
	Was  string
	Next Row

	namespace string
}

func (w *Write) replaces(row *Row) bool {
	return w.Next.ID != "" && (row.ID == "" || row.Yields(w.Was))
}

// database is one kind of store.
type database interface {
	// create makes the store with this identity unless there is one, and returns the identity that it has.
	create(ctx context.Context, id string) (string, error)
	// check returns the error that a swap would, and changes no job.
	check(ctx context.Context) error
	acceptLoss(ctx context.Context) error
	// swap makes each write atomically, and returns each job's row as it was at some time after that. All
	// that it returns is durable, whoever wrote it. After an error, any of the writes may have been made.
	swap(ctx context.Context, writes []Write) ([]Row, error)
	// prune looks at some jobs whose names follow after, and deletes those that were last written over
	// age ago. It returns the last name that it looked at, which is empty if there was none.
	prune(ctx context.Context, namespace, after string, age time.Duration) (last string, deleted int, _ error)
	close()
}

// Store is safe for concurrent use.
type Store struct {
	id    string
	db    database
	queue gather.Queue[Write, Row]
	log   *slog.Logger

	mu      sync.Mutex
	failing bool      // as the log last said
	logged  time.Time // the latest failure
}

// Open does no I/O, so that a gateway starts and serves request IDs while its database is down.
func Open(cfg config.Jobs, log *slog.Logger) (*Store, error) {
	s := &Store{id: cfg.ID, log: cmp.Or(log, slog.New(slog.DiscardHandler))}
	s.queue = gather.Queue[Write, Row]{Serve: s.commit, Rounds: 1, Batch: rowsInTransaction, Gap: commitGap, Backlog: backlog, Stall: stall, Patience: patience}
	if cfg.File != "" {
		s.db = newFile(cfg.File, cfg.ID)
		return s, nil
	}
	db, err := newPostgres(cfg.Postgres, cfg.ID)
	if err != nil {
		return nil, err
	}
	s.db = db
	s.queue.Rounds = connections
	return s, nil
}

// Create makes a store unless there is one, and returns its identity. It ignores cfg.ID: a new
// store always gets a new identity, so that nothing can pass an empty one off as an old one.
func Create(ctx context.Context, cfg config.Jobs) (string, error) {
	s, err := Open(cfg, nil)
	if err != nil {
		return "", err
	}
	defer s.Close()
	return s.db.create(ctx, strings.ToLower(rand.Text()))
}

// Close does not wait for the transactions under way.
func (s *Store) Close() { s.db.close() }

// Space is the text by which clients tell whether two gateways have the same jobs.
func (s *Store) Space(namespace string) string {
	sum := sha256.Sum256([]byte("oncesig job space\x00" + s.id + "\x00" + namespace))
	return hex.EncodeToString(sum[:16])
}

// Swap makes the writes, along with other callers', and returns what is then durable for each job. It
// returns by the time that ctx ends. After an error, any of the writes may have been made, or may yet be.
func (s *Store) Swap(ctx context.Context, namespace string, writes []Write) ([]Row, error) {
	for i := range writes {
		writes[i].namespace = namespace
	}
	if slices.ContainsFunc(writes, func(w Write) bool { return w.Was != "" }) {
		return s.queue.Resume(ctx, namespace, writes)
	}
	return s.queue.Do(ctx, namespace, writes)
}

// Check returns nil if the database can be reached, holds the store, and keeps its commits.
func Check(ctx context.Context, cfg config.Jobs) error {
	s, err := Open(cfg, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, transactionLimit)
	defer cancel()
	return s.db.check(ctx)
}

// AcceptLoss has a store that gives ErrLost or ErrDamaged go on with the jobs that it still has.
func AcceptLoss(ctx context.Context, cfg config.Jobs) error {
	s, err := Open(cfg, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	return s.db.acceptLoss(ctx)
}

func (s *Store) commit(writes []Write) ([]Row, error) {
	ctx, cancel := context.WithTimeout(context.Background(), transactionLimit)
	defer cancel()
	rows, err := s.db.swap(ctx, writes)
	s.note(err)
	return rows, err
}

func (s *Store) note(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil && time.Since(s.logged) > logGap:
		s.log.Error("the job store failed, so jobs get retry", "cause", err)
		s.logged = time.Now()
		s.failing = true
	case err == nil && s.failing:
		s.log.Info("the job store works again")
		s.failing = false
	}
}

// Prune forgets a namespace's jobs that were last written over age ago, and counts them.
// It takes many short transactions, so gateways go on meanwhile.
func (s *Store) Prune(ctx context.Context, namespace string, age time.Duration) (total int, _ error) {
	if err := config.CheckNamespace(namespace); err != nil {
		return 0, err
	}
	for after := ""; ctx.Err() == nil; {
		last, deleted, err := s.db.prune(ctx, namespace, after, age)
		if err != nil || last == "" {
			return total, err
		}
		total += deleted
		after = last
	}
	return total, ctx.Err()
}
