package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var exportedKeys = flag.Int("export-keys", 5, "how many keys TestExportedKeysSignElsewhere exports")

// exporter runs the steps of an export to 2-of-3 receivers.
type exporter struct {
	*cluster
	dir, folder, order string
}

func (x *exporter) file(parts ...any) string { return filepath.Join(x.dir, fmt.Sprint(parts...)) }

// step fails the test unless the command ends as wanted, and prints the text.
func (x *exporter) step(succeeds bool, text, verb string, flags ...string) {
	x.t.Helper()
	began := time.Now()
	out, err := x.Run(append([]string{"keys", "export", verb, "--order", x.order, x.folder}, flags...)...)
	if (err == nil) != succeeds || !strings.Contains(out, text) {
		x.t.Fatalf("%s: want success %t and %q, got %v:\n%s", verb, succeeds, text, err, out)
	}
	x.t.Logf("%s: %v", verb, time.Since(began).Round(time.Millisecond))
}

func (x *exporter) operator(p ident.Party, flags ...string) []string {
	return append(flags, "--manifest", x.ManifestPath(), "--admin-key", x.AdminPath(p))
}

func (x *exporter) draft() {
	list, err := x.Run("keys", "list", "--group", "tenant")
	x.Must(err)
	x.Must(os.WriteFile(x.file("keys.tsv"), []byte(list), 0o600))
	args := []string{"keys", "export", "draft", "--manifest", x.ManifestPath(), "--keys", x.file("keys.tsv"), "--dealers", "2,3,5,7", "--threshold", "2", x.folder}
	for r := 3; r > 0; r-- {
		_, err := x.Run("party", "init", "--number", fmt.Sprint(r), "--dir", x.file(r))
		x.Must(err)
		args = append(args, x.file(r, "/party", r, ".card"))
	}
	id, err := x.Run(args...)
	x.Must(err)
	x.order = strings.TrimSpace(id)
}

func TestExportedKeysSignElsewhere(t *testing.T) {
	x := &exporter{cluster: start(t, testcluster.Options{}), dir: t.TempDir(), folder: t.TempDir()}
	labels := make([]string, *exportedKeys)
	for i := range labels {
		labels[i] = fmt.Sprintf("customer-%07d", i)
	}
	keys, err := x.api.CreateKeys(t.Context(), "tenant", labels, nil)
	x.Must(err)
	x.draft()
	for r := 1; r <= 3; r++ {
		x.step(true, `of group "tenant"`, "sign", "--admin-key", x.file(r, "/admin.key"), "--secret", x.file(r, "/party.secret"))
	}
	dealers := []ident.Party{2, 3, 5, 7}
	for _, p := range dealers {
		x.step(false, "the signature of party 7 is missing", "deal", "--config", x.Party(2).Config)
		flags := x.operator(p, "--secret", x.SecretPath(x.Party(int(p)).Peer))
		x.step(false, "--weaker 2-of-3", "sign", flags...)
		x.step(true, x.order, "sign", append(flags, "--weaker", "2-of-3")...)
	}
	others, err := os.ReadFile(filepath.Join(x.folder, "party2.signature"))
	x.Must(err)
	order, err := os.ReadFile(filepath.Join(x.folder, "order.toml"))
	x.Must(err)
	if oncall.Admin(x.Party(1).Admin).AnnounceExport(t.Context(), others, order) == nil {
		t.Error("a party recorded an export that its operator had not signed")
	}
	changed := strings.Replace(string(order), labels[0], "another", 1)
	if oncall.Admin(x.Party(2).Admin).AnnounceExport(t.Context(), others, []byte(changed)) == nil {
		t.Error("a party recorded other keys than its operator had signed for")
	}

	x.Kill(x.Party(7))
	x.step(false, "audit record", "deal", "--config", x.Party(7).Config)
	x.Start(x.Party(7))
	x.AwaitReady(x.Party(7))
	for _, p := range dealers {
		x.step(true, "dealt", "deal", "--config", x.Party(int(p)).Config)
	}
	x.checkRecorded()

	for r := 1; r <= 3; r++ {
		x.step(false, "the receipt of receiver 3 is missing", "finish", x.operator(1, "--policy", x.PolicyPath(1))...)
		x.step(true, "receipt", "receive", "--secret", x.file(r, "/party.secret"), "--out", x.file(r, "/shares"))
	}
	x.signs(keys[0])
	for p := ident.Party(3); p <= 6; p++ {
		x.step(true, "signed version 2", "finish", x.operator(p, "--policy", x.PolicyPath(p))...)
	}
	x.Await(func() error {
		if r := post(x.Coordinators[0].URL(), x.Token, keys[0].ID, "", "hello"); r.Code != client.ErrDenied {
			return fmt.Errorf("an exported key got %+v", r)
		}
		return nil
	})
	x.signs(x.Keys[0])
	x.checkNoWholeKey()
	t.Run("noble", func(t *testing.T) { signInNoble(t, keys, x.file("1/shares"), x.file("3/shares")) })
}

