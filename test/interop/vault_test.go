package interop_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// shape is a JSON value without its strings, numbers and lengths of lists.
func shape(value any) string {
	var parts []string
	switch v := value.(type) {
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(v)) {
			parts = append(parts, name+":"+shape(v[name]))
		}
		return "{" + strings.Join(parts, " ") + "}"
	case []any:
		for _, item := range v {
			parts = append(parts, shape(item))
		}
		return fmt.Sprint(slices.Compact(parts))
	}
	return fmt.Sprintf("%T", value)
}

func shapes(text string) (all []string) {
	for values := json.NewDecoder(strings.NewReader(text)); ; {
		var value any
		if values.Decode(&value) != nil {
			return all
		}
		all = append(all, shape(value))
	}
}

// transitServer is a real Vault or a gateway.
type transitServer struct {
	shell
	url, token string
}

func newTransitServer(s shell, url, token string) transitServer {
	s.env = append(slices.Clone(s.env), "VAULT_ADDR="+url, "VAULT_TOKEN="+token, "VAULT_FORMAT=json", "HOME="+s.dir)
	return transitServer{s, url, token}
}

func (v transitServer) call(method, path, body string, header ...string) (status int, reply string) {
	persist(func() string {
		status, reply = v.callOnce(method, path, body, header...)
		return reply
	})
	return status, reply
}

