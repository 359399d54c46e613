package callers

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/protocol/service"
)

// apiUser types client commands at a gateway.
type apiUser struct {
	*testing.T
	cluster *apitest.Cluster
	gateway *apitest.Coordinator
}

func newAPIUser(t *testing.T, edits ...func(*apiserver.Config)) apiUser {
	cluster := apitest.NewCluster(t)
	u := apiUser{t, cluster, cluster.Start(t, 1, edits...)}
	for _, name := range []string{"DEV", "CLIENT", "MANIFEST", "CA"} {
		t.Setenv("ONCESIG_"+name, "")
	}
	t.Setenv("ONCESIG_URL", u.gateway.URL)
	t.Setenv("ONCESIG_TOKEN", apitest.Token)
	t.Setenv("ONCESIG_TIMEOUT", "1m")
	return u
}

func (u apiUser) try(stdin string, args ...string) (stdout, stderr string, err error) {
	var out, log strings.Builder
	root := command.Root()
	root.SetArgs(args)
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&out)
	root.SetErr(&log)
	err = root.ExecuteContext(u.Context())
	return strings.TrimSpace(out.String()), log.String(), err
}

func (u apiUser) run(args ...string) string {
	u.Helper()
	out, _, err := u.try("", args...)
	if err != nil {
		u.Fatalf("%q: %v", args, err)
	}
	return out
}

func (u apiUser) fails(want string, args ...string) {
	u.Helper()
	if out, _, err := u.try("", args...); err == nil || !strings.Contains(err.Error(), want) || out != "" {
		u.Errorf("%.80q: want an error with %q, got %v and %q", args, want, err, out)
	}
}

func (u apiUser) file(name, content string) string {
	path := filepath.Join(u.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		u.Fatal(err)
	}
	return path
}

func TestSignLookupAndVerifyCommands(t *testing.T) {
	u := newAPIUser(t)
	key := strings.Fields(u.run("keys", "create", "treasury"))[0]
	id, raw := u.run("request-id", "job-1"), u.file("signature", "")
	signature := u.run("sign", "--key", "treasury", "--request-id", id, "-m", "pay 5", "--out", raw)
	piped, _, _ := u.try("pay 5", "sign", "--key", strings.ToUpper(key), "--request-id", id, "--in", "-")
	if piped != signature || u.run("lookup", id) != signature || !strings.Contains(u.run("lookup", id, "--json"), `"key":"`+key) {
		t.Errorf("one ID gave %q and %q", signature, piped)
	}
	if again := u.run("sign", "--key", key, "--request-id", id+"\r\n", "-m", "pay 5"); again != signature {
		t.Errorf("the ID with a line end gave %q", again)
	}
	u.fails("ends in a space", "sign", "--key", key, "--request-id", id+" ", "-m", "pay 5")
	u.fails("ends in a space", "cancel", id+" ", "--key", key, "-m", "pay 5")
	u.fails("ends in a space", "request-id", "job-1\u00a0")
	u.fails(`"--key" flag: it is empty`, "sign", "--key", "", "-m", "pay 5")
	u.fails("needs a new ID", "sign", "--key", key, "--request-id", id, "-m", "pay 6")
	u.fails(id, "sign", "--key", key, "--request-id", "job-1", "-m", "pay 5")
	u.fails(`"--request-id" flag: it is empty`, "sign", "--key", key, "--request-id", "", "-m", "pay 5")
	u.fails("belongs to no flag", "sign", "--key", key, "pay 5")
	u.fails("give the message", "sign", "--key", key)
	u.fails("at most 65536", "sign", "--key", key, "--in", u.file("big", strings.Repeat("x", client.MaxMessage+1)))
	u.fails("64 hex digits", "sign", "--key", key[1:], "-m", "")
	if _, log, err := u.try("", "sign", "--key", key, "-m", ""); err != nil || !strings.Contains(log, u.cluster.Stamp().String()) {
		t.Errorf("a new ID must be shown: %q, %v", log, err)
	}

	pem := u.file("key.pem", "\ufeff"+strings.ReplaceAll(u.run("keys", "show", key, "--pem"), "\n", "\r\n"))
	u.run("verify", "--key", "treasury", "--signature", signature, "-m", "pay 5")
	u.gateway.Kill()
	t.Setenv("ONCESIG_TIMEOUT", "50ms")
	bytes, _ := base64.StdEncoding.DecodeString(signature)
	for _, form := range []string{signature, raw, hex.EncodeToString(bytes), u.file("wrapped", signature[:76]+"\r\n"+signature[76:]+"\r\n")} {
		u.run("verify", "--key", pem, "--signature", form, "-m", "pay 5")
		u.fails("NOT valid", "verify", "--key", key, "--signature", form, "-m", "pay 6")
	}
	u.fails("64 bytes", "verify", "--key", key, "--signature", signature[4:], "-m", "pay 5")
	u.fails("not an Ed25519 public key", "verify", "--key", raw, "--signature", signature, "-m", "pay 5")
}

