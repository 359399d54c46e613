package interop_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/mark"
)

// listed follows a span's pages.
func (s jobStore) listed(span store.Span) (all []store.Position, names string) {
	for {
		page, err := s.List(s.Context(), "ours", span)
		s.must(err)
		for _, job := range page.Jobs {
			all, names = append(all, job), names+job.Name+" "
		}
		if page.Next == nil {
			return all, strings.TrimSpace(names)
		}
		span.After = *page.Next
	}
}

func TestAListingHasEachEndedJobOnceAndInOrder(t *testing.T) {
	inEachStore(t, func(t *testing.T, s jobStore) {
		commit := func(namespace string, writes ...store.Write) {
			time.Sleep(2 * time.Millisecond) // a file has whole milliseconds
			_, err := s.Swap(t.Context(), namespace, writes)
			s.must(err)
		}
		at := func(path, name string) store.Write {
			w := offer(name, "", "1", "end")
			w.Next.Path = path
			return w
		}
		const odd = `\'"é`
		commit("ours", offer("late", "", "1", ""), offer("open", "", "1", ""), offer("open-too", "", "1", ""))
		commit("ours", at("é", "c"), at("é", "a"), at("", "parent"), at("é", odd), at("é", "b"))
		commit("ours2", at("é", "foreign"))
		commit("ours", offer("late", "1", "1", "end"), at("é2", "sibling"))
		for limit := 1; limit <= 3; limit++ {
			span := store.Span{Until: store.EndOfTime, Limit: limit}
			want := func(want string) []store.Position {
				t.Helper()
				all, got := s.listed(span)
				if got != want {
					t.Fatalf("%+v gave %q, and not %q", span, got, want)
				}
				return all
			}
			last := want(odd + " a b c parent late sibling")[5].Ended
			span.Key = &ident.Key{2}
			want(odd + " a b c parent late sibling")
			span.Path = "é"
			want(odd + " a b c late")
			span.Until = last
			want(odd + " a b c")
			span.After.Ended, span.Until = last, last+1
			want("late")
			span.After.Ended, span.Until = last+1, store.EndOfTime
			want("")
		}
		s.witness.Confirmed(mark.Mark{Writer: mark.Writer{9}, Number: 1, Time: time.Now().UnixMicro()}, nil)
		if _, err := s.List(t.Context(), "ours", store.Span{Until: store.EndOfTime, Limit: 1}); !errors.Is(err, store.ErrLost) {
			t.Errorf("a copy that lacks a mark gave %v", err)
		}
	})
}

// addEnded gives a parent many children with 200 jobs each, in transactions of 200 that are a second apart.
func (d *database) addEnded(from, to int) {
	d.execute(fmt.Sprintf(`INSERT INTO oncesig_gateway_jobs (kind, written, namespace, name, digest, key, path, request_id, outcome)
SELECT 'ended', timestamptz '2027-01-01Z' + i / 200 * interval '1 second', 'ours', md5(i::text)::bytea, sha256(''), '\x02%s', (i / 20000 * 100 + i %% 100)::text::bytea, 'id', sha512('')
FROM generate_series(%d, %d - 1) AS i`, strings.Repeat("00", 31), from, to))
}

func pagesToTime() map[string]store.Span {
	since := store.Position{Ended: time.Date(2027, 1, 1, 0, 0, 10, 0, time.UTC).UnixMicro()}
	return map[string]store.Span{
		"by-time":  {After: since, Until: store.EndOfTime, Limit: 100},
		"by-child": {Key: &ident.Key{2}, Path: "7", Until: store.EndOfTime, Limit: 100},
		"by-key":   {Key: &ident.Key{2}, Until: store.EndOfTime, Limit: 100},
		"no-jobs":  {Key: &ident.Key{2}, Path: "none", Until: store.EndOfTime, Limit: 100},
	}
}

func TestAPageReadsLittleMoreThanItsOwnJobs(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t, "autovacuum=off")
	cfg, admin := d.makeStore(postgresPort).cfg, d.admin()
	d.addEnded(0, 20000)
	const read = `(SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'oncesig_gateway_jobs_ended')`
	for _, before := range []string{"SELECT", "ANALYZE"} {
		d.execute(before)
		var first int
		d.must(admin.QueryRow("SELECT " + read).Scan(&first))
		s := openStore(t, cfg)
		for _, span := range pagesToTime() {
			_, err := s.List(s.Context(), "ours", span)
			s.must(err)
		}
		s.Close() // at which the server counts what it has read
		d.await(admin, fmt.Sprint(read, " - ", first, " BETWEEN 300 AND 1000"))
	}
}

