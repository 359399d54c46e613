package callers

import (
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func TestSlipsMakeNoKey(t *testing.T) {
	u := newAPIUser(t)
	t.Chdir(t.TempDir())
	before := u.run("keys", "list")
	for _, slip := range []string{"x.txt", "Customers.CSV", u.file("customers", "a\n"), "./labels", "-", "a,b,c", "\u2014labels", "help"} {
		u.fails("put -- before it", "keys", "create", "sound", slip)
	}
	for line, text := range map[string]string{
		"line 1": " label \n-------\n alice\n(1 row)\n", "line 2": " wallet \n--------\n alice\n", "line 3": "alice\nbob\n(2 rows)\n",
	} {
		u.fails(line, "keys", "create", "--labels", u.file("labels", text))
	}
	for _, layout := range []string{
		"+-------+", "| alice |", "alice | 3", "\u2500\u2500\u2500", "(2 rows affected)", "(2 Zeilen)", "2 rows in set (0.00 sec)", "-[ RECORD 1 ]---", "- bob", "]", "NULL", `\N`, "1.23457E+11",
	} {
		u.fails("line 2", "keys", "create", "--labels", u.file("labels", "alice\n"+layout))
	}
	sound := u.file("labels", "auth0|5f7c\n-1\n\"(2 rows)\"\nname\n1e5\n")
	if out := u.run("keys", "create", "--dry-run", "--labels", sound); strings.Count(out, "new\t") != 5 {
		t.Errorf("a dry run printed %q", out)
	}
	if after := u.run("keys", "list"); after != before {
		t.Errorf("keys were made:\n%s", after)
	}
	if made := u.run("keys", "create", "--", "x.txt"); u.run("keys", "create", "--dry-run", "--", "x.txt") != made {
		t.Errorf("a dry run does not show %q", made)
	}
}

func TestALabelOf64HexDigitsCanBeUsed(t *testing.T) {
	u := newAPIUser(t)
	seen := map[bool]bool{}
	for i := 2; len(seen) < 2; i++ { // one that could be a key's ID, and one that could not
		label := fmt.Sprintf("%02x%062d", i, 0)
		id, _ := client.ParseKeyID(label)
		if seen[command.PossibleKey(client.Ed25519, id)] {
			continue
		}
		seen[command.PossibleKey(client.Ed25519, id)] = true
		made := u.run("keys", "create", label)
		label = "label:" + label
		if shown := u.run("keys", "show", label); shown != made {
			t.Errorf("made %q and shown %q", made, shown)
		}
		signature := u.run("sign", "--key", label, "-m", "pay 5")
		u.run("verify", "--key", label, "--signature", signature, "-m", "pay 5")
		u.run("verify", "--key", strings.Fields(made)[0], "--signature", signature, "-m", "pay 5")
	}
}

func TestALabelNeverStandsInForAKeyWithThatID(t *testing.T) {
	u := newAPIUser(t)
	parent := strings.Fields(u.run("keys", "create", "customers"))[0]
	child := strings.Fields(u.run("keys", "show", parent, "--path", "1042"))[0]
	impostor := strings.Fields(u.run("keys", "create", child))[0]
	signature := u.run("sign", "--key", impostor, "-m", "pay 5")
	u.fails("NOT valid", "verify", "--key", child, "--signature", signature, "-m", "pay 5")
	u.fails("unknown_key", "sign", "--key", child, "-m", "pay 5")
	u.fails(`put "label:" before`, "keys", "show", child)

	for _, c := range []struct{ label, typed string }{{"label:" + child, "label:label:" + child}, {"label:x", "label:x"}} {
		if made, shown := u.run("keys", "create", c.label), u.run("keys", "show", c.typed); shown != made {
			t.Errorf("made %q and shown %q", made, shown)
		}
	}
}

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	u := newAPIUser(t)
	for text, want := range map[string]int{"010": 10, "+0012": 12, "09": 9, "0_10": 10} {
		if out := u.run("keys", "create", "--dry-run", "--count", text, "--prefix", "c"); strings.Count(out, "new\t") != want {
			t.Errorf("--count %s printed %q", text, out)
		}
	}
}