// forgetful makes keys, but loses the reply to all calls but the first.
type forgetful struct {
	service.Keys
	calls  atomic.Int64
	mended atomic.Bool
}

func (f *forgetful) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	keys, err := f.Keys.Create(ctx, r, a)
	if f.calls.Add(1) > 1 && !f.mended.Load() {
		return service.Created{}, errors.New("lost")
	}
	return keys, err
}

func TestTheTimeoutComesFromAFlagOrElseTheEnvironment(t *testing.T) {
	u := newAPIUser(t)
	for _, bad := range []string{"10", "0s"} {
		t.Setenv("ONCESIG_TIMEOUT", bad)
		u.fails("ONCESIG_TIMEOUT is", "request-id")
		u.run("request-id", "--timeout", "1m")
	}
	// A client connects as soon as it is made, so no timeout is too short for a gateway that answers.
	u.gateway.Kill()
	longer := client.DefaultTimeout + 500*time.Millisecond
	t.Setenv("ONCESIG_TIMEOUT", longer.String())
	began := time.Now()
	u.fails("retry", "request-id")
	if took := time.Since(began); took < longer { // which no slow machine can cause
		t.Errorf("it gave up after %v, want %v", took, longer)
	}
}

func TestKeysCreateResumesAndListPages(t *testing.T) {
	keys := &forgetful{}
	u := newAPIUser(t, func(cfg *apiserver.Config) { keys.Keys, cfg.Keys = cfg.Keys, keys })
	var labels strings.Builder
	for i := range 2100 {
		fmt.Fprintf(&labels, "c%04d\r\n", i)
	}
	file := u.file("labels", labels.String())
	u.fails("Run the same command again", "keys", "create", "--labels", file, "--timeout", "50ms")
	keys.mended.Store(true)
	made, bar, err := u.try("", "keys", "create", "--labels", file)
	if count, _ := u.cluster.Counts(); err != nil || count != 2100 || made != u.run("keys", "list") || !strings.Contains(bar, "2100/2100") {
		t.Fatalf("%d keys exist; %v; progress %q", count, err, bar)
	}
	first, hint, _ := u.try("", "keys", "list", "--limit", "2000")
	if rest := u.run("keys", "list", strings.TrimSpace(hint[strings.Index(hint, "--cursor"):])); first+"\n"+rest != made {
		t.Error("two pages are not the whole list")
	}
	if got := u.run("keys", "create", "--count", "2", "--group", "g", "--json"); got != u.run("keys", "list", "--group", "g", "--json") || !strings.Contains(got, `"key-2"`) {
		t.Errorf("--count made %s", got)
	}
	u.fails("in one way", "keys", "create")
	u.fails("in one way", "keys", "create", "a", "--count", "1")
	u.fails("--count is 1 to", "keys", "create", "--count", "0")
	u.fails("no key labelled", "keys", "show", "key-1")
}

