package interop_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// btcd is the address of a Bitcoin node that has a chain of its own, and no peers.
type btcd string

func (s shell) startBtcd(rewards string) btcd {
	s.needProgram("btcd")
	node := btcd(fmt.Sprint("127.0.0.1:", testcluster.Ports(s)))
	cmd := exec.CommandContext(s.Context(), "btcd", "--regtest", "--nolisten", "--nodnsseed", "--rejectnonstd", "--notls",
		"--rpclisten="+string(node), "--rpcuser=test", "--rpcpass=test", "--miningaddr="+rewards)
	var log bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr = []string{"HOME=" + s.dir}, &log, &log
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() {
		if _ = cmd.Wait(); s.Failed() {
			s.Logf("%.5000s", &log)
		}
	})
	return node
}

func (node btcd) call(result any, method string, params ...any) error {
	body, _ := json.Marshal(map[string]any{"jsonrpc": "1.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	response, err := http.Post("http://test:test@"+string(node), "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Result any
		Error  *struct{ Message string }
	}{Result: result}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error == nil {
		return err
	}
	return errors.New(reply.Error.Message)
}

// mine makes blocks, and returns the transactions of the first.
func (node btcd) mine(blocks int) ([]string, error) {
	var hashes []string
	if err := node.call(&hashes, "generate", blocks); err != nil {
		return nil, err
	}
	var first struct{ Tx []string }
	err := node.call(&first, "getblock", hashes[0], 1)
	return first.Tx, err
}

func TestBtcdMinesEveryKindOfSpendWithThreePartiesDown(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Binding: frost.BIP445, Jobs: true}})
	s, key := newShell(t, cluster), cluster.Keys[0].ID
	s.compile("../../examples/bitcoin")
	var shown struct{ Xpub, Address string }
	out, err := cluster.Run("keys", "show", "key-1", "--network", "regtest", "--json")
	cluster.Must(errors.Join(err, json.Unmarshal([]byte(out), &shown)))
	wallet := []string{"node", s.write("wallet.js", string(s.read("bitcoin.js"))), shown.Xpub}

	var outputs []struct{ Path, Address string }
	cluster.Must(json.Unmarshal([]byte(s.run("", append(wallet, "list")...)), &outputs))
	for _, output := range outputs {
		if ours, err := client.Regtest.Address(key, output.Path); output.Path != "" && ours != output.Address {
			t.Errorf("at %s the wallet has %s, and the SDK %s: %v", output.Path, output.Address, ours, err)
		}
	}

	node := s.startBtcd(shown.Address)
	cluster.Await(func() error { return node.call(nil, "getblockcount") })
	const maturity = 100
	rewards, err := node.mine(1 + maturity)
	cluster.Must(err)
	cluster.Kill(cluster.Party(1), cluster.Party(4), cluster.Party(6))
	sign := func(args ...string) string {
		return strings.TrimSpace(s.run(s.run("", append(wallet, args...)...), "node", filepath.Join(s.dir, "sign-psbt.js"), key.String()))
	}
	confirm := func(transaction string) (id string) {
		cluster.Must(node.call(&id, "sendrawtransaction", transaction))
		if mined, err := node.mine(1); !slices.Contains(mined, id) {
			t.Fatalf("%s was not mined: %v", id, err)
		}
		return id
	}
	funds := confirm(sign("fund", rewards[0]))
	for _, wrong := range []string{"3", "4", "5"} { // one of each kind
		if err := node.call(nil, "sendrawtransaction", sign("spend", funds, wrong)); err == nil || !strings.Contains(err.Error(), "failed to validate input") {
			t.Errorf("with a wrong tweak in input %s: %v", wrong, err)
		}
	}
	spend := sign("spend", funds)
	if confirm(spend); sign("spend", funds) != spend {
		t.Error("signing again gave another transaction")
	}
}

