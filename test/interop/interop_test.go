// Package interop_test gives what a real cluster signs to programs that know
// nothing of oncesig, and runs the examples.
package interop_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// shell runs programs with the environment of a user of one cluster.
type shell struct {
	*testing.T
	env []string
	dir string
}

func newShell(t *testing.T, cluster *testcluster.Cluster) shell {
	var urls []string
	for _, node := range cluster.Coordinators {
		urls = append(urls, node.URL())
	}
	return shell{t, append(os.Environ(), "ONCESIG_URL="+strings.Join(urls, ","), "ONCESIG_TOKEN="+cluster.Token, testcluster.PatientCommands), t.TempDir()}
}

// toldToRetry matches that refusal, as each interface words it.
var toldToRetry = regexp.MustCompile(`\bretry: |"code": ?"retry"`)

// atTheDoor matches the refusals that no slow machine explains, where a caller does one thing at a time.
var atTheDoor = regexp.MustCompile(`cut short|this caller h|this stream`)

// persist does something again for as long as the cluster says to, as any caller must.
func persist(do func() (output string)) {
	for end := time.Now().Add(testcluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		if output := do(); !toldToRetry.MatchString(output) || atTheDoor.MatchString(output) || time.Now().After(end) {
			return
		}
	}
}

func (s shell) try(stdin string, argv ...string) (stdout string, err error) {
	persist(func() string {
		stdout, err = s.tryOnce(stdin, argv...)
		return fmt.Sprint(stdout, err)
	})
	return stdout, err
}

func (s shell) tryOnce(stdin string, argv ...string) (stdout string, _ error) {
	cmd := exec.CommandContext(s.Context(), argv[0], argv[1:]...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stdin, cmd.Stderr = s.env, strings.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", argv[0], err, &stderr)
	}
	return string(out), err
}

func (s shell) run(stdin string, argv ...string) string {
	s.Helper()
	out, err := s.try(stdin, argv...)
	if err != nil {
		s.Fatal(err, out)
	}
	return out
}

func (s shell) write(name, content string) string {
	path := filepath.Join(s.dir, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		s.Fatal(err)
	}
	return path
}

// need skips the test for want of a tool. With CI set, it fails instead.
func (s shell) need(how string, err error) {
	s.Helper()
	need(s, how, err)
}

func need(s testing.TB, how string, err error) {
	s.Helper()
	switch {
	case err != nil && os.Getenv("CI") != "":
		s.Fatalf("%v: %s", err, how)
	case err != nil:
		s.Skipf("%v: %s", err, how)
	}
}

func (s shell) needProgram(name string) {
	s.Helper()
	_, err := exec.LookPath(name)
	s.need("install it", err)
}

func (s shell) needPackages(dir string) {
	s.Helper()
	s.needProgram("node")
	_, err := os.Stat(filepath.Join(dir, "node_modules"))
	s.need("run `npm ci` there", err)
}

func valid(key client.KeyID, message, signature string) bool {
	raw, _ := base64.StdEncoding.DecodeString(signature)
	return client.Result{Key: key, Message: []byte(message), Signature: raw}.Valid()
}

func (s shell) wantValid(key client.KeyID, message, signature string) {
	s.Helper()
	if !valid(key, message, signature) {
		s.Errorf("%q is no signature of %q", signature, message)
	}
}

func TestOutsideClients(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	for name, test := range map[string]func(shell, *testcluster.Cluster){
		"OpenSSL": openSSL, "libsodium": libsodium, "five chains": fiveChains, "grpcurl": grpcurl,
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, cluster), cluster) })
	}
}

func openSSL(s shell, _ *testcluster.Cluster) {
	s.needProgram("openssl")
	oncesig := testcluster.Binary(s)
	s.run("", oncesig, "keys", "create", "treasury")
	pem := s.write("key.pem", s.run("", oncesig, "keys", "show", "treasury", "--pem"))
	message, signature := s.write("message", "pay 5\x00\r\n"), filepath.Join(s.dir, "signature")
	s.run("", oncesig, "sign", "--key", "treasury", "--in", message, "--out", signature)
	verify := []string{"openssl", "pkeyutl", "-verify", "-pubin", "-inkey", pem, "-rawin", "-sigfile", signature, "-in"}
	s.run("", append(verify, message)...)
	if _, err := s.try("", append(verify, s.write("other", "pay 6"))...); err == nil {
		s.Error("OpenSSL accepted another message")
	}
}

func libsodium(s shell, cluster *testcluster.Cluster) {
	s.needPackages(".")
	c := cluster.Client()
	var lines strings.Builder
	const count = 100
	for i := range count + 1 {
		key, message := cluster.Keys[i%len(cluster.Keys)].ID, make([]byte, i*client.MaxMessage/count)
		rand.Read(message)
		id, err := c.NewRequestID(s.Context(), "")
		if err != nil {
			s.Fatal(err)
		}
		signature, err := c.Sign(s.Context(), id, key, message)
		if err != nil {
			s.Fatal(err)
		}
		if i == count {
			message[0]++
		}
		encode := base64.StdEncoding.EncodeToString
		fmt.Fprintf(&lines, `{"key":"%s","message":"%s","signature":"%s"}`+"\n", key, encode(message), encode(signature))
	}
	if got := s.run(lines.String(), "node", "sodium.js"); got != strings.Repeat("true\n", count)+"false\n" {
		s.Errorf("libsodium said %q", got)
	}
}

func fiveChains(s shell, cluster *testcluster.Cluster) {
	s.needPackages("../chains")
	const want = "Solana true false\nStellar true false\nNEAR true false\nAptos true false\nSui true false\n"
	if got := s.run("", "node", "../chains/verify.js", cluster.Coordinators[0].URL(), cluster.Keys[0].ID.String()); got != want {
		s.Errorf("of a transfer and an altered one, the libraries said:\n%s", got)
	}
}

func grpcurl(s shell, cluster *testcluster.Cluster) {
	s.needProgram("grpcurl")
	call := func(method, body string, reply any) {
		out := s.run(body, "grpcurl", "-plaintext", "-H", "Authorization: Bearer "+cluster.Token, "-d", "@",
			cluster.Coordinators[0].Address, "oncesig.v1.Signer/"+method)
		for replies := json.NewDecoder(strings.NewReader(out)); replies.More(); {
			if err := replies.Decode(reply); err != nil {
				s.Fatal(err, out)
			}
		}
	}
	key := cluster.Keys[0].ID
	var signed struct{ RequestID, Signature string }
	call("Sign", fmt.Sprintf(`{"key":"%s","message":"aGk="}`, key), &signed)
	s.wantValid(key, "hi", signed.Signature)
	var streamed struct{ Answers []struct{ Signature string } }
	call("SignStream", fmt.Sprintf(`{"calls":[{"key":"%s","request_id":"%s","message":"aGk="}]}`, key, signed.RequestID), &streamed)
	if len(streamed.Answers) != 1 || streamed.Answers[0].Signature != signed.Signature {
		s.Errorf("the same ID on a stream gave %+v", streamed)
	}
}
