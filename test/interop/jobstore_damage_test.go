package interop_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/jobs/store"
)

// The restore has deleted the marks, and is held before it commits. One gateway has a mark, and the other has yet to make one.
func TestARestoreBesideBusyGatewaysIsALoss(t *testing.T) {
	t.Parallel()
	for _, fresh := range []bool{false, true} {
		d := startPostgres(t)
		s, admin := d.makeStore(postgresPort), d.admin()
		s.want("1:end", "ours", offer("kept", "", "1", "end"))
		d.execute("CREATE TABLE dump AS TABLE oncesig_gateway_jobs")
		s.want("1:end", "ours", offer("lost", "", "1", "end"))
		restore, err := admin.Begin()
		d.must(err)
		_, err = restore.Exec("DELETE FROM oncesig_gateway_jobs; INSERT INTO oncesig_gateway_jobs TABLE dump")
		if d.must(err); fresh {
			s = s.another()
		}
		var failure error
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			if _, failure = s.try("ours", offer("new", "", "1", "")); failure == nil {
				_, _ = admin.Exec("SELECT pg_sleep(1)")
			}
		}()
		d.await(admin, "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' OR wait_event = 'PgSleep')")
		d.must(restore.Commit())
		if <-ended; failure == nil {
			t.Errorf("its mark has outlived the restore, and the gateway was new: %v", fresh)
		}
		s.refuses("after the restore", store.ErrLost.Error())
		d.crash()
	}
}

func TestABadPageIsNoticedByItsJobsAndNoOthers(t *testing.T) {
	t.Parallel()
	for name, filler := range map[string]byte{"zeros": 0, "other bytes": 0x55} {
		t.Run(name, func(t *testing.T) {
			d := startCheckedPostgres(t, "autovacuum=off")
			s := d.makeStore(postgresPort)
			const jobs = 300
			writes := func(id string) (all []store.Write) {
				for n := range jobs {
					all = append(all, offer(fmt.Sprintf("payout-%03d", n), "", id, "end"))
				}
				return all
			}
			_, err := s.try("ours", writes("1")...)
			d.must(err)
			var lost []string
			d.spoil("oncesig_gateway_jobs_ended", func(pages []byte) []byte {
				page := pages[bytes.Index(pages, []byte("payout-150"))&^8191:][:8192]
				for _, w := range writes("") {
					if bytes.Contains(page, []byte(w.Name)) {
						lost = append(lost, w.Name)
					}
				}
				copy(page, bytes.Repeat([]byte{filler}, len(page)))
				return pages
			})
			again := append(writes("2"), offer("new", "", "1", "end"))
			rows, err := s.Swap(t.Context(), "ours", again)
			d.must(err)
			for n, row := range rows {
				if hit := slices.Contains(lost, again[n].Name); hit != errors.Is(row.Fault, store.ErrDamagedRow) || !hit && row.ID != "1" {
					t.Fatalf("%s gave %+v", again[n].Name, row)
				}
			}
			if filler != 0 {
				if _, err := s.List(t.Context(), "ours", store.Span{Until: store.EndOfTime, Limit: 1000}); !errors.Is(err, store.ErrDamagedRow) {
					t.Errorf("a listing gave %v", err)
				}
				return
			}
			for _, span := range []store.Span{{Limit: 7}, {Limit: 1000}, {Key: &ident.Key{2}, Limit: 100}, {Key: &ident.Key{2}, Path: "é", Limit: 100}} {
				span.Until = store.EndOfTime
				if all, _ := s.listed(span); len(all) != jobs+1 {
					t.Errorf("%+v lists %d jobs", span, len(all))
				}
			}
		})
	}
}

func TestAZeroedPageThatNewJobsHaveTakenMisleadsNoListingOrPrune(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t, "autovacuum=off")
	s := d.makeStore(postgresPort)
	add := func(name string, jobs int) {
		for n := range jobs {
			s.want("1:end", "ours", offer(fmt.Sprint(name, n), "", "1", "end"))
		}
	}
	add("payout-", 120)
	d.execute("VACUUM FULL oncesig_gateway_jobs")
	d.spoil("oncesig_gateway_jobs_ended", func(pages []byte) []byte {
		clear(pages[bytes.Index(pages, []byte("payout-60"))&^8191:][:8192])
		return pages
	})
	d.execute("VACUUM (DISABLE_PAGE_SKIPPING) oncesig_gateway_jobs")
	between := time.Now()
	d.await(d.admin(), "now() > '"+between.Add(time.Second).Format(time.RFC3339Nano)+"'")
	add("later-", 60)
	d.copyFiles()
	span := store.Span{Until: store.EndOfTime, Limit: 100}
	if _, err := s.List(t.Context(), "ours", span); !errors.Is(err, store.ErrDamagedRow) {
		t.Errorf("it gave %v", err)
	}
	s.want("!:", "ours", offer("payout-60", "", "2", ""))
	d.execute("REINDEX TABLE oncesig_gateway_jobs")
	if all, _ := s.listed(span); len(all) != 180 {
		t.Errorf("after the cure, it has %d jobs", len(all))
	}

	d.takeOver()
	d.execute("ANALYZE", "ALTER ROLE test SET enable_tidscan = off", "ALTER ROLE test SET enable_seqscan = off", "ALTER ROLE test SET enable_bitmapscan = off")
	_, err := store.Prune(t.Context(), s.cfg, "ours", time.Since(between), true)
	d.must(err)
	const later = " FROM oncesig_gateway_jobs WHERE encode(name, 'escape') LIKE 'later-%'"
	var left int
	if d.must(d.admin().QueryRow("SELECT count(*)" + later).Scan(&left)); left != 2*60 {
		t.Errorf("the young jobs have %d rows left", left)
	}
}

