package audit_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	parent = ident.Key(cluster.Manifest.Party(1).Identity)
	child  = must(service.SigningKey(frost.FROST3, parent, "deposits/7"))
)

// expectRows compares some columns of what a search finds, in any order.
func (w *world) expectRows(q rows.Query, paths []string, columns string, want ...string) {
	w.Helper()
	found, _, err := audit.Find(w.Context(), cluster.Manifest, paths, q)
	table := must(found, err).Table()
	var got []string
	for i := range table.Len {
		var cells []string
		for column := range strings.FieldsSeq(columns) {
			cells = append(cells, fmt.Sprint(table.Row(i)[slices.Index(table.Columns, column)]))
		}
		got = append(got, strings.ReplaceAll(strings.Join(cells, " "), ident.RequestID{}.String(), ""))
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		w.Errorf("got %q, want %q", got, want)
	}
}

func one(name string, change func(*journal.Item)) spend {
	return spend{names: []string{name}, edit: func(_ ident.Party, e *journal.Entry) { change(&e.Items[0]) }}
}

func TestFindMatchesByEachField(t *testing.T) {
	w := newWorld(t)
	client := ident.Client{9}
	hash := ident.Digest{5}
	w.sign(one("plain", func(it *journal.Item) { it.Key = parent }))
	w.sign(one("by-client", func(it *journal.Item) { it.Client = client }))
	w.sign(one("by-message", func(it *journal.Item) { it.MessageHash = hash }))
	for _, path := range []string{"deposits/7", "deposits/8"} {
		w.sign(one(path, func(it *journal.Item) {
			it.Key = parent
			it.Path = path
		}))
	}
	for _, w.compress = range []bool{false, true} {
		paths := w.exportAll()
		w.expectRows(rows.Query{Key: &parent}, paths, "request_id", "deposits/7", "deposits/8", "plain")
		w.expectRows(rows.Query{Key: &child}, paths, "path address state signers", fmt.Sprint("deposits/7 ", child, " signed {1,2,3,4}"))
		w.expectRows(rows.Query{Key: &parent, Path: "deposits/8"}, paths, "request_id", "deposits/8")
		w.expectRows(rows.Query{Client: &client}, paths, "request_id", "by-client")
		w.expectRows(rows.Query{MessageHash: &hash}, paths, "request_id", "by-message")
		w.expectRows(rows.Query{RequestID: &ident.RequestID{Name: "plain"}}, paths, "key", parent.String())
		w.expectRows(rows.Query{Client: &client, Key: &parent}, paths, "request_id")
	}
}

func TestFindMatchesASpanOfTime(t *testing.T) {
	w := newWorld(t)
	w.sign(spend{names: []string{"a"}})
	paths := []string{w.export(1, "")}
	found, _, err := audit.Find(t.Context(), cluster.Manifest, paths, rows.Query{})
	at := must(time.Parse(rows.TimeLayout, must(found, err).Table().Row(0)[0].(string)))
	next := at.Add(time.Millisecond)
	w.expectRows(rows.Query{Since: at, Until: next}, paths, "request_id", "a")
	w.expectRows(rows.Query{Until: at}, paths, "request_id")
	w.expectRows(rows.Query{Since: next}, paths, "request_id")
}

func TestFindGivesEachSignatureOneRowAndSaysHowSureItIs(t *testing.T) {
	w := newWorld(t)
	w.sign(spend{names: []string{"hedged", "crashed"}, crash: true})
	w.sign(spend{names: []string{"hedged"}, signers: []ident.Party{4, 5, 6, 7}})

	// These claims are in one export and their releases in the next. Party 1 denies a share that the others released.
	signers := ident.Cluster{Parties: 4}.Everyone()
	items := []journal.Item{{Subject: wire.Subject{Name: "refused"}, Admitted: true}, {Subject: wire.Subject{Name: "denied"}, Admitted: true}}
	var paths []string
	for p := range signers.All() {
		party := w.parties[p]
		party.journal.Append(&journal.Entry{Claim: ident.Digest{99}, Signers: signers, Nonces: ident.Span{Block: ident.Block{Party: p}}, Items: items}, func(uint64, error) {})
		party.host.Run()
		before := w.export(p, "")
		released := wire.NewBits(len(items))
		if p != 1 {
			released.Set(1)
		}
		party.journal.Released(ident.Digest{99}, released)
		party.host.Advance(time.Second)
		paths = append(paths, w.export(p, before), before, before)
	}
	const columns = "request_id state signers released"
	w.expectRows(rows.Query{}, paths, columns, "crashed possible {1,2,3,4} {}", "denied possible {1,2,3,4} {2,3,4}", "hedged possible {4,5,6,7} {4}")
	paths = append(paths, w.export(5, ""), w.export(6, ""), w.export(7, ""))
	w.expectRows(rows.Query{}, paths, columns, "crashed possible {1,2,3,4} {}", "denied possible {1,2,3,4} {2,3,4}", "hedged signed {4,5,6,7} {4,5,6,7}")
}

