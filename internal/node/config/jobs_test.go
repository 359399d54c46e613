package config

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	gateway = common + "listen = '[::1]:80'\nclient = 'c'\ntoken_file = 't'\n"
	store   = "[jobs]\nid = 'x'\nfile = 'jobs.db'\n"
	tenant  = "[[gateway]]\nclient = 'd'\ntoken_file = 'u'\n"
)

func TestEachGatewayHasItsOwnNamespace(t *testing.T) {
	var c Coordinator
	if err := parse([]byte(gateway+"namespace = 'ours'\n"+store+tenant+"namespace = 'theirs'\ndefault_group = 'retail'"), "/node", &c); err != nil {
		t.Fatal(err)
	}
	all := c.AllGateways()
	if all[0].Tenant != (Tenant{Namespace: "ours", DefaultGroup: ""}) || all[1].Tenant != (Tenant{Namespace: "theirs", DefaultGroup: "retail"}) || c.Jobs.File != "/node/jobs.db" {
		t.Errorf("got %+v and %+v", all, c.Jobs)
	}
}

func TestASettingCanBeAddedToTheEndOfASavedFile(t *testing.T) {
	var c, again Coordinator
	if err := parse([]byte(gateway+"namespace = 'ours'\n"+store), "/node", &c); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "c.toml")
	if err := Save(path, &c); err != nil {
		t.Fatal(err)
	}
	saved, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := parse(append(saved, "rate_limit = 5\n"...), "/node", &again); err != nil {
		t.Fatal(err)
	}
	if again.RateLimit != 5 || *again.Jobs != *c.Jobs {
		t.Errorf("got a limit of %d, and %+v", again.RateLimit, again.Jobs)
	}
}

func TestMistakesAboutJobsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		gateway + store: "namespace is missing",
		gateway + "namespace = 'ours'\n" + store + tenant:                   `beside client = "d"`,
		gateway + "namespace = 'ours'":                                      "needs a [jobs] table",
		gateway + "namespace = 'Ours '\n" + store:                           "1 to 64",
		gateway + "namespace = 'ours'\n[jobs]\nfile = 'f'":                  "oncesig jobs init",
		gateway + "namespace = 'ours'\n" + store + "postgres = 'p'":         "one of jobs.postgres and jobs.file",
		gateway + store + "namespace = 'ours'":                              "above the first table",
		gateway + "default_group = '*'":                                     "default_group",
		common + "listen = '[::1]:80'\ndefault_group = 'retail'\n" + tenant: "go with client",
	} {
		if err := parse([]byte(text), "/node", &Coordinator{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v, for:\n%s", want, err, text)
		}
	}
}

func TestTheDatabasesFilesAreSoughtBesideTheConfiguration(t *testing.T) {
	for address, want := range map[string]string{
		`host=db passfile=pgpass sslkey = 'it\'s a key'`:             `host=db passfile='/a b/pgpass' sslkey='/a b/it\'s a key'`,
		`password='x passfile=y' sslrootcert=system sslcert=/c`:      `password='x passfile=y' sslrootcert=system sslcert=/c`,
		`postgres://a,b/db?sslrootcert=my%20ca&user=u&passfile=%2Fp`: `postgres://a,b/db?sslrootcert=%2Fa%20b%2Fmy%20ca&user=u&passfile=%2Fp`,
	} {
		var c Coordinator
		err := parse([]byte(gateway+"namespace = 'n'\n[jobs]\nid = 'x'\npostgres = "+strconv.Quote(address)), "/a b", &c)
		if err != nil || c.Jobs.Postgres != want {
			t.Errorf("want %s, got %+v and %v", want, c.Jobs, err)
		}
	}
}

func TestAStoresIdentityMayBeTypedInCapitalsOrWithSpaces(t *testing.T) {
	for _, id := range []string{"AB2CD7", " ab2cd7\n", "ab2 cd7", "Ab2cd7\u00a0"} {
		var c Coordinator
		err := parse([]byte(gateway+"namespace = 'n'\n[jobs]\nfile = 'f'\nnote = 'of release 0.7.0'\nid = "+strconv.Quote(id)), "/", &c)
		if err != nil || c.Jobs.ID != "ab2cd7" {
			t.Errorf("%q gave %+v and %v", id, c.Jobs, err)
		}
	}
}
