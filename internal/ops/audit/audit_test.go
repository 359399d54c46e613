package audit_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var cluster = fixture.Seeded(1)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// party is a real journal on a real directory, told what to record.
type party struct {
	number  ident.Party
	dir     string
	disk    *disk.Dir
	host    *hosttest.Host
	journal *journal.Journal
}

type world struct {
	testing.TB
	parties  map[ident.Party]*party
	runs     byte
	claims   uint32
	compress bool
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, parties: map[ident.Party]*party{}}
	for p := range cluster.Manifest.Cluster().Everyone().All() {
		w.start(p, t.TempDir())
	}
	return w
}

// start kills party p, if it runs, and starts it on dir.
func (w *world) start(p ident.Party, dir string) {
	if old := w.parties[p]; old != nil {
		old.disk.Close()
	}
	w.runs++
	n := &party{number: p, dir: dir, disk: must(disk.Open(dir)), host: hosttest.New(0)}
	box := seal.NewBox(cluster.Parties[p-1].Sealing(), p, 0)
	n.journal = journal.Open(n.host, wal.Open(n.host, n.disk, box), box, ident.Peer{Party: p, Incarnation: ident.Incarnation{w.runs}}, 1<<30)
	must(0, os.MkdirAll(filepath.Join(dir, journal.Dir), 0o700)) // as a party that starts does
	w.parties[p] = n
	w.Cleanup(func() { n.disk.Close() })
}

func (w *world) snapshot(p ident.Party) string {
	dir := w.TempDir()
	if err := os.CopyFS(dir, os.DirFS(w.parties[p].dir)); err != nil {
		w.Fatal(err)
	}
	return dir
}

type spend struct {
	signers  []ident.Party // 1 to 4 unless set
	names    []string      // three new ones unless set
	message  byte
	block    uint32 // a new one unless set
	offset   uint32
	crash    bool        // the signers die before they record the release
	unsynced ident.Party // this signer's receipt has no length
	edit     func(p ident.Party, e *journal.Entry)
}

func (w *world) sign(s spend) {
	w.claims++
	if s.signers == nil {
		s.signers = []ident.Party{1, 2, 3, 4}
	}
	if s.names == nil {
		s.names = []string{fmt.Sprint("a", w.claims), fmt.Sprint("b", w.claims), fmt.Sprint("c", w.claims)}
	}
	if s.block == 0 {
		s.block = 1000 + w.claims
	}
	digest, released := ident.Digest{byte(w.claims), byte(w.claims >> 8)}, wire.NewBits(len(s.names))
	var lengths []uint64
	for _, p := range s.signers {
		e := &journal.Entry{Claim: digest, Nonces: ident.Span{Block: ident.Block{Party: p, Index: s.block}, Offset: s.offset, Count: uint32(len(s.names))}}
		for _, q := range s.signers {
			e.Signers, e.Blocks = e.Signers.With(q), append(e.Blocks, ident.Block{Party: q, Index: s.block})
		}
		for i, name := range s.names {
			e.Items = append(e.Items, journal.Item{Subject: wire.Subject{Name: name}, MessageHash: ident.Digest{s.message}, Admitted: true})
			released.Set(i)
		}
		if s.edit != nil {
			s.edit(p, e)
		}
		w.parties[p].journal.Append(e, func(length uint64, err error) { lengths = append(lengths, must(length, err)) })
		if w.parties[p].host.Run(); p == s.unsynced {
			lengths[len(lengths)-1] = 0
		}
	}
	for _, p := range s.signers {
		if s.crash {
			w.start(p, w.parties[p].dir)
			continue
		}
		w.parties[p].journal.Released(digest, released, lengths...)
		w.parties[p].host.Advance(time.Second)
	}
}

func (w *world) export(p ident.Party, after string) string {
	var cursor *audit.Cursor
	if after != "" {
		cursor = must(audit.ReadCursor(bytes.NewReader(must(os.ReadFile(after))), cluster.Manifest))
	}
	var out bytes.Buffer
	must(audit.Export(w.Context(), &out, audit.Source{Secret: cluster.Parties[p-1], DataDir: w.parties[p].dir}, audit.Options{After: cursor, Compress: w.compress}))
	return w.file(out.Bytes())
}

func (w *world) file(content []byte) string {
	path := filepath.Join(w.TempDir(), "export.jsonl")
	return must(path, os.WriteFile(path, content, 0o600))
}

func (w *world) exportAll() (paths []string) {
	for p := range ident.Party(7) {
		paths = append(paths, w.export(p+1, ""))
	}
	return paths
}

// expect compares the report with a list such as "branched:1 ?gap:2", where a
// question mark means unproven.
func (w *world) expect(want string, paths ...string) string {
	w.Helper()
	report := must(audit.Verify(w.Context(), cluster.Manifest, paths))
	if spilt := must(audit.Verifier{SortMemory: 256}.Verify(w.Context(), cluster.Manifest, paths)); !reflect.DeepEqual(spilt, report) {
		w.Fatalf("with little memory it reports %+v, and otherwise %+v", spilt, report)
	}
	var got []string
	for _, n := range report.Findings {
		got = append(got, fmt.Sprintf("%s:%d", n.Kind, n.Party))
	}
	for _, n := range report.Unproven {
		got = append(got, fmt.Sprintf("?%s:%d", n.Kind, n.Party))
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || strings.Join(got, " ") != want {
		w.Fatalf("got %q, want %q\n%s", strings.Join(got, " "), want, &text)
	}
	return text.String()
}

func contains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("no %q in:\n%s", part, text)
		}
	}
}

