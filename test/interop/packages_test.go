package interop_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/policy"
)

const typeScriptPackage = "../../packages/typescript"

// installPackages builds both packages' files, and installs them in the shell's directory, beside the scripts that use them.
func (s shell) installPackages() {
	s.needPackages(typeScriptPackage)
	s.need("run .ci/install", exec.CommandContext(s.Context(), debianPython, "-c", "import build, nacl, pytest, urllib3").Run())
	s.write("package.json", "{}")
	s.run("", "bash", "-euc", `
		cp -r packages/* ../../packages/python "$0"
		cd "$1"
		npm pack --ignore-scripts --pack-destination "$0" . ./node_modules/{@noble/{curves,hashes},p-limit,yocto-queue}
		cd "$0"
		npm install --offline --no-audit --legacy-peer-deps ./*.tgz
		$2 -m build --wheel --no-isolation --outdir . python >/dev/null
		$2 -m venv --system-site-packages --without-pip venv
		venv/bin/python -m pip install --no-index ./oncesig-*.whl
		rm -r python`, s.dir, typeScriptPackage, debianPython)
}

// script returns the command that runs a file in the shell's directory with the installed packages.
func (s shell) script(name string, args ...string) []string {
	interpreters := map[string]string{".mjs": "node", ".py": s.dir + "/venv/bin/python", ".sh": "bash"}
	return slices.Concat([]string{interpreters[filepath.Ext(name)], filepath.Join(s.dir, name)}, args)
}

func TestBothPackagesInstallAndGiveTheSameSignatures(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	cluster.Must(cluster.Amend(func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} }))
	s := newShell(t, cluster)
	s.installPackages()
	for _, n := range cluster.Parties {
		cluster.Await(func() error {
			if cluster.Status(n).PolicyVersion < 2 {
				return errors.New(n.Name + " has its old policy")
			}
			return nil
		})
	}
	agree := func(name string, args ...string) []string {
		t.Helper()
		first := s.run("", s.script(name+".mjs", args...)...)
		if second := s.run("", s.script(name+".py", args...)...); second != first || first == "" {
			t.Fatalf("%s: TypeScript printed %q, and Python %q", name, first, second)
		}
		return strings.Fields(first)
	}
	printed := agree("calls")
	key, err := client.ParseKeyID(printed[0])
	cluster.Must(err)
	s.wantValid(key, "pay 5", printed[1])

	space := s.run("", "bash", "-c", `curl -sf -H "Authorization: Bearer $ONCESIG_TOKEN" "$0/v1/coordinator" | jq -j .job_space`, cluster.Coordinators[0].URL())
	s.env = append(s.env, "ONCESIG_JOB_SPACE="+space)
	cluster.Kill(cluster.Coordinators[0])
	blocks := regexp.MustCompile("(?s)```ts\n(.*?)```.*?```python\n(.*?)```").FindStringSubmatch(s.manual("use/signing.md#typescript-and-python"))
	s.write("manual.mjs", blocks[1])
	s.write("manual.py", blocks[2])
	agree("manual")

	built := shell{t, os.Environ(), t.TempDir()}
	built.compile(typeScriptExample)
	s.write("worker.mjs", string(s.read(built.dir+"/worker.js")))
	s.write("worker.py", string(s.read("../../examples/python/worker.py")))
	s.wantValid(key, "pay 6", agree("worker", "a+b é", "payout-2", "pay 6")[0])

	cluster.Kill(cluster.Party(3))
	if got := agree("absent"); got[0] != "3" {
		t.Errorf("with party 3 down, making a key says %q", got)
	}
}

func TestASolanaTransactionThatIsSignedTwiceIsPaidOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Jobs: true}})
	p := &payments{shell: newShell(t, cluster), cluster: cluster}
	p.compile(solanaExample)
	p.startChain()
	transfer := []string{"env", "SOLANA_URL=" + p.chain, "node", p.program("transfer"), cluster.Keys[0].ID.String(), shop, "1000000"}
	first := p.run("", transfer...)
	cluster.Restart(cluster.Parties...)
	cluster.AwaitReady(cluster.Parties...)
	second, err := p.try("", transfer...)
	if second != first || first == "" {
		t.Errorf("the transaction had the ID %q, and then %q", first, second)
	}
	p.fails(err, "AlreadyProcessed")
	p.wantPayouts("signing twice", 1)
}