func TestWaysToConnect(t *testing.T) {
	u := newAPIUser(t)
	shared := u.cluster.Start(t, 2, apitest.Shared)
	manifest, secret := u.cluster.Files(t, u.cluster.Client)
	dev := filepath.Dir(u.file("dev.json", fmt.Sprintf(`{"token":%q,"coordinators":[{"url":%q}]}`, apitest.Token, u.gateway.URL)))
	t.Setenv("ONCESIG_TOKEN", "stale")
	t.Setenv("ONCESIG_DEV", dev)
	u.fails("token is wrong", "keys", "list")
	u.run("keys", "list", "--dev", dev)
	u.run("keys", "list", "--token-file", u.file("token", "\ufeff# the workers\r"+apitest.Token+"\r\n"))
	u.run("keys", "list", "--url", shared.URL+"/", "--client", secret, "--manifest", manifest)
	u.fails("should hold a token", "keys", "list", "--token-file", u.file("empty", "\n"))
	u.fails("--manifest", "keys", "list", "--client", secret)
	u.fails("once it can sign", "keys", "list", "--dev", t.TempDir())
	u.fails("https://host:port", "keys", "list", "--url", shared.Address)
	t.Setenv("ONCESIG_TOKEN", "")
	u.fails("who is asking", "keys", "list")
	t.Setenv("ONCESIG_URL", "")
	u.run("keys", "list")
	t.Setenv("ONCESIG_DEV", "")
	u.fails("where the cluster is", "keys", "list")
}

func TestLabelsAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"a b\né\n", "a b\ne\u0301", "a b\r\né", "\"a b\"\n\"\"\n\"é\"", "a b\ré\r", "\ufeffa b\n\n \n\té \n", "\xff\xfea\x00 \x00b\x00\n\x00\xe9\x00",
	} {
		if got, err := readLabels(strings.NewReader(text)); !slices.Equal(got, []string{"a b", "é"}) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"\n\n": "no labels", "a\nb\n a\n": `line 3: "a" is also on line 1`, "a\n\xe9\n": "line 2", "\ufeffa\n\xe9\n": "line 2", "id,name\n": "line 1",
		"a\n\"b\",c\n": "line 2", "\"a\nb\"\n": "line 1", "```\na\n```": "line 1", "a\u00a0b": "no-break", "a\n\ufeffb": "line 2",
		"# customers\n": "comment", strings.Repeat("x", 129): "128", strings.Repeat("x", 1<<17): "128",
	} {
		if _, err := readLabels(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: want %q, got %v", text, want, err)
		}
	}
}

func FuzzLabels(f *testing.F) {
	f.Add("\ufeffa\r\n\r\n b\n")
	f.Fuzz(func(t *testing.T, text string) {
		labels, err := readLabels(strings.NewReader(text))
		if err != nil {
			return
		}
		var quoted strings.Builder
		for _, label := range labels {
			quoted.WriteString(`"` + strings.ReplaceAll(label, `"`, `""`) + "\"\n")
		}
		if again, err := readLabels(strings.NewReader(quoted.String())); !slices.Equal(again, labels) {
			t.Errorf("%q read back as %q, %v", labels, again, err)
		}
	})
}

func FuzzSignatureAndPublicKey(f *testing.F) {
	f.Add(strings.Repeat("ab", 64))
	f.Add(string(client.KeyID{1}.PEM()))
	f.Fuzz(func(t *testing.T, text string) {
		if signature, err := parseSignature(text); err == nil && len(signature) != 64 {
			t.Errorf("a signature of %d bytes", len(signature))
		}
		if key, err := parsePublicKey([]byte(text)); err == nil {
			if again, _ := parsePublicKey(key.PEM()); again != key {
				t.Errorf("%s read back as %s", key, again)
			}
		}
	})
}