func TestFindSaysWhatItCouldNotSearch(t *testing.T) {
	w := newWorld(t)
	series := []string{""}
	for range 3 {
		w.sign(spend{})
		series = append(series, w.export(1, series[len(series)-1]))
	}
	others := w.exportAll()[1:6]
	successor := must(cluster.Succeed(rand.NewChaCha8([32]byte{}), 2, 3, cluster.Manifest.Cluster().Everyone())).Manifest
	if found, _, err := audit.Find(t.Context(), successor, others, rows.Query{}); err != nil || found.Table().Len != 9 {
		t.Errorf("with a successor's manifest: %v", err)
	}
	for want, own := range map[string][]string{"no-export:7": series[1:], "gap:1 no-export:7": {series[1], series[3]}} {
		_, notes, err := audit.Find(t.Context(), cluster.Manifest, slices.Concat(own, others), rows.Query{})
		var got []string
		for _, note := range must(notes, err) {
			got = append(got, fmt.Sprintf("%s:%d", note.Kind, note.Party))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("got %q, want %s", got, want)
		}
	}
	if _, _, err := audit.Find(t.Context(), cluster.Manifest, others, rows.Query{Limit: 8}); !errors.Is(err, rows.ErrTooMany) {
		t.Errorf("past the limit: %v", err)
	}
	forged := w.file(bytes.Replace(must(os.ReadFile(series[1])), []byte(".a1"), []byte(".x1"), 1))
	if found, _, err := audit.Find(t.Context(), cluster.Manifest, append(others, forged), rows.Query{}); found != nil || !errors.Is(err, files.ErrBadExport) {
		t.Errorf("with a forged export: %v", err)
	}
}

func TestEventsAreChainedAndJoinedAcrossParties(t *testing.T) {
	w := newWorld(t)
	owner := ident.Client{3}
	escaped := strings.Repeat("<", ident.MaxName)
	made := event.Event{Kind: event.Create, Group: "g", Keys: slices.Repeat([]event.Key{{Label: escaped, Path: escaped}}, 900)} // more than one group takes
	made.Keys[899] = event.Key{ID: parent, Label: "é"}
	frozen := event.Event{Kind: event.Freeze, Client: owner, Keys: []event.Key{{ID: parent, Path: "deposits/7"}, {ID: parent, Path: "other"}}}
	disabled := event.Event{Kind: event.Policy, Keys: []event.Key{{ID: child}}, Text: "x" + strings.Repeat("é", 1<<14) + "\xff"}
	for _, p := range []ident.Party{2, 5} {
		done := 0
		w.parties[p].journal.Together(func() {
			w.parties[p].journal.Record(func(err error) { done += must(1, err) }, made, frozen, disabled)
			w.parties[p].journal.Handover(ident.ClusterID{1}, func(err error) { done += must(1, err) })
		})
		w.parties[p].host.Run()
		if done != 2 {
			t.Fatal("the events are not durable")
		}
		w.start(p, w.parties[p].dir)
	}
	w.sign(spend{})
	for _, w.compress = range []bool{false, true} {
		paths := w.exportAll()
		if report := must(audit.Verify(t.Context(), cluster.Manifest, paths)); len(report.Findings)+len(report.Unproven) > 0 {
			t.Errorf("got %+v", report)
		}
		const columns = "event label path parties"
		w.expectRows(rows.Query{Events: true, Key: &parent, Path: "deposits/7"}, paths, columns,
			"create é  {2,5}", "freeze  deposits/7 {2,5}", "handover   {2,5}", "policy   {2,5}")
		w.expectRows(rows.Query{Events: true, Key: &child}, paths, "event", "freeze", "handover", "policy")
		w.expectRows(rows.Query{Events: true, Client: &owner}, paths, "path", "deposits/7", "other")
	}
}

