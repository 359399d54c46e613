package audit_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/series"
	"keelway.example/oncesig/internal/party/journal"
)

func gzipped(content []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(must(w.Write(content)), w.Close())
	return out.Bytes()
}

// body is an export's lines between its first and its end.
func body(lines []byte) []byte {
	_, rest, _ := bytes.Cut(lines, []byte("\n"))
	rest, _, _ = bytes.Cut(rest, []byte(`{"end":`))
	return rest
}

func TestACompressedExportSaysTheSame(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"pay", "\xff"}, block: 7, edit: func(_ ident.Party, e *journal.Entry) {
		e.Items[0].Path, e.Items[1].Stamp[0], e.Items[1].Client[0], e.Items[1].Key[0] = "customer/7", 1, 2, 3
	}})
	w.sign(spend{crash: true})
	plain := w.exportAll()
	w.compress = true
	packed := w.exportAll()
	var printed bytes.Buffer
	must(audit.Print(t.Context(), &printed, cluster.Manifest, packed[:1]))
	if want := body(must(os.ReadFile(plain[0]))); !bytes.Equal(body(printed.Bytes()), want) {
		t.Fatalf("printed\n%s\nwant\n%s", &printed, want)
	}
	contains(t, printed.String(), `"path":"customer/7"`, `{"party":4,"birth":`)
	w.expect("", slices.Concat(plain[:3], packed[2:], []string{w.file(gzipped(must(os.ReadFile(plain[1]))))})...)

	w.sign(spend{names: []string{"again"}, block: 7, signers: []ident.Party{1, 5, 6, 7}})
	contains(t, w.expect("repeated-nonce:1", append(w.exportAll()[1:], packed[0], w.export(1, packed[0]))...), `.pay"`, `.again"`, " group 0)")
}

func TestAChangedCompressedExportIsAFinding(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"pay"}})
	w.compress = true
	paths := w.exportAll()
	good := must(os.ReadFile(paths[0]))
	inner := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(good)))))
	bad := [][]byte{slices.Concat(good, good)}
	for i := 10; i < len(good); i += 11 { // gzip checks nothing in its first bytes
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped, good[:i])
	}
	for i := 0; i < bytes.Index(inner, []byte(`{"signature"`)); i += 3 {
		flipped := bytes.Clone(inner)
		flipped[i] ^= 1
		bad = append(bad, flipped, inner[:i])
	}
	for _, content := range bad {
		w.expect("bad-export:0 ?no-export:1", append(paths[1:], w.file(content))...)
	}
}

// The names are UUIDs, and the keys are 1,000, since the test has a sixtieth of the
// signatures that half a minute at the peak spreads over 60,000.
func TestWhatASignatureTakes(t *testing.T) {
	t.Parallel()
	const signatures, batch = 15_000, 50
	w, random := newWorld(t), rand.NewChaCha8([32]byte{})
	keys := make([]ident.Key, 1000)
	for i := range keys {
		must(random.Read(keys[i][:]))
	}
	for range signatures / batch {
		var items [batch]journal.Item
		var claim ident.Digest
		for i := range items {
			it := &items[i]
			must(random.Read(claim[:]))
			must(random.Read(it.MessageHash[:]))
			it.Name = fmt.Sprintf("%x-%x-%x-%x-%x", claim[:4], claim[4:6], claim[6:8], claim[8:10], claim[10:16])
			it.Key, it.Stamp[0], it.Client[0], it.Admitted = keys[random.Uint64()%1000], byte(i%2), 1, true
		}
		w.sign(spend{names: make([]string, batch), edit: func(_ ident.Party, e *journal.Entry) { e.Items = items[:] }})
	}
	w.compress = true
	paths := w.exportAll()
	var exported int64
	for _, path := range paths {
		exported += must(os.Stat(path)).Size()
	}
	contains(t, w.expect("", paths...), "15000 shares released")
	// A result takes under 100 of the 220 bytes that a signer may keep.
	stored := w.parties[1].journal.Bytes()
	if t.Logf("journal %d, exports %d", stored/signatures, exported/signatures); stored > 120*signatures || exported > 300*signatures {
		t.Fatal("too many bytes")
	}
}

func TestAnUnsyncedReceiptSupportsNoFinding(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{})
	durable := w.snapshot(3)
	w.sign(spend{block: 7, names: []string{"x"}, unsynced: 3})
	w.start(3, durable) // the power failed
	w.expect("", w.exportAll()...)
	w.sign(spend{})
	w.expect("", w.exportAll()...)

	w.sign(spend{block: 7, names: []string{"y"}, signers: []ident.Party{3, 5, 6, 7}})
	contains(t, w.expect("?co-signed-twice:3", w.exportAll()...), `.x"`, `.y"`)
}

func TestTheNumbersOfExportsAreOnlyTakenWhereTheyCanBeKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{})
	old := w.snapshot(1)
	w.sign(spend{})
	paths := w.exportAll()
	var out bytes.Buffer
	src := audit.Source{Secret: cluster.Parties[0], DataDir: old, Copy: true}
	must(0, series.Acknowledge(src, must(audit.Export(t.Context(), &out, src, audit.Options{})), os.DevNull, series.ByHand, true))
	if left, _ := filepath.Glob(filepath.Join(old, "*", "exported")); len(left) > 0 || len(must(os.ReadDir(old))) > 1 {
		t.Errorf("an export of a copy left %v", left)
	}
	w.expect("?shorter-export:1", append(paths, w.file(out.Bytes()))...)
}

func TestAHandoverIsReportedFromEitherForm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{})
	w.parties[2].journal.Handover(ident.ClusterID{0xab}, func(err error) { must(0, err) })
	w.parties[2].host.Run()
	w.start(2, w.parties[2].dir)
	w.sign(spend{})
	for _, w.compress = range []bool{false, true} {
		paths := w.exportAll()
		contains(t, w.expect("", paths...), "HANDOVER: cell 0 party 2 began to deal its shares of every key to epoch ab00")
		lines, _ := w.print(paths[1])
		contains(t, lines, `"hands_over_to":"ab00`)
	}
}
