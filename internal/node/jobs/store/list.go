package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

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
	Key   *ident.Key // with Path, the one signer whose jobs are wanted; nil for all
	Path  string
	After Position
	Until int64 // is outside it
	Limit int
}

// Page is some ended jobs, in order. Next is the After of the page that follows, or nil.
type Page struct {
	Jobs []Position
	Next *Position
}

// List reads one page from an index, in a copy of the store that has every required mark. What
// it has found may not be durable yet, so each job must be read with [Store.Swap] before it is shown.
func (s *Store) List(namespace string, span Span) (Page, error) {
	ctx, cancel := context.WithTimeout(context.Background(), transactionLimit)
	defer cancel()
	page, err := s.db.list(ctx, s.writers.witness.Required(), namespace, span)
	if err != nil {
		s.health.note(err)
	}
	return page, err
}

// list leaves the planner only the index that has the page's order. The jobs of one transaction have one time, and only those are sorted.
func (p *postgres) list(ctx context.Context, required []mark.Mark, namespace string, span Span) (page Page, _ error) {
	marks := make([]string, len(required))
	for i, m := range required {
		marks[i] = literal(string(slices.Concat(m.Writer[:], numberOf(m.Number), numberOf(m.Time))))
	}
	whose := `request_id <> ''`
	if span.Key != nil {
		whose = `outcome <> '' AND key = ` + literal(string(span.Key[:])) + ` AND path = ` + literal(span.Path)
	}
	at := func(micros int64) string {
		return fmt.Sprintf(`timestamptz 'epoch' + %d * interval '1 microsecond'`, micros)
	}
	row, err := p.send(ctx, `SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
	set_config('enable_sort', 'off', true), set_config('jit', 'off', true), `+checkStore+`(`+literal(p.cfg.ID)+`);
SELECT EXISTS (SELECT FROM unnest(ARRAY[`+strings.Join(marks, ", ")+`]::bytea[]) AS m
		WHERE substr(m, 25) >= int8send(coalesce(`+timeOf("accepted")+`, 0)) AND NOT `+hasMark("ended")+`),
	array_to_string(ARRAY(SELECT encode(int8send((extract(epoch FROM written) * 1e6)::bigint) || name, 'hex') FROM `+table+`
		WHERE kind = 'ended' AND namespace = `+literal(namespace)+` AND `+whose+` AND written < `+at(span.Until)+`
		AND written >= `+at(span.After.Ended)+` AND (written > `+at(span.After.Ended)+` OR name > `+literal(span.After.Name)+`)
		ORDER BY written, name LIMIT `+strconv.Itoa(span.Limit)+`), ' ')`)
	if err != nil {
		return page, p.explain(ctx, err)
	}
	if string(row[0]) != "f" {
		return page, ErrLost
	}
	for text := range strings.FieldsSeq(string(row[1])) {
		place, err := hex.DecodeString(text)
		if err != nil {
			return Page{}, err
		}
		page.Jobs = append(page.Jobs, Position{int64(binary.BigEndian.Uint64(place)), string(place[8:])})
	}
	if len(page.Jobs) == span.Limit {
		page.Next = &page.Jobs[span.Limit-1]
	}
	return page, nil
}

// signerOf is what a job's key in signers has between its namespace and its time.
func signerOf(key ident.Key, path string) []byte {
	return slices.Concat(key[:], []byte{byte(len(path))}, []byte(path))
}

// list leaves a command's mark, which nobody requires.
func (f *file) list(ctx context.Context, required []mark.Mark, namespace string, span Span) (Page, error) {
	return inTurn(ctx, f, 0, func(locked *os.File, _ int64) (page Page, _ error) {
		admitted := false
		err := f.withJobs(locked, func(t *chain) (err error) {
			if admitted, err = t.admit(new(mark.Mark), required); admitted && err == nil {
				page, err = t.page(namespace, span)
			}
			return err
		})
		if err == nil && !admitted {
			err = ErrLost
		}
		return page, err
	})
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
		if err != nil || int64(r.written) != position.Ended/1000 {
			return Page{}, cmp.Or(err, ErrDamaged)
		}
		if len(r.End) > 0 {
			page.Jobs = append(page.Jobs, position)
		}
	}
	if len(read) == span.Limit {
		page.Next = &read[span.Limit-1]
	}
	return page, nil
}