func TestCrashesHedgesAndOverlappingExportsAreNoFinding(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"hedged"}})
	early := w.exportAll()
	w.sign(spend{names: []string{"hedged"}, signers: []ident.Party{4, 5, 6, 7}})
	w.sign(spend{crash: true})
	// One seat admitted a second message for the name; the others did not.
	w.sign(spend{names: []string{"hedged"}, message: 2, crash: true, edit: func(p ident.Party, e *journal.Entry) { e.Items[0].Admitted = p == 1 }})
	torn := journal.Segment{}.Name()
	must(0, w.parties[5].disk.Append(torn, must(w.parties[5].disk.Read(torn))[:40], false))
	w.start(5, w.parties[5].dir)
	w.sign(spend{signers: []ident.Party{1, 5, 6, 7}})
	all := w.exportAll()
	contains(t, w.expect("", append(all, early...)...), "party 1: 2 exports, 4 claims, 4 shares released, 4 unrecorded")
	contains(t, string(must(os.ReadFile(all[1]))), `"share":"released"`, `"share":"unrecorded"`, `"share":"withheld"`, `"signers":"{1,2,3,4}"`, `/1001/0"`)
}

func TestIncrementalExports(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	chain := []string{w.export(1, "")}
	for range 3 {
		w.sign(spend{})
		w.start(1, w.parties[1].dir)
		w.sign(spend{})
		chain = append(chain, w.export(1, chain[len(chain)-1]))
	}
	chain = append(chain, w.export(1, chain[3]))
	if n := bytes.Count(must(os.ReadFile(chain[3])), []byte(`{"request"`)); n != 6 {
		t.Fatalf("an incremental export has %d requests, want 6", n)
	}
	others := w.exportAll()[1:]
	w.expect("", append(others, chain...)...)
	w.expect("?gap:1 ?unseen-claim:1", append(others, chain[3], chain[1])...)
	w.expect("?unseen-claim:1", append(others, chain[1])...)
	w.expect("?no-export:1", others...)
}

func TestDamageIsAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for range 5 {
		w.sign(spend{})
	}
	name := journal.Segment{}.Name()
	data := must(w.parties[2].disk.Read(name))
	data[len(bytes.TrimRight(data, "\x00"))/2] ^= 1
	must(0, w.parties[2].disk.Replace(name, data))
	w.expect("?gap:2 ?unseen-claim:2", w.exportAll()...)
}

func TestRollbackOfAllSeven(t *testing.T) {
	t.Parallel()
	synctest.Test(t, rollBackAllSeven)
}

func rollBackAllSeven(t *testing.T) {
	w := newWorld(t)
	both := func() { w.sign(spend{}); w.sign(spend{signers: []ident.Party{4, 5, 6, 7}}) }
	both()
	var old []string
	for p := range ident.Party(7) {
		old = append(old, w.snapshot(p+1))
	}
	both()
	before := w.exportAll()
	time.Sleep(time.Second)
	for p := range ident.Party(7) {
		w.start(p+1, old[p])
	}
	each := func(kind string) string {
		return fmt.Sprintf("%[1]s:1 %[1]s:2 %[1]s:3 %[1]s:4 %[1]s:5 %[1]s:6 %[1]s:7", kind)
	}
	w.expect(each("rolled-back"), append(w.exportAll(), before...)...)
	w.expect("rolled-back:1", append(w.exportAll()[1:], w.export(1, before[0]))...)
	both()
	both()
	w.expect("", w.exportAll()...) // which is why an auditor keeps earlier exports
	var after []string
	for p := range ident.Party(7) {
		after = append(after, w.export(p+1, before[p]))
	}
	var uncovered strings.Builder // that second, once for each pair
	for p := 1; p < 7; p++ {
		uncovered.WriteString(strings.Repeat(fmt.Sprint(" ?uncovered:", p), 7-p))
	}
	w.expect(each("branched")+uncovered.String(), append(after, before...)...)
}

func TestCoSignersCatchOneRollback(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(w *world) string{
		"restored": func(w *world) string { return w.snapshot(3) },
		"wiped":    func(w *world) string { return w.TempDir() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sign(spend{signers: []ident.Party{3, 5, 6, 7}, crash: true})
			old := restore(w)
			w.sign(spend{})
			w.start(3, old)
			w.expect("?unseen-claim:3", w.exportAll()...)
			w.sign(spend{})
			w.sign(spend{})
			w.expect("disowned-claim:3", w.exportAll()...)
		})
	}
}