func TestNoClientsTextSteersATerminalOrASpreadsheet(t *testing.T) {
	const hostile = "=1,\"\x1b[2J\n"
	table := rows.Table{Columns: []string{"path", "label", "signers"}, Len: 1, Row: func(int) []any { return []any{hostile, "", ident.PartySet(0).With(1).With(3)} }}
	write := func(format string) *bytes.Buffer {
		out := new(bytes.Buffer)
		return must(out, rows.Formats[format](table, out))
	}
	quoted := fmt.Sprintf("%q", hostile)
	if got := strings.Fields(write("table").String()); !slices.Equal(got, []string{"PATH", "LABEL", "SIGNERS", quoted, "-", "{1,3}"}) {
		t.Errorf("the table has %q", got)
	}
	if got := must(csv.NewReader(write("csv")).ReadAll()); !slices.Equal(got[1], []string{"'" + quoted, "", "{1,3}"}) {
		t.Errorf("the CSV has %q", got)
	}
	var got struct {
		Path    string
		Signers []int
	}
	if json.Unmarshal(write("json").Bytes(), &got) != nil || got.Path != hostile || !slices.Equal(got.Signers, []int{1, 3}) {
		t.Errorf("the JSON has %+v", got)
	}
}

// BenchmarkFind searches the compressed exports of 100,000 signatures, each by another child.
func BenchmarkFind(b *testing.B) {
	w := newWorld(b)
	w.compress = true
	for batch := range 500 {
		s := spend{edit: func(_ ident.Party, e *journal.Entry) {
			for i := range e.Items {
				e.Items[i].Key = parent
				e.Items[i].Path = e.Items[i].Name
			}
		}}
		for i := range 200 {
			s.names = append(s.names, fmt.Sprint("deposits/", batch*200+i))
		}
		w.sign(s)
	}
	paths := w.exportAll()
	for name, q := range map[string]rows.Query{"message": {MessageHash: &ident.Digest{1}}, "address": {Key: &child}, "all": {}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				found, _, err := audit.Find(b.Context(), cluster.Manifest, paths, q)
				must(0, rows.Formats["csv"](must(found, err).Table(), new(bytes.Buffer)))
			}
		})
	}
}

func TestEachExportIsCheckedByTheEpochOfItsCell(t *testing.T) {
	w := newWorld(t)
	w.sign(spend{})
	successor := must(cluster.Succeed(rand.NewChaCha8([32]byte{}), 2, 3, cluster.Manifest.Cluster().Everyone())).Manifest
	exports := w.exportAll()
	if report := must(audit.Verify(t.Context(), successor, exports)); len(report.Findings) > 0 || len(report.Parties) != 7 {
		t.Errorf("a successor's manifest covers %d parties, and finds %v", len(report.Parties), report.Findings)
	}
	if _, err := audit.Print(t.Context(), io.Discard, successor, exports); err != nil {
		t.Errorf("printing with a successor's manifest: %v", err)
	}
	if _, err := audit.ReadCursor(bytes.NewReader(must(os.ReadFile(exports[0]))), successor); !errors.Is(err, audit.ErrOtherCluster) {
		t.Errorf("a new party goes on from an old one's export: %v", err)
	}

	var posing bytes.Buffer
	must(audit.Export(t.Context(), &posing, audit.Source{Secret: cluster.Parties[0], Cell: successor.FirstCell, DataDir: w.parties[6].dir}, audit.Options{}))
	if _, _, err := audit.Find(t.Context(), successor, []string{w.file(posing.Bytes())}, rows.Query{}); !errors.Is(err, audit.ErrOtherCluster) {
		t.Errorf("an old secret stands in for a party of the new cell: %v", err)
	}

	w.sign(spend{block: 7})
	w.sign(spend{block: 7, message: 1})
	if report := must(audit.Verify(t.Context(), successor, w.exportAll())); count(report.Findings, verdict.RepeatedNonce) == 0 {
		t.Errorf("the old epoch's repeated nonces gave %v", report.Findings)
	}
}

func TestARowHasTheTimeOfTheAttemptThatSigned(t *testing.T) {
	w := newWorld(t)
	for p := range (ident.Cluster{Parties: 4}).Everyone().All() {
		refused := &journal.Entry{Claim: ident.Digest{99}, Signers: 0b1111, Nonces: ident.Span{Block: ident.Block{Party: p}}, Items: []journal.Item{{Subject: wire.Subject{Name: "a"}}}}
		w.parties[p].journal.Append(refused, func(uint64, error) {})
		w.parties[p].host.Run()
	}
	time.Sleep(2 * time.Millisecond)
	thawed := time.Now().Truncate(time.Millisecond)
	w.sign(spend{names: []string{"a"}})
	paths := w.exportAll()
	w.expectRows(rows.Query{Until: thawed}, paths, "state")
	found, _, err := audit.Find(t.Context(), cluster.Manifest, paths, rows.Query{})
	if row := must(found, err).Table().Row(0); must(time.Parse(rows.TimeLayout, row[0].(string))).Before(thawed) {
		t.Errorf("it was signed after %v, and its row is %v", thawed, row)
	}
}