func TestAZeroedPageThatHadAPartitionsIdentityStopsNoStoreForGood(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t, "autovacuum=off")
	s := d.makeStore(postgresPort)
	s.race("first", 300, false)
	for _, part := range []string{"twins", "state", "ended"} {
		d.spoil("oncesig_gateway_jobs_"+part, func(pages []byte) []byte {
			clear(pages[:8192])
			return pages
		})
		if part == "ended" { // whose first page also has the writers' first rows, which PostgreSQL misses when it tidies the index
			d.execute("REINDEX TABLE oncesig_gateway_jobs")
			d.must(store.AcceptLoss(t.Context(), s.cfg))
		}
		s.want("first:first 1:", "ours", offer("99", "", "2", ""), offer(part, "", "1", ""))
	}
	d.must(store.Migrate(t.Context(), s.cfg.Postgres))
	d.execute("TRUNCATE oncesig_gateway_jobs_open") // as when its only page is lost
	s.refuses("with an empty partition", store.ErrForeign.Error())
	d.must(store.Migrate(t.Context(), s.cfg.Postgres))
	s.refuses("with its identity again", store.ErrLost.Error())
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	s.want("first:first !: 1:", "ours", offer("99", "", "2", ""), offer("state", "", "2", ""), offer("new", "", "1", ""))
}

func TestAMigratedJobHasAChecksum(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.earlierStore()
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	d.spoil("oncesig_gateway_jobs_ended", func(pages []byte) []byte { return bytes.ReplaceAll(pages, []byte("signature"), []byte("signaturd")) })
	s.want("!: blank:cancelled", "ours", store.Write{Name: "ended"}, store.Write{Name: "cancelled"})
}

func TestNoStatementShowsTheStoresIdentityOrAJobsName(t *testing.T) {
	t.Parallel()
	d := startPostgres(t, "log_statement=all", "logging_collector=on", "log_directory=.", "log_filename=statements")
	s := d.makeStore(postgresPort)
	s.want("1:end 1:end", "ours", offer("payout-1", "", "1", "end"), offer("payout-2", "", "1", "end"))
	s.listed(store.Span{Until: store.EndOfTime, Limit: 1})
	_, err := store.Prune(t.Context(), s.cfg, "ours", 0, false)
	d.must(errors.Join(err, store.AcceptLoss(t.Context(), s.cfg)))
	d.await(d.admin(), "strpos(encode(pg_read_binary_file('statements'), 'escape'), 'the ' || 'last') > 0 AND 'the last' <> ''")
	logged, err := os.ReadFile(d.dir + "/data/statements")
	if d.must(err); bytes.Contains(logged, []byte(s.cfg.ID)) || bytes.Contains(logged, fmt.Appendf(nil, "%x", s.cfg.ID)) {
		t.Error("the log has the identity")
	}
	for line := range strings.Lines(string(logged)) {
		if !strings.Contains(line, "DETAIL") && strings.Contains(line, fmt.Sprintf("%x", "payout-1")) {
			t.Errorf("a statement's text has a name: %s", line)
		}
	}
}

// The note is that of the gateway whose counts the dump has.
func TestAStoreThatGoesBackDuringTheUpgradeFrom070TakesNoLostJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.earlierStore()
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	withNote := func(last int) jobStore {
		text := "oncesig job note 1\nstore " + s.cfg.ID + "\ngateway QCYWLOUSUAFCQJZ3D6PNDCGNPD\nborn 00000000000000000000\n"
		for _, commits := range []int{1, 1, last, 0} {
			text += fmt.Sprintf("accepted %020d commits %020d\n", 0, commits)
		}
		s.cfg.Note = shell{T: t, dir: t.TempDir()}.write("note", text)
		return s.another()
	}
	withNote(1).wantEarlierJobs()
	ahead := withNote(2)
	ahead.refuses("with a commit less than the note has", store.ErrLost.Error())
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	ahead.want("1:", "ours", offer("new", "", "1", ""))
}

// sumAgain mends the checksums of the rows that a test has changed, and has left without one.
const sumAgain = `UPDATE oncesig_gateway_jobs SET checksum = (SELECT substr(sha256(string_agg(int4send(length(value)) || value, '')), 1, 8)
FROM unnest(ARRAY[namespace, name, digest, key, path, request_id, outcome]) AS value) WHERE checksum = '' AND request_id <> ''`

func (d *database) unpack(name string) string {
	packed, err := os.ReadFile("testdata/" + name)
	d.must(err)
	unpacking, err := gzip.NewReader(bytes.NewReader(packed))
	d.must(err)
	text, err := io.ReadAll(unpacking)
	d.must(err)
	return string(text)
}