// BenchmarkListing times one page as each store grows.
func BenchmarkListing(b *testing.B) {
	timePages := func(name string, s jobStore) {
		for kind, span := range pagesToTime() {
			if s.cfg.File != "" {
				span.After.Ended = 0
			}
			b.Run(name+"/"+kind, func(b *testing.B) {
				for b.Loop() {
					page, err := s.List(s.Context(), "ours", span)
					if s.must(err); len(page.Jobs) != span.Limit && kind != "no-jobs" {
						b.Fatalf("it has %d jobs", len(page.Jobs))
					}
				}
			})
		}
	}
	d := startCheckedPostgres(b)
	server, file, sizes := d.makeStore(postgresPort), makeFileStore(b), []int{0, 20_000, 200_000, 2_000_000}
	for i, size := range sizes[1:] {
		d.addEnded(sizes[i], size)
		timePages(fmt.Sprint("postgres/", size), server)
		for from := sizes[i]; from < size; from += 1000 {
			writes := make([]store.Write, 1000)
			for k := range writes {
				writes[k] = offer(fmt.Sprint("job-", from+k), "", "id", "end")
				writes[k].Next.Path = fmt.Sprint((from+k)/20000*100 + k%100)
			}
			_, err := file.Swap(b.Context(), "ours", writes)
			file.must(err)
		}
		timePages(fmt.Sprint("file/", size), file)
	}
}

func TestAnAuditorChecksAGatewaysListAsTheManualSays(t *testing.T) {
	t.Parallel()
	const token = "5d0c9e41b7a3f2868e1c4b09d3a7f526"
	tokens := shell{T: t, dir: t.TempDir()}.write("auditor.tokens", token)
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true, Coordinator: func(_ *dev.Node, cfg *config.Coordinator) {
		cfg.Gateways = []config.Gateway{{Client: cfg.Client, TokenFile: tokens, Tenant: config.Tenant{Namespace: cfg.Namespace, ReadOnly: true}}}
	}}})
	c, key, path := cluster.Client(), cluster.Keys[0], "42"
	jobs, began := c.GatewayJobs(""), time.Now().Add(-time.Minute)
	for _, job := range []client.Job{{ID: "=payout 1", Key: key.ID, Path: &path}, {ID: "payout-2", Key: key.ID}, {ID: "payout-3", Key: cluster.Keys[1].ID}} {
		job.Message = []byte(job.ID)
		_, err := jobs.Sign(t.Context(), job)
		cluster.Must(err)
	}
	_, err := jobs.Cancel(t.Context(), client.Job{ID: "unwanted", Key: key.ID})
	cluster.Must(err)
	unlisted, err := c.NewRequestID(t.Context(), "behind-the-store")
	cluster.Must(err)
	_, err = c.Sign(t.Context(), unlisted, key.ID, []byte("theft"))
	cluster.Must(err)
	ended := time.Now().Add(time.Millisecond)

	s := newShell(t, cluster)
	manifest, err := os.ReadFile(cluster.ManifestPath())
	cluster.Must(err)
	s.write("manifest.toml", string(manifest))
	s.env = append(s.env, "ONCESIG_TOKEN="+token, "SINCE="+began.Format(time.RFC3339Nano), "UNTIL="+ended.Format(time.RFC3339Nano),
		"CLIENT="+cluster.Cluster.Client.ID().String())
	bin := t.TempDir()
	cluster.Must(os.Symlink(testcluster.Binary(t), bin+"/oncesig"))
	sh := func(script string) (string, error) {
		return s.try("", "bash", "-euo", "pipefail", "-c", `cd "$0"; PATH=$1:$PATH; `+script, s.dir, bin)
	}
	want := func(script, want string) {
		t.Helper()
		if got, err := sh(script); strings.TrimSpace(got) != want || err != nil {
			t.Errorf("%s\nprinted %q, and not %q: %v", script, got, want, err)
		}
	}
	want("oncesig jobs list --key key-1 --format csv | cut -d, -f2,3", "outcome,job\nsigned,'=payout 1\nsigned,payout-2\nnever_signed,unwanted")
	want("oncesig jobs list --key key-1 --path 42 --format csv | cut -d, -f3", "job\n'=payout 1")
	want("! oncesig sign --key key-1 --job more -m more 2>err && grep -o 'may only read' err", "may only read")

	steps := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(s.manual("operate/audit.md#check-a-gateways-list"))[1]
	cluster.Await(func() error {
		for _, n := range cluster.Parties {
			if _, err := cluster.Run("audit", "export", "--config", n.Config, "--dir", s.dir+"/exports/"+n.Name); err != nil {
				return err
			}
		}
		got, err := sh(steps)
		if lines := strings.Split(strings.TrimSpace(got), "\n"); err != nil || len(lines) != 1 || !strings.HasPrefix(got, "\t"+string(unlisted)) {
			return fmt.Errorf("the steps printed %q: %w", got, err)
		}
		return nil
	})
	child, err := client.Ed25519.Derive(key.ID, path)
	cluster.Must(err)
	s.needPackages("../chains")
	address := s.run("", "node", "-p", `new (require("../chains/node_modules/@solana/web3.js").PublicKey)(Buffer.from(process.argv[1], "hex")).toBase58()`, child.String())
	const find = "oncesig audit find --manifest manifest.toml --format json exports "
	for flags, paths := range map[string][]string{"--job '=payout 1'": {path}, "--address " + strings.TrimSpace(address): {path}, "--label key-1": {path, "", ""}} {
		want(find+flags+" | jq -sj 'map(.path) | join(\",\")'", strings.Join(paths, ","))
	}
	want("! "+find+"--job unwanted 2>err && grep -o 'by its message' err", "by its message")
}