func (v transitServer) callOnce(method, path, body string, header ...string) (status int, reply string) {
	request, _ := http.NewRequestWithContext(v.Context(), method, v.url+"/v1/"+path, strings.NewReader(body))
	request.Header.Set("X-Vault-Token", v.token)
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		v.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func realVault(s shell, cluster *testcluster.Cluster) transitServer {
	s.needProgram("vault")
	address := fmt.Sprint("127.0.0.1:", testcluster.Ports(s))
	v := newTransitServer(s, "http://"+address, "root")
	server := exec.CommandContext(s.Context(), "vault", "server", "-dev", "-dev-root-token-id=root", "-dev-no-store-token", "-dev-listen-address="+address)
	server.Env = v.env
	cluster.Must(server.Start())
	s.Cleanup(func() { _ = server.Wait() })
	cluster.Await(func() error { _, err := v.try("", "vault", "secrets", "enable", "transit"); return err })
	return v
}

// byCommand is the session that the other clients' programs also run.
func byCommand(v transitServer) string {
	out := v.run("", "vault", "write", "transit/keys/command", "type=ed25519") + v.run("", "vault", "read", "transit/keys/command") +
		v.run("", "vault", "list", "transit/keys") + v.run("", "vault", "write", "transit/sign/command", "input=aGk=", "key_version=1")
	signature := v.run("", "vault", "write", "-format=table", "-field=signature", "transit/sign/command", "input=aGk=")
	return out + v.run("", "vault", "write", "transit/verify/command", "input=aGk=", "signature="+strings.TrimSpace(signature))
}

func TestVaultsClientsGetVaultsShapes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	s := newShell(t, cluster)
	s.needPackages(".")
	theirs, ours := realVault(s, cluster), newTransitServer(s, cluster.Coordinators[0].URL(), cluster.Token)
	program := filepath.Join(s.dir, "sdk")
	s.run("", "go", "build", "-C", "../../bench/vault", "-o", program, "./sdk")
	for name, session := range map[string]func(transitServer) string{
		"command": byCommand,
		"go":      func(v transitServer) string { return v.run("", program) },
		"node":    func(v transitServer) string { return v.run("", "node", "vault.js") },
	} {
		out := session(ours)
		if got, want := shapes(out), shapes(session(theirs)); len(got) != 5 || !slices.Equal(got, want) {
			t.Errorf("%s got\n%s\nand from Vault\n%s", name, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
		key, err := cluster.Client().FindKey(t.Context(), "", name)
		cluster.Must(err)
		_, signature, _ := strings.Cut(out, "vault:v1:")
		s.wantValid(key.ID, "hi", signature[:base64.StdEncoding.EncodedLen(64)])
		if !strings.Contains(strings.ReplaceAll(out, " ", ""), `"valid":true`) || !strings.Contains(out, base64.StdEncoding.EncodeToString(key.ID[:])) {
			t.Errorf("%s: no public key or no verdict in %s", name, out)
		}
	}
	for _, c := range [][3]string{
		{"GET", "keys/none"}, {"GET", "keys"}, {"LIST", "keys/"}, {"POST", "keys/go", `{"type":"ed25519"}`}, {"POST", "nothing/go", "{}"},
		{"POST", "sign/none", `{"input":""}`}, {"POST", "sign/go", `{"input":""}`}, {"POST", "sign/go", `{"input":"!"}`},
		{"POST", "sign/go/sha2-512", `{"input":""}`}, {"POST", "sign/go", `{"input":"","prehashed":true}`},
		{"POST", "sign/go/sha3-512", `{"input":"","name":"go","prehashed":"False","signature_algorithm":"pkcs1v15","salt_length":20}`},
		{"POST", "sign/go", `{"input":"","algorithm":"sha2-256","context":"","hash_algorithm":"sha2-256","key_version":0,"marshaling_algorithm":"asn1",
			"prehashed":false,"salt_length":"auto","signature_algorithm":"pss","signature_context":"","batch_input":null}`},
		{"POST", "verify/go", `{"input":"","signature":"vault:v1:aGk=","hmac":"","cmac":"","mac_length":0,"salt_length":"auto"}`},
		{"POST", "keys/defaults", `{"type":"ed25519","key_size":0,"context":"","managed_key_id":"","managed_key_name":"","exportable":"False"}`},
		{"POST", "sign/go", `{"input":"","signature_context":"aGk="}`}, {"POST", "sign/go", `{"input":"","hash_algorithm":"none"}`},
		{"POST", "sign/go", `{"input":"","batch_input":[{"input":""},{"input":7}]}`},
		{"POST", "sign/go", `{"batch_input":[]}`}, {"POST", "sign/go", `{"batch_input":[{"input":"!"}]}`},
		{"PUT", "sign/go", `{"batch_input":[{},{"input":"aGk=","reference":"a"},{"input":"!"}]}`},
		{"POST", "verify/none", `{"input":"","signature":"vault:v1:"}`}, {"POST", "verify/go", `{"input":""}`},
		{"POST", "verify/go", `{"input":"","signature":"vault:v2:aGk="}`}, {"POST", "verify/go", `{"input":"","signature":"vault:v1:aGk="}`},
		{"POST", "verify/go", `{"batch_input":[{"input":"","signature":"vault:v1:aGk="},{"input":"","signature":"x"}]}`},
	} {
		status, got := ours.call(c[0], "transit/"+c[1], c[2])
		wantStatus, want := theirs.call(c[0], "transit/"+c[1], c[2])
		if want = warnings.ReplaceAllString(want, `"warnings":null`); status != wantStatus || !slices.Equal(shapes(got), shapes(want)) {
			t.Errorf("%q got %d %s, and from Vault %d %s", c, status, got, wantStatus, want)
		}
	}
	for _, path := range []string{"sys/health", "sys/health?activecode=299", "sys/seal-status", "sys/leader", "sys/init", "auth/token/lookup-self"} {
		status, got := ours.call("GET", path, "")
		wantStatus, want := theirs.call("GET", path, "")
		if status != wantStatus || !slices.Equal(shapes(got), shapes(want)) {
			t.Errorf("%s got %d %s, and from Vault %d %s", path, status, got, wantStatus, want)
		}
	}
}

// warnings matches Vault's note that it took a name from the path in place of the body.
var warnings = regexp.MustCompile(`"warnings":\["Endpoint replaced[^"]*"\]`)

// Each program checks the server and its token, and prints the signature of "hi" that it got and verified.
func TestVaultsClientsCheckAndSignInTheirOwnWays(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	key := cluster.Keys[0]
	s := newShell(t, cluster)
	s.needProgram("vault")
	_, err := s.try("", debianPython, "-c", "import hvac")
	s.need("install python3-hvac", err)
	v, program := newTransitServer(s, cluster.Coordinators[0].URL(), cluster.Token), filepath.Join(s.dir, "sigstore")
	s.run("", "go", "build", "-C", "../../bench/vault", "-o", program, "./sigstore")
	s.wantValid(key.ID, "hi", v.run("", program, key.Label))
	s.wantValid(key.ID, "hi", v.run("", debianPython, "vault.py", key.Label))
	if out := v.run("", "vault", "status") + v.run("", "vault", "token", "lookup") + v.run(cluster.Token, "vault", "login", "-"); !strings.Contains(out, `"sealed": false`) {
		t.Error(out)
	}
	if stored := s.read(filepath.Join(s.dir, ".vault-token")); string(stored) != cluster.Token {
		t.Error("vault login stored another token")
	}
}

// debianPython is the one that Debian's hvac is for.
const debianPython = "/usr/bin/python3"

func TestTransitSignsBatchesAndRefusesByName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	key := cluster.Keys[0]
	v, sign := newTransitServer(newShell(t, cluster), cluster.Coordinators[0].URL(), cluster.Token), "transit/sign/"+key.Label
	var batch struct {
		Data struct {
			Results []struct {
				Signature, Error string
				Valid            bool
			} `json:"batch_results"`
		}
	}
	_, reply := v.call("POST", sign, `{"batch_input":[{"input":"YQ=="},{"input":"!"},{"input":""},{"input":"Yg=="}]}`)
	if cluster.Must(json.Unmarshal([]byte(reply), &batch)); len(batch.Data.Results) != 4 || batch.Data.Results[1].Error == "" {
		t.Fatal(reply)
	}
	for i, message := range map[int]string{0: "a", 2: "", 3: "b"} {
		v.wantValid(key.ID, message, strings.TrimPrefix(batch.Data.Results[i].Signature, "vault:v1:"))
	}
	_, reply = v.call("POST", "transit/verify/"+key.Label, fmt.Sprintf(`{"batch_input":[{"input":"YQ==","signature":%[1]q},{"input":"Yg==","signature":%[1]q}]}`, batch.Data.Results[0].Signature))
	if cluster.Must(json.Unmarshal([]byte(reply), &batch)); !batch.Data.Results[0].Valid || batch.Data.Results[1].Valid {
		t.Error(reply)
	}

	var single struct {
		ID client.RequestID `json:"request_id"`
	}
	_, reply = v.call("POST", sign, `{"input":"aGk=","marshaling_algorithm":"jws"}`)
	cluster.Must(json.Unmarshal([]byte(reply), &single))
	if stored, err := cluster.Client().Lookup(t.Context(), single.ID); err != nil || !strings.Contains(reply, base64.RawURLEncoding.EncodeToString(stored.Signature)+`"`) {
		t.Errorf("the request ID of %s gives %v", reply, err)
	}

	for name, c := range map[string][]string{
		"aes256-gcm96":      {"transit/keys/k", ""},
		"rsa-2048":          {"transit/keys/k", `{"type":"rsa-2048"}`},
		"exportable":        {"transit/keys/k", `{"type":"ed25519","exportable":true}`},
		"derived":           {"transit/keys/k", `{"type":"ed25519","derived":"true"}`},
		"rotate":            {"transit/keys/k/rotate", ""},
		"sys/mounts":        {"sys/mounts/transit", ""},
		"context":           {sign, `{"input":"","context":"aGk="}`},
		"key_version":       {sign, `{"input":"","key_version":2}`},
		"signature_context": {sign, `{"input":"","signature_context":"aGk="}`},
		"sha2-512":          {sign, `{"input":"","hash_algorithm":"sha2-512"}`},
		"name=other":        {sign, `{"input":"","name":"other"}`},
		"request_id":        {sign, `{"input":"","request_id":"a"}`},
		"missing input":     {sign, `{}`},
		"beside":            {sign, `{"input":"aGk=","batch_input":[{"input":""}]}`},
		"1024 items":        {sign, `{"batch_input":[` + strings.Repeat(`{"input":""},`, 1024) + `{}]}`},
		"65536 bytes":       {sign, `{"input":"` + strings.Repeat("A", 90000) + `"}`},
		"prehashed":         {sign + "?prehashed=true", `{"input":""}`},
		"X-Vault-Namespace": {sign, `{"input":""}`, "X-Vault-Namespace", "a"},
		"Idempotency-Key":   {sign, `{"input":""}`, "Idempotency-Key", "a"},
		"permission denied": {sign, `{"input":""}`, "X-Vault-Token", "wrong"},
	} {
		if status, reply := v.call("POST", c[0], c[1], c[2:]...); status/100 != 4 || !strings.HasPrefix(reply, `{"errors":["`) || !strings.Contains(reply, name) {
			t.Errorf("%s: got %d %.200s", name, status, reply)
		}
	}
}

func TestWithAStoreEveryGatewayGivesTransitOneSignature(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	key := cluster.Keys[0]
	var tries [2]struct{ Data struct{ Signature string } }
	for i := range tries {
		v := newTransitServer(newShell(t, cluster), cluster.Coordinators[i].URL(), cluster.Token)
		_, reply := v.call("POST", "transit/sign/"+key.Label, `{"input":"YQ=="}`)
		cluster.Must(json.Unmarshal([]byte(reply), &tries[i]))
		v.wantValid(key.ID, "a", strings.TrimPrefix(tries[i].Data.Signature, "vault:v1:"))
	}
	if tries[0] != tries[1] {
		t.Errorf("one call got %v and %v", tries[0], tries[1])
	}
}