func TestRepeatedNonce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	clone := w.snapshot(1)
	w.sign(spend{block: 7, names: []string{"x", "y"}})
	first := w.export(1, "")
	w.start(1, clone)
	w.sign(spend{block: 7, offset: 1, names: []string{"z", "zz"}, signers: []ident.Party{1, 5, 6, 7}})
	w.sign(spend{block: 7, offset: 3, signers: []ident.Party{1, 5, 6, 7}})
	contains(t, w.expect("branched:1 repeated-nonce:1", append(w.exportAll(), first)...), "/7/1 went to", `.y"`, `.z"`)

	w = newWorld(t)
	w.sign(spend{block: 7, names: []string{"x"}, crash: true})
	w.sign(spend{block: 7, names: []string{"y"}, signers: []ident.Party{4, 5, 6, 7}})
	w.expect("?claimed-twice:4", w.exportAll()...)
}

func TestOneIDWithTwoMessages(t *testing.T) {
	t.Parallel()
	for _, crash := range []bool{false, true} {
		w := newWorld(t)
		w.sign(spend{names: []string{"pay"}, message: 1})
		w.sign(spend{names: []string{"other", "pay"}, message: 2, signers: []ident.Party{4, 5, 6, 7}, crash: crash})
		contains(t, w.expect("two-messages:0", w.exportAll()...), `.pay"`, "hash 0100", "hash 0200")
	}
}

func TestSignersWhoseRecordsDiffer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{edit: func(p ident.Party, e *journal.Entry) { e.Items[0].Client[0] = byte(p / 4) }})
	w.expect("records-differ:4", w.exportAll()...)
}

func TestNamesStayText(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	names := []string{"\"},\n{\"end\":{}}", "\x1b[2J", "\xff\xfe", "", "=cmd|<b>\u2028\u202e ", strings.Repeat("<", ident.MaxName)}
	w.sign(spend{names: names})
	w.sign(spend{names: names, message: 1})
	paths := w.exportAll()
	report, export := w.expect(strings.TrimSpace(strings.Repeat("two-messages:0 ", len(names))), paths...), string(must(os.ReadFile(paths[0])))
	if strings.ContainsAny(report, "\x1b\u2028\u202e") || strings.ContainsAny(export, "\x1b\u2028<") || strings.Count(export, "\n") != 23 {
		t.Fatalf("a name escaped its field:\n%s\n%s", report, export)
	}
}

func TestAChangedExportIsAFinding(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"pay"}})
	paths := w.exportAll()
	good := must(os.ReadFile(paths[0]))
	lines := bytes.SplitAfter(good, []byte("\n"))
	lines = lines[:len(lines)-1]
	bad := [][]byte{nil, slices.Concat(good, good), bytes.Repeat([]byte("x"), 10_000), bytes.Replace(good, []byte(`"party":1`), []byte(`"party":2`), 1)}
	for i := range lines {
		bad = append(bad, slices.Concat(lines[:i]...), slices.Concat(slices.Concat(lines[:i], lines[i+1:])...))
	}
	for i := 0; i < len(good)-len(lines[len(lines)-1]); i += 7 {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped)
	}
	for _, content := range bad {
		w.expect("bad-export:0 ?no-export:1", append(paths[1:], w.file(content))...)
	}
	windows := append([]byte("\ufeff"), bytes.ReplaceAll(good, []byte("\n"), []byte("\r\n"))...)
	w.expect("", append(paths[1:], w.file(append(windows, "\r\n"...)))...)
	if _, err := audit.ReadCursor(bytes.NewReader(good), fixture.Seeded(2).Manifest); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Fatalf("under another manifest: %v", err)
	}
}

func FuzzRead(f *testing.F) {
	w := newWorld(f)
	w.sign(spend{names: []string{"pay", "\xff"}})
	good := must(os.ReadFile(w.export(1, "")))
	f.Add(good)
	w.compress = true
	f.Add(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(w.export(1, "")))))))))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Each fuzzing process makes an export of its own, so only the body is known.
		var lines bytes.Buffer
		if _, err := audit.Print(t.Context(), &lines, cluster.Manifest, []string{(&world{TB: t}).file(data)}); err == nil && !bytes.Contains(lines.Bytes(), []byte(`.pay","key"`)) {
			t.Fatal("accepted a forgery")
		}
	})
}

// BenchmarkAudit exports and verifies 100,000 signatures by four parties, in claims of 50.
func BenchmarkAudit(b *testing.B) {
	const signatures = 100_000
	w := newWorld(b)
	w.compress = true
	for i := 0; i < signatures; i += 50 {
		var names []string
		for k := range 50 {
			names = append(names, fmt.Sprintf("payment-%012d", i+k))
		}
		w.sign(spend{names: names})
	}
	paths := w.exportAll()
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			w.export(1, "")
		}
		b.ReportMetric(float64(must(os.Stat(paths[0])).Size())/signatures, "B/share")
		b.ReportMetric(float64(w.parties[1].journal.Bytes())/signatures, "journal-B/share")
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			if report := must(audit.Verify(b.Context(), cluster.Manifest, paths)); len(report.Findings)+len(report.Unproven) > 0 {
				b.Fatal(report)
			}
		}
	})
}
