package config

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const (
	common = "manifest = 'manifest.toml'\nsecret = '/etc/secret'\n"
	party  = common + "policy = 'policy'\ndata_dir = 'data'\n"
)

func TestFileAsTypedOnWindows(t *testing.T) {
	text := party + "\n  log_level = 'WARN'\nretention = '1H 30m'\nresults_quota = ' 2 gib'\njournal_quota\u00a0=\u00a01048576\nmemory = '1,536 MiB'\n" +
		"[[route]]\nparty = 2\naddress = 'relay:1'\n"
	var got Party
	if err := parse([]byte("\uFEFF"+strings.ReplaceAll(text, "\n", "\r\n")), "/node", &got); err != nil {
		t.Fatal(err)
	}
	want := Party{
		Node:   Node{Manifest: "/node/manifest.toml", Secret: "/etc/secret", LogLevel: slog.LevelWarn, Memory: 1536 << 20, Routes: []Route{{Party: 2, Address: "relay:1"}}},
		Policy: "/node/policy", DataDir: "/node/data",
		Retention: Duration{90 * time.Minute}, ResultsQuota: 2 << 30, JournalQuota: 1 << 20,
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v", got, want)
	}
	path := filepath.Join(t.TempDir(), "party.toml")
	if err := Save(path, &want); err != nil {
		t.Fatal(err)
	}
	var again Party
	if err := Load(path, &again); err != nil || !reflect.DeepEqual(again, want) {
		t.Fatalf("saved and loaded: %+v, %v", again, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct {
		into       File
		text, want string
	}{
		{&Party{}, party + "pol = 3", `line 5: unknown field "pol"`},
		{&Party{}, party + "pool = 'many'", "line 5"},
		{&Party{}, party + "pool = -1", "negative"},
		{&Party{}, party + "retention = 60", "not a duration"},
		{&Party{}, party + "memory = 'lots'", "not a size"},
		{&Party{}, party + "memory = 512", `"512 MiB"`},
		{&Party{}, party + "results_quota = '4'", "give a unit"},
		{&Party{}, party + "journal_quota = 1.5", "give a unit"},
		{&Party{}, party + "memory = '1,5 GiB'", "has a comma"},
		{&Party{}, party + "pool = 5e6", "line 5: cannot decode TOML float into int"},
		{&Party{}, party + "[[route]]\npool = 3", "above the first table"},
		{&Party{}, "\xff\xfep\x00", "UTF-16"},
		{&Party{}, party + "memory = -1", "negative"},
		{&Party{}, party + "memory = '1 MiB'", "memory is 1 MiB, but"},
		{&Coordinator{}, common + "listen = '[::1]:80'\nmemory = '64 MiB'", "memory is at least 192 MiB"},
		{&Party{}, party + "retention = '3M'", "months or minutes"},
		{&Party{}, party + "retention = '1d 3 M'", "months or minutes"},
		{&Party{}, party + "stamp_life = '10M'", "months or minutes"},
		{&Party{}, party + "retention = '3mo'", "in days"},
		{&Party{}, party + "retention = '3MS'", "in days"},
		{&Party{}, party + "retention = '1y'", "in days"},
		{&Party{}, party + "retention = '1 5h'", "not a duration"},
		{&Party{}, party + "retention = '1.5.5d'", "not a duration"},
		{&Party{}, party + "retention = ''", "not a duration"},
		{&Party{}, party + "retention = '1.440h'", "thousands"},
		{&Party{}, party + "results_quota = '2.048 MiB'", "thousands"},
		{&Party{}, party + "memory = '128 MiB'", "this pool and names_memory need"},
		{&Party{}, party + "names_memory = '2 GiB'", "this pool and names_memory need"},
		{&Party{}, party + "names_memory = '1 KB'", "names_memory is at least"},
		{&Party{}, party + "results_quota = '1 B'", "results_quota is at least"},
		{&Party{}, party + "journal_quota = '1 KB'", "journal_quota is at least"},
		{&Party{}, party + "stamp_life = '2s'", "stamp_life is at least 30s"},
		{&Party{}, party + "stamp_life = '3h'", "stamp_life is at most 2h"},
		{&Party{}, party + "retention = '200000d'", "under 290 years"},
		{&Party{}, party + "block_size = 1", "pool is at most"},
		{&Party{}, party + "pool = 9223372036854775807", "pool is at most"},
		{&Party{}, party + "cores = 1000000", "cores is at most"},
		{&Party{}, party + "listen = ':0'", "other than 0"},
		{&Party{}, party + "listen = ':70000'", "listen must be host:port"},
		{&Party{}, party + strings.Repeat("[[route]]\nparty = 2\naddress = 'a:1'\n", 2), "two routes"},
		{&Party{}, party + "listen = '7000'", "host:port"},
		{&Party{}, party + "admin = ':7000'", "loopback"},
		{&Party{}, common, "data_dir is missing"},
		{&Coordinator{}, common + "listen = '0.0.0.0:443'", "needs tls_cert"},
		{&Coordinator{}, common + "listen = ':443'", "needs tls_cert"},
		{&Coordinator{}, common + "listen = ':443'\ntls_cert = 'c'", "go together"},
		{&Coordinator{}, common + "listen = 'localhost:1'\n[[gateway]]\nclient = 'c'\ntoken_file = 't'\nrate_limit = 0", "could mean no limit"},
		{&Coordinator{}, common + "listen = '[::1]:80'\nclient = 'c'", "needs token_file"},
	} {
		if err := parse([]byte(c.text), "/", c.into); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.text, err, c.want)
		}
	}
}

func TestDays(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"7d": 168 * time.Hour, "1D 12h": 36 * time.Hour, "0.5d": 12 * time.Hour, "1d1s": 24*time.Hour + time.Second,
		"1H 30M": 90 * time.Minute, "2 weeks": 336 * time.Hour, "10 min": 10 * time.Minute, "0": 0, "0s": 0,
	} {
		var got Duration
		if err := got.UnmarshalText([]byte(text)); err != nil || got.Duration != want {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(party + "memory = '1 GiB'\n[[route]]\nparty = 1\naddress = 'a:1'"))
	f.Add([]byte(common + "listen = 'localhost:1'"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Party
		if parse(data, "/", &p) == nil && !filepath.IsAbs(p.DataDir) {
			t.Errorf("accepted data_dir %q", p.DataDir)
		}
		var c Coordinator
		if parse(data, "/", &c) == nil && c.TLSCert == "" && !Loopback(c.Listen) {
			t.Errorf("accepted a plain API on %q", c.Listen)
		}
	})
}
