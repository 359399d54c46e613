package manual_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"keelway.example/oncesig/internal/testing/manual"
)

// A later epoch's units must keep every protection of the first's, and share no user or directory with them.
func TestALaterEpochsUnitsDifferOnlyInTheirNames(t *testing.T) {
	t.Chdir("../../deploy")
	for _, name := range []string{"oncesig-party.service", "oncesig-audit-export.service", "oncesig-audit-export.timer", "oncesig-backup.service", "oncesig-backup.timer"} {
		first, firstErr := os.ReadFile(name)
		later, err := os.ReadFile(strings.Replace(name, ".", "@.", 1))
		if firstErr != nil || err != nil {
			t.Fatal(firstErr, err)
		}
		if strings.NewReplacer(" (epoch %i)", "", "-%i", "").Replace(string(later)) != string(first) {
			t.Errorf("%s differs from its template", name)
		}
		for line := range strings.Lines(strings.ReplaceAll(string(later), "/usr/local/bin/oncesig", "")) {
			if strings.Contains(line, "=") && !strings.HasPrefix(line, "Description=") && strings.Count(line, "oncesig") != strings.Count(line, "-%i") {
				t.Errorf("the template of %s shares a name: %s", name, line)
			}
		}
	}
}

// Hiding paths is not enough: it misses those that appear after the coordinator has started.
func TestACoordinatorSharesNoUserWithAParty(t *testing.T) {
	t.Chdir("../..")
	userOf := func(unit string) string {
		text, err := os.ReadFile("deploy/" + unit)
		_, rest, found := strings.Cut(string(text), "\nUser=")
		if err != nil || !found {
			t.Fatalf("%s names no user: %v", unit, err)
		}
		user, _, _ := strings.Cut(rest, "\n")
		return user
	}
	user := userOf("oncesig-coordinator.service")
	if user == userOf("oncesig-party.service") {
		t.Errorf("both run as %s", user)
	}
	if !strings.Contains(prose(t, "deploy/install.sh"), "user="+user+"\n") {
		t.Errorf("install.sh does not give %s its secret", user)
	}
}

// A KMS's client needs the network, and Vault's fails if it may not search its user's home.
func TestTheUnitsThatReadASecretCanUnsealIt(t *testing.T) {
	t.Chdir("../..")
	page, err := manual.Read("docs/operate/install.md#keeping-a-partys-secret-sealed")
	if err != nil {
		t.Fatal(err)
	}
	_, dropIn, _ := strings.Cut(page, "[Service]\n")
	dropIn, _, _ = strings.Cut(dropIn, "```")
	for _, unit := range []string{"oncesig-party", "oncesig-audit-export", "oncesig-backup"} {
		settings := map[string]string{}
		for line := range strings.Lines(prose(t, "deploy/"+unit+".service") + dropIn) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
			settings[name] = value
		}
		if settings["ProtectHome"] != "tmpfs" || settings["PrivateNetwork"] == "yes" {
			t.Errorf("%s has ProtectHome=%s and PrivateNetwork=%s", unit, settings["ProtectHome"], settings["PrivateNetwork"])
		}
	}
}

// They are made with mode 600, by another user.
func TestTheStepsForSystemdGiveAGatewayItsFiles(t *testing.T) {
	t.Chdir("../..")
	guide, err := manual.Read("docs/operate/install.md#8-start-the-gateways")
	files := regexp.MustCompile(`install -m 600 (.*) "\$ETC/"`).FindStringSubmatch(guide)
	if err != nil || files == nil {
		t.Fatalf("the guide installs no secret: %v", err)
	}
	given := regexp.MustCompile(`-type f \\\((.*)\\\)`).FindStringSubmatch(prose(t, "deploy/install.sh"))
	if given == nil {
		t.Fatal("install.sh looks for no file")
	}
	for _, file := range append(strings.Fields(files[1]), "coordinator.secret") {
		if !slices.ContainsFunc(strings.Fields(given[1]), func(pattern string) bool {
			matches, _ := path.Match(strings.Trim(pattern, "'"), file)
			return matches
		}) {
			t.Errorf("the gateway cannot read %s", file)
		}
	}
}

// The unit tells the party that it has waited for the mounts.
func TestThePartysUnitAwaitsEachDirectoryOfItsData(t *testing.T) {
	t.Chdir("../..")
	page, err := manual.Read("docs/reference/configuration.md#stored-formats")
	dirs := regexp.MustCompile("(?m)^\\| `([a-z]+)/` \\|").FindAllStringSubmatch(page, -1)
	if err != nil || len(dirs) == 0 {
		t.Fatalf("the manual lists no directory: %v", err)
	}
	unit := prose(t, "deploy/oncesig-party.service")
	for _, dir := range dirs {
		if !regexp.MustCompile(`(?m)^RequiresMountsFor=.*/var/lib/oncesig/` + dir[1] + `\b`).MatchString(unit) {
			t.Errorf("the unit does not wait for %s", dir[1])
		}
	}
}

// StateDirectory, like RequiresMountsFor, keeps a unit from starting while that storage is down.
func TestAPartyNeedsNoStorageOfItsExports(t *testing.T) {
	t.Chdir("../..")
	if unit := prose(t, "deploy/oncesig-party.service"); regexp.MustCompile(`oncesig-(audit|backup)`).MatchString(unit) {
		t.Error("the party's unit names a directory of its exports")
	}
}

func TestInstallingAgainUndoesNoEdit(t *testing.T) {
	root := t.TempDir()
	text, err := os.ReadFile("../../deploy/install.sh")
	if err != nil {
		t.Fatal(err)
	}
	supplied, installed := root+"/oncesig-coordinator.service", root+"/etc/systemd/system/oncesig-coordinator.service"
	stub := &fstest.MapFile{Data: []byte("#!/bin/sh\n"), Mode: 0o755}
	err = os.CopyFS(root, fstest.MapFS{
		"install.sh":         {Data: []byte(strings.ReplaceAll(string(text), "/etc/", root+"/etc/"))},
		"etc/systemd/system": {Mode: fs.ModeDir}, "etc/oncesig/manifest.toml": {}, "etc/oncesig/coordinator.toml": {},
		"bin/id": stub, "bin/chgrp": stub, "bin/systemctl": stub,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", root+"/bin:"+os.Getenv("PATH"))
	write := func(path, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	install := func(release, want string, fails bool) {
		t.Helper()
		write(supplied, release+"\n")
		out, err := exec.CommandContext(t.Context(), "sh", root+"/install.sh", "coordinator").CombinedOutput()
		if got := prose(t, installed); !strings.HasPrefix(got, want) || (err != nil) != fails || strings.Contains(string(out), installed) != fails {
			t.Fatalf("release %s leaves %q, and ends with %v: %s", release, got, err, out)
		}
	}
	install("first", "first", false)
	install("second", "second", false)
	write(installed, "edited "+prose(t, installed))
	install("second", "edited", true)
}
