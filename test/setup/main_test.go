// Package setup tests what operators do, through the real command: making
// secrets, agreeing on a manifest, and deciding who may sign.
package setup

import (
	"os"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"keelway.example/oncesig/internal/ops/cli"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"oncesig": func() { os.Exit(cli.Main()) }})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// keep NAME puts the last command's output in a variable.
			"keep": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
			},
			// id NAME sets a variable to the cluster's ID in what the last command printed.
			"id": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(args[0], strings.Fields(ts.ReadFile("stdout"))[1])
			},
			// client NAME sets a variable to the ID that `client init` has just printed.
			"client": func(ts *testscript.TestScript, _ bool, args []string) {
				_, id, _ := strings.Cut(ts.ReadFile("stdout"), "as client ")
				ts.Setenv(args[0], strings.TrimSpace(id))
			},
			// retype FILE OLD NEW edits a file as a person would.
			"retype": func(ts *testscript.TestScript, _ bool, args []string) {
				text := ts.ReadFile(args[0])
				if !strings.Contains(text, args[1]) {
					ts.Fatalf("%s does not hold %q", args[0], args[1])
				}
				ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(strings.Replace(text, args[1], args[2], 1)), 0o600))
			},
			"cluster": setUpCluster,
		},
	})
}

// setUpCluster leaves a signed 2-of-3 manifest.toml, the operators' files in
// op1 to op3, a coordinator's in co and a client's in cl. Nothing is pinned.
func setUpCluster(ts *testscript.TestScript, _ bool, _ []string) {
	for _, line := range []string{
		"party init --number 1 --dir op1", "party init --number 2 --dir op2", "party init --number 3 --dir op3",
		"coordinator init --number 1 --dir co", "client init --dir cl",
		"manifest assemble --cell 0=a.invalid:1,b.invalid:1,c.invalid:1 op1/party1.card op2/party2.card op3/party3.card co/coordinator1.card",
		"manifest sign --admin-key op1/admin.key", "manifest sign --admin-key op2/admin.key", "manifest sign --admin-key op3/admin.key",
		"manifest verify",
	} {
		ts.Check(ts.Exec("oncesig", strings.Fields(line)...))
	}
	for _, dir := range []string{"op1", "op2", "op3"} {
		ts.Check(os.WriteFile(ts.MkAbs(dir+"/manifest.toml"), []byte(ts.ReadFile("manifest.toml")), 0o600))
	}
	ts.Setenv("CLUSTER", strings.TrimSpace(ts.ReadFile("stdout")))
}
