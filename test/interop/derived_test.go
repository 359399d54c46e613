package interop_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/manual"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func (s shell) deriveByNoble(parent client.KeyID, path string) string {
	s.needPackages("../noble")
	return strings.TrimSpace(s.run("", "node", "../noble/derive.js", parent.String(), path))
}

func TestTheVectorsOfDerivedKeys(t *testing.T) {
	t.Parallel()
	s := shell{T: t}
	page, _ := manual.Read("../../docs/use/keys.md#derived-keys")
	parentText := regexp.MustCompile("parent `([0-9a-f]{64})`").FindStringSubmatch(page)
	rows := regexp.MustCompile("\\| `(.+)`.* \\| `([0-9a-f]{64})` \\|").FindAllStringSubmatch(page, -1)
	if parentText == nil || len(rows) < 3 {
		t.Fatal("the page has lost its vectors")
	}
	parent, _ := client.ParseKeyID(parentText[1])
	for _, row := range rows {
		if child, err := client.Ed25519.Derive(parent, row[1]); err != nil || child.String() != row[2] || s.deriveByNoble(parent, row[1]) != row[2] {
			t.Errorf("%s gives %v: %v", row[1], child, err)
		}
	}
}

func TestChildrenSignOnEveryInterfaceWithThreePartiesDown(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	s, oncesig, parent := newShell(t, cluster), testcluster.Binary(t), cluster.Keys[0].ID
	for _, program := range []string{"openssl", "curl", "grpcurl"} {
		s.needProgram(program)
	}
	cluster.AwaitSeated(cluster.Parties...)
	cluster.Kill(cluster.Party(1), cluster.Party(4), cluster.Party(6))
	header, via := "Authorization: Bearer "+cluster.Token, cluster.Coordinators[0]
	type reply struct{ ID, Signature, Path, Code, Field string }
	call := func(argv ...string) (r reply) {
		cluster.Await(func() error {
			out, err := s.try("", argv...)
			if r = (reply{}); err == nil && json.Unmarshal([]byte(out), &r) == nil && r.Code == "" {
				return nil
			}
			return fmt.Errorf("%s: %w", out, err)
		})
		return r
	}
	for _, path := range []string{"a", "customers/7 ?&%", "Zoe\u0308", strings.Repeat("x", 128)} {
		child, err := client.ParseKeyID(s.deriveByNoble(parent, path))
		cluster.Must(err)
		body := fmt.Sprintf(`{"key":"%s","path":%q,"message":"aGk="}`, parent, path)
		s.wantValid(child, "hi", call("curl", "-sH", header, via.URL()+"/v1/sign", "-d", body).Signature)
		s.wantValid(child, "hi", call("grpcurl", "-plaintext", "-H", header, "-d", body, via.Address, "oncesig.v1.Signer/Sign").Signature)
		if got := call("curl", "-sH", header, fmt.Sprint(via.URL(), "/v1/keys/", parent, "?path=", url.QueryEscape(path))); got.ID != child.String() {
			t.Errorf("the API derives %s at %q, and noble %v", got.ID, path, child)
		}

		pem := s.write("key.pem", s.run("", oncesig, "keys", "show", parent.String(), "--path", path, "--pem"))
		id, message, signature := strings.TrimSpace(s.run("", oncesig, "request-id")), s.write("message", "hi"), filepath.Join(s.dir, "signature")
		s.run("", oncesig, "sign", "--key", parent.String(), "--path", path, "--in", message, "--request-id", id, "--out", signature)
		s.run("", "openssl", "pkeyutl", "-verify", "-pubin", "-inkey", pem, "-rawin", "-sigfile", signature, "-in", message)
		s.run("", oncesig, "verify", "--key", parent.String(), "--path", path, "--in", message, "--signature", signature)
		found := call(oncesig, "lookup", "--json", id)
		if again, _ := client.Ed25519.Derive(parent, found.Path); again != child {
			t.Errorf("a lookup gives the path %q for %q", found.Path, path)
		}
	}
	for _, bad := range []string{"", " a", "a\n", strings.Repeat("x", 129)} {
		var r reply
		out := s.run("", "curl", "-sH", header, via.URL()+"/v1/sign", "-d", fmt.Sprintf(`{"key":"%s","path":%q,"message":""}`, parent, bad))
		if _ = json.Unmarshal([]byte(out), &r); r.Code != "invalid" || r.Field != "path" {
			t.Errorf("the path %q gave %s", bad, out)
		}
		if _, err := s.try("", oncesig, "sign", "--key", parent.String(), "--path", bad, "-m", "hi"); err == nil {
			t.Errorf("the command took the path %q", bad)
		}
	}
}