func TestBothPackagesSignForBitcoin(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Binding: frost.BIP445, Jobs: true}})
	s, key := newShell(t, cluster), ident.Key(cluster.Keys[0].ID)
	s.installPackages()
	paths := []string{"tr", "0", "0/1/tr", "0/2/tr", "0/3/tr", "1/2/3/4/2147483647", "5/tr:" + strings.Repeat("5a", 32)}
	printed := s.run("", s.script("taproot.mjs", paths...)...)
	if second := s.run("", s.script("taproot.py", paths...)...); second != printed {
		t.Fatalf("TypeScript printed %q, and Python %q", printed, second)
	}
	fields := strings.Fields(printed)
	for i, path := range paths {
		signature, _ := hex.DecodeString(fields[2*i+1])
		if fields[2*i] != solver.TaprootChild(key, path).String() || !solver.Verify(frost.BIP445, key, path, []byte("pay"), signature) {
			t.Errorf("at %s they give %q", path, fields[2*i:][:2])
		}
	}
}

func TestTheCommandSignsNoSighashAsText(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Binding: frost.BIP445, Jobs: true}})
	s, key, sighash := newShell(t, cluster), cluster.Keys[0].ID, strings.Repeat("5e", 32)
	s.env = append(s.env, "ONCESIG_MANIFEST="+cluster.ManifestPath()) // which alone names the curve
	about := func(call ...string) []string {
		return slices.Concat([]string{testcluster.Binary(t)}, call, []string{"--key", key.String(), "--path", "0/5/tr"})
	}
	for _, text := range [][]string{{"-m", sighash}, {"-m", "0x" + sighash}, {"--in", s.write("sighash", sighash+"\r\n")}} {
		for _, call := range [][]string{{"sign", "--job", "a"}, {"cancel", "--job", "a"}, {"lookup", "--job", "a"}, {"verify", "--signature", sighash + sighash}} {
			if _, err := s.try("", about(append(call, text...)...)...); !strings.Contains(fmt.Sprint(err), "--message-hex") {
				t.Errorf("%s %s gave %v", call[0], text, err)
			}
		}
	}
	signature := s.run("", about("sign", "--job", "a", "--message-hex", "0x"+sighash)...)
	s.run("", about("verify", "--signature", signature, "--in", s.write("raw", strings.Repeat("\x5e", 32)))...)
}

func TestThePSBTExampleTakesWhatWalletsMake(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Binding: frost.BIP445, Jobs: true}})
	s, key := newShell(t, cluster), cluster.Keys[0].ID
	s.compile("../../examples/bitcoin")
	wallet, example := s.write("wallet.js", string(s.read("bitcoin.js"))), filepath.Join(s.dir, "sign-psbt.js")
	psbt := func(form string) string {
		return s.run("", "node", wallet, client.Regtest.Xpub(key), "odd", strings.Repeat("5e", 32), form)
	}
	binary, _ := base64.StdEncoding.DecodeString(psbt("plain"))
	for _, input := range []string{psbt("plain"), string(binary), psbt("all"), psbt("foreign"), psbt("locked")} {
		if out := s.run(input, "node", example, key.String()); !strings.HasPrefix(out, "020000000001") {
			t.Errorf("it printed %.100s", out)
		}
	}
	if out, err := s.try(psbt("shared"), "node", example, key.String()); !strings.HasPrefix(out, "cHNidP8") || !strings.Contains(fmt.Sprint(err), "exit status 3") {
		t.Errorf("for a leaf that needs another's signature too, it printed %.100s: %v", out, err)
	}
	if _, err := s.try(psbt("plain"), "node", example, cluster.Keys[1].ID.String()); !strings.Contains(fmt.Sprint(err), "no open input") {
		t.Errorf("with another key: %v", err)
	}

	// Here each sighash makes the clock leap past the client's timeout.
	slow := s.write("slow.mjs", `import { Transaction } from "@scure/btc-signer";
		const [hash, now] = [Transaction.prototype.preimageWitnessV1, performance.now.bind(performance)];
		let lost = 0;
		performance.now = () => now() + lost;
		Transaction.prototype.preimageWitnessV1 = function (...args) { lost += 60_000; return hash.apply(this, args); };`)
	large := s.run("", "node", wallet, client.Regtest.Xpub(key), "spend", strings.Repeat("5e", 32))
	s.run(large, "node", "--import", slow, example, key.String())
}