// checkRecorded kills party 2, so that only what it had synced is exported.
func (x *exporter) checkRecorded() {
	raised := func(a status.Alarm) bool { return a.Kind == status.Exporting && strings.Contains(a.Detail, x.order) }
	if !slices.ContainsFunc(x.Status(x.Party(2)).Alarms, raised) {
		x.t.Error("party 2 raised no alarm")
	}
	x.Kill(x.Party(2))
	_, err := x.Run("audit", "export", "--config", x.Party(2).Config, "--out", x.file("p2.audit"))
	x.Must(err)
	if out, _ := x.Run("audit", "verify", "--manifest", x.ManifestPath(), x.file("p2.audit")); !strings.Contains(out, x.order) || !strings.Contains(out, "No findings") {
		x.t.Errorf("the audit does not show the export:\n%s", out)
	}
	out, _ := x.Run("audit", "find", "--events", "--format", "csv", "--manifest", x.ManifestPath(), x.file("p2.audit"))
	if got := strings.Count(out, ",export,{2},,tenant,customer-"); got != *exportedKeys {
		x.t.Errorf("the audit names %d exported keys:\n%.2000s", got, out)
	}
}

// checkNoWholeKey works the keys out as two receivers could, and searches every file and log for them.
func (x *exporter) checkNoWholeKey() {
	whole := make([]curve.Scalar, *exportedKeys)
	for r := uint8(1); r <= 2; r++ {
		text, err := os.ReadFile(x.file(r, "/shares"))
		x.Must(err)
		shares, err := sharefile.Read(bytes.NewReader(text), len(whole))
		x.Must(err)
		weight := curve.Scalar(frost.Lagrange(ec.Ed25519, []uint8{1, 2}, r))
		for i := range whole {
			whole[i].MultiplyAdd(&weight, new(curve.Scalar(shares[i].Secret.Scalar(ec.Ed25519))), &whole[i])
		}
	}
	var secrets []leaks.Secret
	for i := range whole {
		secrets = append(secrets, leaks.Secret{Bytes: [32]byte(whole[i].Bytes())})
	}
	scanner, err := leaks.New(x.file("spool"))
	x.Must(err)
	x.Must(scanner.Learn(secrets))
	x.Kill(x.Nodes()...)
	x.Must(os.WriteFile(x.file("planted"), secrets[0].Bytes[:], 0o600))
	for _, dir := range []string{x.Dir, x.dir, x.folder} {
		x.Must(scanner.Disk(dir))
	}
	for r := 1; r <= 3; r++ {
		x.Must(scanner.Log(x.file(r, "/shares")))
	}
	if result := scanner.Result(); result.Found != 1 || !strings.Contains(result.Examples[0], "planted") {
		x.t.Errorf("want only the key that this test planted, got %+v", result)
	}
}

func signInNoble(t *testing.T, keys []client.Key, files ...string) {
	if _, err := os.Stat("../noble/node_modules"); err != nil {
		t.Skip("run `npm ci` in test/noble first")
	}
	cmd := exec.CommandContext(t.Context(), "node", append([]string{"../noble/exported.js", "moved"}, files...)...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	signatures := strings.Fields(string(out))
	if err != nil || len(signatures) != len(keys) {
		t.Fatalf("%d signatures: %v", len(signatures), err)
	}
	for i, key := range keys {
		if signature, _ := hex.DecodeString(signatures[i]); !ed25519.Verify(key.ID.PublicKey(), []byte("moved"), signature) {
			t.Errorf("%s does not sign in noble", key.Label)
		}
	}
}
